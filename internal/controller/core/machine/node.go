package machine

import (
	"iter"
	"slices"

	"drainless/internal/controller/core/controllers"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/platform/sliceset"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
	"drainless/internal/rpc/pki"
)

// node is a host's agent, a store node or a controller.
type node struct {
	pki.Identity
	registry *Registry
	// stored is its record, and the next two are fields of that.
	stored                                 record.Record
	lastAwaitedPermit, releaseMarkSequence *uint64
	marks                                  releaseMarks
	// origin is valid if hasReported is set.
	origin      *nodepb.Origin
	hasReported bool
	// host is nil for a store node or a controller that no operator has named as a machine.
	host *Host
	// listingPermits are the open ones that name it.
	listingPermits []*permit
	// kernelStartUnixNs is zero unless an agent has reported it in this term.
	kernelStartUnixNs int64
	// processStartUnixNs is the same for a store node or a controller, whose new process counts as its reboot.
	processStartUnixNs int64
}

// machineKey selects the nodes with a role on the machines with an id. Clones of
// one system image share their id, and differ in their network cards.
type machineKey struct {
	role      pki.Role
	machineID string
	// hardwareID is a network card, noCard or anyCard.
	hardwareID string
}

const (
	noCard  = ""
	anyCard = "*"
)

func (r *Registry) getOrAddNode(role pki.Role, name string, stored record.Record, lastAwaitedPermit, releaseMarkSequence *uint64) *node {
	identity := pki.Identity{Role: role, Name: name}
	if r.nodes[identity] == nil {
		r.nodes[identity] = &node{Identity: identity, registry: r, stored: stored, lastAwaitedPermit: lastAwaitedPermit, releaseMarkSequence: releaseMarkSequence}
	}
	return r.nodes[identity]
}

func (r *Registry) getStoreNode(s *segments.Store) *node {
	return r.getOrAddNode(pki.RoleStore, s.Name, s.Store, &s.LastAwaitedPermit, &s.ReleaseMarkSequence)
}

func (r *Registry) getControllerNode(known *controllers.Controller) *node {
	return r.getOrAddNode(pki.RoleController, known.Name, known.Controller, &known.LastAwaitedPermit, &known.ReleaseMarkSequence)
}

func (n *node) getStore() *segments.Store {
	s, _ := n.registry.config.Storage.GetStores().Get(n.Name)
	return s
}

func (n *node) isConnected() bool {
	switch n.Role {
	case pki.RoleHost:
		return n.host.isConnected
	case pki.RoleStore:
		return n.getStore().IsConnected()
	default:
		return n.registry.config.Controllers.IsHealthy(n.Name)
	}
}

func (n *node) load(recorded *nodepb.Origin, hasReported bool) {
	n.setOrigin(recorded)
	if r := n.registry; n.awaitsPermits() {
		r.awaitingNodes, r.lastPermitNumber, r.mayHaveEndedWait = append(r.awaitingNodes, n), max(r.lastPermitNumber, *n.lastAwaitedPermit), true
	}
	n.hasReported = hasReported
}

// applyOrigin records the machine on which the node has connected, in the group that saves that origin.
func (n *node) applyOrigin(reported *nodepb.Origin) {
	isNew := !n.hasReported || origin.CompareMachines(n.origin, reported) != ""
	n.setOrigin(reported)
	if n.hasReported = true; isNew {
		n.startWait()
	}
}

func (n *node) setOrigin(current *nodepb.Origin) {
	if n.origin.GetMachineId() == current.GetMachineId() && slices.Equal(n.origin.GetHardwareIds(), current.GetHardwareIds()) {
		return
	}
	index := n.registry.nodesByMachine
	for _, key := range n.listKeys() {
		if index[key] = sliceset.Remove(index[key], n); len(index[key]) == 0 {
			delete(index, key)
		}
	}
	n.origin = current
	for _, key := range n.listKeys() {
		index[key] = append(index[key], n)
	}
}

// listKeys returns where Registry.nodesByMachine has the node.
func (n *node) listKeys() (keys []machineKey) {
	if n.origin.GetMachineId() == "" {
		return nil
	}
	cards := slices.Compact(slices.Sorted(slices.Values(n.origin.HardwareIds)))
	if len(cards) == 0 {
		cards = []string{noCard}
	}
	for _, card := range sliceset.Add(cards, anyCard) {
		keys = append(keys, machineKey{n.Role, n.origin.MachineId, card})
	}
	return keys
}

// scanPeers yields each node with role for which origin.IsSameMachine holds, n included.
func (n *node) scanPeers(role pki.Role) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		cards := []string{anyCard}
		if len(n.origin.GetHardwareIds()) > 0 {
			cards = append(slices.Clip(n.origin.HardwareIds), noCard)
		}
		for index, card := range cards {
			isEarlierCard := func(other string) bool { return slices.Contains(cards[:index], other) }
			for _, peer := range n.registry.nodesByMachine[machineKey{role, n.origin.GetMachineId(), card}] {
				if !slices.ContainsFunc(peer.origin.HardwareIds, isEarlierCard) && !yield(peer) {
					return
				}
			}
		}
	}
}

// findOtherHost returns a host with an agent, other than n, that last ran on the machine of n and that isMatch accepts, or nil.
func (n *node) findOtherHost(isMatch func(*Host) bool) *Host {
	for peer := range n.scanPeers(pki.RoleHost) {
		if peer != n && isMatch(peer.host) {
			return peer.host
		}
	}
	return nil
}

// UpdateStore follows each admission of a store node, in the group that saves it, and each disconnection.
func (r *Registry) UpdateStore(s *segments.Store) {
	n := r.getStoreNode(s)
	if s.IsConnected() {
		n.applyOrigin(s.Origin)
	} else {
		r.removeMarkKeeper(n)
	}
	n.refreshAgentless()
}

// UpdateController is controllers.Config.OnChange.
func (r *Registry) UpdateController(known *controllers.Controller) {
	n := r.getControllerNode(known)
	n.applyOrigin(known.GetOrigin())
	n.refreshAgentless()
	if mark := r.marksOfUnknownControllers[n.Name]; mark != nil {
		delete(r.marksOfUnknownControllers, n.Name)
		n.applyKeptMark(mark)
	}
}

// IsStoreDown reports whether a store node counts as down, since its machine may stop at any time.
func (r *Registry) IsStoreDown(name string) bool { return r.isNodeDown(pki.RoleStore, name) }

func (r *Registry) isNodeDown(role pki.Role, name string) bool {
	n := r.nodes[pki.Identity{Role: role, Name: name}]
	if n == nil || r.permits.Len() == 0 {
		return false
	}
	for range n.scanStoppingHosts {
		return true
	}
	return n.awaitsPermits()
}

// IsStoreRebooting reports whether a store node is down for a planned reboot, if it is down. That holds for one patch timeout.
func (r *Registry) IsStoreRebooting(name string) bool {
	if n := r.nodes[pki.Identity{Role: pki.RoleStore, Name: name}]; n != nil && r.permits.Len() > 0 {
		for h := range n.scanStoppingHosts {
			// A node that was gone before its permit, or whose host is confirmed down, has failed.
			absenceTime := n.getStore().GetAbsenceTime()
			if h.permit == nil || h.IsConfirmedDown || !n.isConnected() && !absenceTime.IsZero() && absenceTime.UnixNano() < h.permit.IssueUnixNs {
				continue
			}
			if r.config.Clock.Now().UnixNano()-h.permit.IssueUnixNs < int64(h.workload.GetPatchTimeout()) {
				return true
			}
		}
	}
	return false
}

// scanStoppingHosts yields the hosts that may reboot at any time, and would then stop the store node or controller.
func (n *node) scanStoppingHosts(yield func(*Host) bool) {
	for _, listing := range n.listingPermits {
		if !yield(listing.holder) {
			return
		}
	}
	for _, role := range []pki.Role{pki.RoleHost, pki.RoleStore, pki.RoleController} {
		for peer := range n.scanPeers(role) {
			if h := peer.host; h != nil && (h.permit != nil || role == pki.RoleHost && peer.awaitsPermits()) && h.standsForMachine() && !yield(h) {
				return
			}
		}
	}
}

func (n *node) awaitsPermits() bool { return *n.lastAwaitedPermit != 0 }

// mayBeRebootedBy reports whether p may reboot the machine of n, whatever id that machine has.
func (n *node) mayBeRebootedBy(p *permit) bool {
	kernelStartUnixNs := n.kernelStartUnixNs
	if n.Role != pki.RoleHost {
		if agent := n.findOtherHost((*Host).IsConnected); agent != nil {
			kernelStartUnixNs = agent.node.kernelStartUnixNs
		}
	}
	switch holder := p.holder; {
	case holder.node == n || !Apply(p.State, Replaced{KernelStartUnixNs: kernelStartUnixNs, IsHolderConfirmedDown: holder.IsConfirmedDown}).IsOpen():
		return false
	case p.MayBePatching() || p.IsRebootPending && !holder.IsConfirmedDown:
		return true
	default:
		// No patch runs, so the machine still has its id.
		return n.Role == pki.RoleHost && origin.IsSameMachine(holder.node.origin, n.origin)
	}
}

// findAwaitedPermit returns the oldest permit up to lastNumber that may reboot the machine of n, or nil.
func (n *node) findAwaitedPermit(lastNumber uint64) (awaited *permit) {
	n.registry.permits.Scan(func(p *permit) bool {
		if p.stored.Number <= lastNumber && n.mayBeRebootedBy(p) {
			awaited = p
		}
		return awaited == nil && p.stored.Number <= lastNumber
	})
	return awaited
}

// startWait makes a node that is new on its machine await the permits that are open now.
func (n *node) startWait() {
	if r := n.registry; n.findAwaitedPermit(r.lastPermitNumber) != nil {
		r.config.Logger.Warn("a node has appeared during a patch, and counts as down until that ends", "role", n.Role, "name", n.Name)
		writes.Set(r.config.Writes, n.stored, n.lastAwaitedPermit, r.lastPermitNumber)
		r.awaitingNodes = sliceset.Add(r.awaitingNodes, n)
	}
}

func (n *node) endWait() {
	if r := n.registry; writes.Set(r.config.Writes, n.stored, n.lastAwaitedPermit, 0) {
		if r.awaitingNodes = sliceset.Remove(r.awaitingNodes, n); n.host != nil {
			n.host.publish()
		}
	}
}

// ApproveStore is an operator's statement that no open patch concerns the machine of a store node.
func (r *Registry) ApproveStore(s *segments.Store) { r.getStoreNode(s).endWait() }

// ReconcileNext ends the wait of one node that no awaited permit may reboot, and reports whether there was one.
func (r *Registry) ReconcileNext() bool {
	if !r.mayHaveEndedWait {
		return false
	}
	for _, n := range r.awaitingNodes {
		if n.findAwaitedPermit(*n.lastAwaitedPermit) == nil {
			n.endWait()
			return true
		}
	}
	r.mayHaveEndedWait = false
	return false
}
