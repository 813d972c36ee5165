package machine

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
	"drainless/internal/platform/sliceset"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
	"drainless/internal/rpc/pki"
)

// maxMachineNodeCount bounds the record of an id that a whole fleet has by mistake. Further nodes get another record.
const maxMachineNodeCount = 256

type machine struct {
	*record.Machine
	// nodes are in the order of Nodes.
	nodes []*node
}

// node is a host's agent, a store node or a controller.
type node struct {
	pki.Identity
	// machine and binding are nil before its first Hello, and after its removal.
	machine *machine
	binding *record.MachineNode
	// permits are the open ones that list it.
	permits     []*permit
	isConnected bool
	// disconnectTime is zero if it has not disconnected in this term.
	disconnectTime time.Time
	// kernelStartUnixNs is zero if it is unknown.
	kernelStartUnixNs int64
}

func (n *node) awaitsPermits() bool { return n != nil && n.binding.GetLastAwaitedPermit() != 0 }

// listPeers returns the nodes with role on the machine of n, which may be nil.
func (n *node) listPeers(role pki.Role) (peers []*node) {
	if n == nil || n.machine == nil {
		return nil
	}
	for _, peer := range n.machine.nodes {
		if peer.Role == role {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (r *Registry) getOrAddNode(identity pki.Identity) *node {
	if r.nodes[identity] == nil {
		r.nodes[identity] = &node{Identity: identity}
	}
	return r.nodes[identity]
}

// getNodeHost returns the host that n is the node of, or nil.
func (r *Registry) getNodeHost(n *node) *Host {
	if n.Role == pki.RoleController && r.nodes[pki.Identity{Role: pki.RoleStore, Name: n.Name}] != nil {
		return nil // A name that both have means the store node.
	}
	return r.hosts[hostKey{n.Name, n.Role != pki.RoleHost}]
}

func (m *machine) getOrigin() *nodepb.Origin {
	return &nodepb.Origin{MachineId: m.MachineId, HardwareIds: m.HardwareIds}
}

// listMachineKeys returns the machine's id with each of its network cards, or alone if it has none.
// Clones of one system image share their id, and differ in their cards.
func listMachineKeys(source *nodepb.Origin) (keys []string) {
	for _, hardwareID := range source.HardwareIds {
		keys = append(keys, source.MachineId+"/"+hardwareID)
	}
	if keys == nil {
		return []string{source.MachineId + "/"}
	}
	return keys
}

// indexMachine applies sliceset.Add or sliceset.Remove.
func (r *Registry) indexMachine(m *machine, update func([]*machine, *machine) []*machine) {
	if m.MachineId == "" {
		return // A node without a machine id has a machine of its own.
	}
	for _, key := range append(listMachineKeys(m.getOrigin()), m.MachineId) {
		if r.machinesByKey[key] = update(r.machinesByKey[key], m); len(r.machinesByKey[key]) == 0 {
			delete(r.machinesByKey, key)
		}
	}
}

func (r *Registry) loadMachine(value *record.Machine) *machine {
	m := &machine{Machine: value}
	r.machines.Set(m.Id, m)
	r.lastMachineID = max(r.lastMachineID, m.Id)
	r.indexMachine(m, sliceset.Add)
	for _, binding := range m.Nodes {
		r.loadBinding(m, binding)
	}
	return m
}

func (r *Registry) loadBinding(m *machine, binding *record.MachineNode) {
	n := r.getOrAddNode(pki.Identity{Role: pki.Role(binding.Role), Name: binding.Name})
	if n.machine, n.binding, m.nodes = m, binding, append(m.nodes, n); n.awaitsPermits() {
		r.awaitingNodes, r.lastPermitNumber = append(r.awaitingNodes, n), max(r.lastPermitNumber, binding.LastAwaitedPermit)
	}
	if h := r.getNodeHost(n); h != nil {
		h.node = n
		r.countHost(h)
	}
}

func (r *Registry) getOrAddMachine(source *nodepb.Origin) *machine {
	keys := []string{source.GetMachineId()}
	if len(source.GetHardwareIds()) > 0 {
		keys = append(listMachineKeys(source), source.MachineId+"/")
	}
	for _, key := range keys {
		for _, m := range r.machinesByKey[key] {
			if len(m.nodes) < maxMachineNodeCount {
				return m
			}
		}
	}
	return r.loadMachine(&record.Machine{Id: r.lastMachineID + 1, MachineId: source.GetMachineId(), HardwareIds: source.GetHardwareIds()})
}

// bindNode records that a node runs on the machine source. A new binding awaits every open permit,
// since a patch can change both the id of a machine and the names of its nodes.
func (r *Registry) bindNode(identity pki.Identity, source *nodepb.Origin) *node {
	n := r.getOrAddNode(identity)
	if n.machine == nil || origin.CompareMachines(n.machine.getOrigin(), source) != "" {
		r.unbindNode(n)
		m := r.getOrAddMachine(source)
		lastOpenPermit, _, _ := r.permits.Max()
		binding := &record.MachineNode{Role: string(n.Role), Name: n.Name, LastAwaitedPermit: lastOpenPermit}
		editOwnRecord(r, m.Machine).Nodes = append(m.Nodes, binding)
		r.loadBinding(m, binding)
	}
	if m, cards := n.machine, source.GetHardwareIds(); slices.ContainsFunc(cards, func(card string) bool { return !slices.Contains(m.HardwareIds, card) }) {
		r.indexMachine(m, sliceset.Remove)
		editOwnRecord(r, m.Machine).HardwareIds = cards
		r.indexMachine(m, sliceset.Add)
	}
	return n
}

func (r *Registry) unbindNode(n *node) {
	if n == nil || n.machine == nil {
		return
	}
	m := n.machine
	editOwnRecord(r, m.Machine).Nodes = sliceset.Remove(m.Nodes, n.binding)
	m.nodes, r.awaitingNodes = sliceset.Remove(m.nodes, n), sliceset.Remove(r.awaitingNodes, n)
	if n.machine, n.binding = nil, nil; len(m.nodes) == 0 {
		r.indexMachine(m, sliceset.Remove)
		r.machines.Delete(m.Id)
		r.deleteOwnRecord(m.Machine)
	}
}

// endWait lets a node that awaits permits count as running.
func (r *Registry) endWait(n *node) {
	if !n.awaitsPermits() {
		return
	}
	editOwnRecord(r, n.machine.Machine).Nodes[slices.Index(n.machine.nodes, n)].LastAwaitedPermit = 0
	r.awaitingNodes = sliceset.Remove(r.awaitingNodes, n)
	if h := r.getNodeHost(n); h != nil {
		r.publishHost(h)
	}
}

// ReconcileNext ends the wait of one node whose awaited permits have all ended, and reports whether there was one.
func (r *Registry) ReconcileNext() bool {
	if !r.mayHaveEndedWait {
		return false
	}
	firstOpenPermit, _, hasPermit := r.permits.Min()
	for _, n := range r.awaitingNodes {
		if !hasPermit || n.binding.LastAwaitedPermit < firstOpenPermit {
			r.endWait(n)
			return true
		}
	}
	r.mayHaveEndedWait = false
	return false
}

// NodeReport is the state of a store node or a controller.
type NodeReport struct {
	pki.Identity
	Origin        *nodepb.Origin
	FailureDomain string
	// ProcessID changes with each start of the node.
	ProcessID   uint64
	IsConnected bool
}

// UpdateNode follows each connection and disconnection of a store node or a controller.
func (r *Registry) UpdateNode(report NodeReport) {
	n := r.bindNode(report.Identity, report.Origin)
	if n.isConnected && !report.IsConnected {
		n.disconnectTime = r.config.Clock.Now()
	}
	n.isConnected = report.IsConnected
	h := r.getNodeHost(n)
	if h == nil {
		return
	}
	if h.node = n; h.BootId != report.ProcessID || h.FailureDomain != report.FailureDomain || !proto.Equal(h.Origin, report.Origin) {
		edited := r.editHost(h)
		edited.BootId, edited.FailureDomain, edited.Origin = report.ProcessID, report.FailureDomain, report.Origin
	}
	if n.isConnected {
		r.applyEvent(h, Booted{BootID: h.BootId})
	} else {
		r.publishHost(h)
	}
}

// IsNodeDown reports whether a store node or a controller counts as down, since it may stop at any time.
func (r *Registry) IsNodeDown(role pki.Role, name string) bool {
	n := r.nodes[pki.Identity{Role: role, Name: name}]
	return n != nil && (len(n.permits) > 0 || n.awaitsPermits())
}

// IsStoreAwaitingPermits reports whether a store node may get no replica.
func (r *Registry) IsStoreAwaitingPermits(name string) bool {
	return r.nodes[pki.Identity{Role: pki.RoleStore, Name: name}].awaitsPermits()
}

// GetStoreHolder returns the holder of the latest permit that lists a store node, or nil.
func (r *Registry) GetStoreHolder(name string) *Host {
	if n := r.nodes[pki.Identity{Role: pki.RoleStore, Name: name}]; n != nil && len(n.permits) > 0 {
		return n.permits[len(n.permits)-1].holder
	}
	return nil
}

// listOtherHosts returns the other hosts whose agents last ran on the machine of h.
func (r *Registry) listOtherHosts(h *Host) (others []*Host) {
	for _, n := range h.node.listPeers(pki.RoleHost) {
		if other := r.getNodeHost(n); other != nil && other != h {
			others = append(others, other)
		}
	}
	return others
}

// findOtherHost returns the host that may run on the machine of an h that is agentless or confirmed down, or nil.
func (r *Registry) findOtherHost(h *Host) *Host {
	if h.IsAgentless || h.IsConfirmedDown && !h.node.hasSharedID() {
		for _, other := range r.listOtherHosts(h) {
			if h.IsAgentless || !other.IsConfirmedDown {
				return other
			}
		}
	}
	return nil
}

// hasSharedID reports whether several connected hosts have the node's machine id. They are
// the processes of a test cluster, and that id says nothing about what stops with them.
func (n *node) hasSharedID() bool {
	return len(slices.DeleteFunc(n.listPeers(pki.RoleHost), func(peer *node) bool { return !peer.isConnected })) > 1
}

// listNodes returns the store nodes and the voting controllers that a reboot of the host stops.
func (r *Registry) listNodes(h *Host) (stores, controllers []*node) {
	if !h.IsAgentless && h.node.hasSharedID() {
		return nil, nil
	}
	voters, _ := r.config.GetControllerQuorum()
	return h.node.listPeers(pki.RoleStore), slices.DeleteFunc(h.node.listPeers(pki.RoleController), func(n *node) bool { return !slices.Contains(voters, n.Name) })
}

func listNames(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	slices.Sort(names)
	return names
}
