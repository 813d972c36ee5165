package machine

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/text"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// This file gathers the Facts of a host, and explains its Blocker.

// FindBlocker returns None if the host's machine may reboot.
func (h *Host) FindBlocker() Blocker {
	// Most hosts have guests, and the other facts take a scan of replicas.
	facts := h.getGuestFacts()
	if blocker := FindBlocker(facts); blocker.ConcernsGuests() {
		return blocker
	}
	h.addMachineFacts(&facts, h.registry.isNodeDown)
	return FindBlocker(facts)
}

// HasGuests is a faster FindBlocker().ConcernsGuests().
func (h *Host) HasGuests() bool { return FindBlocker(h.getGuestFacts()).ConcernsGuests() }

// AwaitsQuorum reports whether only nodes that count as down elsewhere keep the host from a permit.
func (h *Host) AwaitsQuorum() bool {
	blocker := h.FindBlocker()
	return blocker == StoreRequired || blocker == ControllerRequired
}

// HasPermitForNodes reports whether a store node or a controller counts as down for the host's permit.
func (h *Host) HasPermitForNodes() bool { return h.permit != nil && len(h.listNodes()) > 0 }

// PredictBlocker returns what FindBlocker would if a wave had emptied the host.
func (h *Host) PredictBlocker() Blocker {
	facts := Facts{IsCordoned: true, IsConnected: true, IsConfirmedDown: h.IsConfirmedDown, HasDomain: h.mayHaveDomains(h.workload.CountDomains())}
	h.addMachineFacts(&facts, h.registry.isNodeDown)
	facts.Wave.AwaitsPatch = true
	return FindBlocker(facts)
}

// NeedsOperator reports whether blocker, which an empty host of a drain has, cannot end by itself.
func (h *Host) NeedsOperator(blocker Blocker) bool {
	switch {
	case !h.registry.config.IsWarm() || blocker.AllowsPermit():
		return false
	case blocker == ConfirmedInEarlierTerm || blocker == HasOtherHost || blocker == HoldsSegmentQuorum || blocker == HoldsControllerQuorum:
		return true
	case blocker.ConcernsGuests() || h.registry.config.HasOpenPatchWave():
		return false
	}
	// Without a wave, only an operator ends the permit of another machine.
	facts := h.getGuestFacts()
	h.addMachineFacts(&facts, func(pki.Role, string) bool { return false })
	facts.AwaitsOtherPermit = false
	return FindBlocker(facts).AllowsPermit()
}

func (h *Host) getGuestFacts() Facts {
	guests := h.workload.GetGuests()
	facts := Facts{
		IsCordoned: h.IsCordoned, IsConnected: h.isConnected, IsConfirmedDown: h.IsConfirmedDown, IsConfirmedInTerm: h.isConfirmedInTerm,
		HasVMs: guests.BoundCount > 0, HasUnfencedVM: guests.UnfencedName != "", HasDomain: h.mayHaveDomains(0),
	}
	if !facts.IsCordoned || facts.HasVMs {
		return facts
	}
	for _, report := range guests.Reports {
		facts.HasInstance = facts.HasInstance || ownership.HasCopy(report)
		facts.HasExitingVMM = facts.HasExitingVMM || report.HasExitingVmm
		facts.HasUnacknowledgedOutcome = facts.HasUnacknowledgedOutcome || h.registry.findAwaitingPeer(report) != ""
	}
	return facts
}

// findAwaitingPeer returns a host that has not acknowledged the outcome of a handoff and may need it, or "".
func (r *Registry) findAwaitingPeer(report *nodepb.CopyReport) string {
	for _, name := range report.UnacknowledgedPeers {
		if peer := r.hosts[name]; peer == nil || peer.mayAwaitOutcome(report.VmId) {
			return name
		}
	}
	return ""
}

// mayAwaitOutcome lets the host's own report decide if it has a former address, since an outcome that goes there is never acknowledged.
func (h *Host) mayAwaitOutcome(vmID uint64) bool {
	if !h.isConnected || !h.HasFormerAddress {
		return !h.IsConfirmedDown
	}
	report := h.workload.GetGuests().Reports[vmID]
	return report.GetState() == nodepb.CopyState_COPY_STATE_RELEASED || report.GetOutgoingAttemptId() != 0
}

// downPredicate reports whether a node of another machine counts as down.
type downPredicate func(role pki.Role, name string) bool

func (h *Host) addMachineFacts(facts *Facts, isDown downPredicate) {
	r, nodes := h.registry, h.listNodes()
	facts.IsInWave, facts.Wave, facts.Permit = h.WaveId != 0, h.workload.GetWaveFacts(), h.GetPermit()
	facts.AwaitsOtherPermit, facts.HasOtherHost = h.node.awaitsPermits(), h.findOtherAgent() != nil
	facts.LacksReleaseMark = h.lacksReleaseMark()
	if facts.HasNodes = len(nodes) > 0; !facts.HasNodes {
		return
	}
	stores := listNames(nodes, pki.RoleStore)
	facts.AreNodesDisconnected = r.config.IsWarm() && !slices.ContainsFunc(nodes, (*node).isConnected)
	facts.HoldsSegmentQuorum = r.config.Storage.FindSharedQuorum(stores) != ""
	facts.IsStoreRequired = r.findStoreOutage(stores, isDown) != ""
	facts.Controllers, _ = r.countControllers(listNames(nodes, pki.RoleController), isDown)
}

// findOtherAgent returns a host whose VMs a reboot of the machine of h may end, or nil.
func (h *Host) findOtherAgent() *Host {
	if h.IsAgentless() {
		return h.node.findOtherHost(func(other *Host) bool { return !other.IsRemoved })
	}
	if !h.isConnected && !h.IsConfirmedDown {
		return nil
	}
	// Guests outlive their agent. Beside a connected host, a disconnected one without any is its former name.
	return cmp.Or(h.node.findOtherHost((*Host).IsConnected), h.node.findOtherHost(func(other *Host) bool {
		return !other.IsConfirmedDown && (!h.isConnected || other.workload.GetGuests().BoundCount > 0)
	}))
}

// listNodes returns the store nodes and the voting controllers that a reboot of the host stops.
func (h *Host) listNodes() []*node {
	if !h.standsForMachine() {
		return nil
	}
	nodes := slices.Collect(h.node.scanPeers(pki.RoleStore))
	for n := range h.node.scanPeers(pki.RoleController) {
		if voters, _ := h.registry.config.Controllers.GetQuorum(); slices.Contains(voters, n.Name) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func listNames(nodes []*node, role pki.Role) (names []string) {
	for _, n := range nodes {
		if n.Role == role {
			names = append(names, n.Name)
		}
	}
	slices.Sort(names)
	return names
}

// findStoreOutage describes a segment that has no quorum without the named store nodes and those that count as down, or returns "".
func (r *Registry) findStoreOutage(names []string, isDown downPredicate) string {
	isStopped := func(other *segments.Store) bool {
		return slices.Contains(names, other.Name) || isDown(pki.RoleStore, other.Name)
	}
	for _, name := range names {
		s, _ := r.config.Storage.GetStores().Get(name)
		if cause := r.config.Storage.FindOutageCause(s, isStopped); cause != "" {
			return fmt.Sprintf("store node %s: %s", name, cause)
		}
	}
	return ""
}

// AwaitsStoreEvidence reports whether FindBlocker may still lack a fault from before startTime that makes a store node of the machine required.
func (h *Host) AwaitsStoreEvidence(startTime time.Time) bool {
	return slices.ContainsFunc(h.listNodes(), func(n *node) bool {
		return n.Role == pki.RoleStore && h.registry.config.Storage.AwaitsEvidence(n.getStore(), startTime)
	})
}

// countControllers describes the quorum for a machine with the named controllers, and lists the unavailable ones elsewhere.
func (r *Registry) countControllers(names []string, isDown downPredicate) (counts ControllerCounts, unavailable []string) {
	voters, requiredCount := r.config.Controllers.GetQuorum()
	for _, voter := range voters {
		if !slices.Contains(names, voter) && (!r.config.Controllers.IsHealthy(voter) || isDown(pki.RoleController, voter)) {
			unavailable = append(unavailable, voter)
		}
	}
	return ControllerCounts{Total: len(voters), Required: requiredCount, OnMachine: len(names), AvailableElsewhere: len(voters) - len(names) - len(unavailable)}, unavailable
}

// DescribeAbsentNode says which other node of the host's machine has not returned, or returns "".
func (h *Host) DescribeAbsentNode() string {
	for _, n := range h.listNodes() {
		switch s := n.getStore(); {
		case n.Role == pki.RoleController:
			if !n.isConnected() {
				return fmt.Sprintf("waiting for controller %s on its machine to reconnect", n.Name)
			}
		case s.IsRemoved:
		case !s.IsConnected():
			return fmt.Sprintf("waiting for store node %s on its machine to reconnect", n.Name)
		case s.DescribeFailure() != "":
			return fmt.Sprintf("waiting for store node %s on its machine, which %s", n.Name, s.DescribeFailure())
		}
	}
	return ""
}

// DescribeBlocker explains a current result of FindBlocker or PredictBlocker. It returns "" for None.
func (h *Host) DescribeBlocker(blocker Blocker) string {
	switch blocker {
	case NotCordoned:
		if h.Unapproved != nil {
			return "the host takes no VMs, but only until its approval: " + h.DescribeUnapproved()
		}
		if h.IsOutOfService() {
			return "the host takes no VMs, but no drain, wave or `host cordon` keeps it so"
		}
		return "the host is not cordoned"
	case HasVMs:
		return h.workload.DescribeBoundVMs()
	case HasUnfencedVM:
		return fmt.Sprintf("VM %s has left the host, but no other host holds its disks yet", h.workload.GetGuests().UnfencedName)
	case Disconnected:
		return "the host is disconnected, so its state is unknown"
	case ConfirmedInEarlierTerm:
		// Outdated records keep the confirmation of a host that has returned and taken VMs since.
		return "the host was confirmed down under an earlier leader, and may have returned since; " + DescribeRemedy(h.Name)
	case HasInstance, HasExitingVMM, OutcomeUnacknowledged:
		return h.describeReport()
	case HasDomain:
		return h.describeDomains()
	case WithheldByWave:
		return h.workload.DescribeWithholding()
	case EarlierPatchOpen:
		return "an earlier patch has not ended: " + h.describeEarlierPatch()
	case AwaitsOtherPermit:
		return h.describeWait()
	case HasOtherHost:
		if h.IsAgentless() {
			return fmt.Sprintf("its machine now also runs host %s; a wave over %[1]s covers both", h.findOtherAgent().Name)
		}
		if h.isConnected {
			return fmt.Sprintf("its machine also runs host %s; run one agent on each machine, and give each machine its own --machine-id", h.findOtherAgent().Name)
		}
		return fmt.Sprintf("its machine now runs host %s; `host uncordon %s` and `host remove %[2]s` retire this name", h.findOtherAgent().Name, h.Name)
	case HoldsSegmentQuorum, HoldsControllerQuorum, StoreRequired, ControllerRequired:
		return "its machine also runs " + h.describeQuorum(blocker)
	case ReturningToService:
		return fmt.Sprintf("it is patched, and wave %s is about to return it to service", text.FormatID(h.WaveId))
	case RebootedDuringHook:
		return "it has rebooted, and " + h.DescribeOpenHook()
	case NotIssuedYet:
		return fmt.Sprintf("wave or drain %s has not released it yet", text.FormatID(h.WaveId))
	case NeedsPermit:
		return fmt.Sprintf("its machine also runs a store node or a controller, so only a wave or `host drain %s` releases it", h.Name)
	case LacksReleaseMark:
		if h.IsAgentless() {
			return "no store node has saved its permit yet"
		}
		return "its agent has not yet confirmed that it starts no guest"
	default:
		return ""
	}
}

func (h *Host) describeReport() string {
	r, reports := h.registry, h.workload.GetGuests().Reports
	for _, vmID := range slices.Sorted(maps.Keys(reports)) {
		switch report := reports[vmID]; {
		case ownership.HasCopy(report):
			return "the host still has a copy of " + r.config.DescribeVM(vmID)
		case report.HasExitingVmm:
			return "the host is waiting for the exit of the former VMM of " + r.config.DescribeVM(vmID)
		case r.findAwaitingPeer(report) != "":
			return fmt.Sprintf("%s has not acknowledged the outcome of its handoff of %s", r.findAwaitingPeer(report), r.config.DescribeVM(vmID))
		}
	}
	return ""
}

func (h *Host) describeQuorum(blocker Blocker) string {
	r, nodes := h.registry, h.listNodes()
	stores, names := listNames(nodes, pki.RoleStore), listNames(nodes, pki.RoleController)
	switch counts, unavailable := r.countControllers(names, r.isNodeDown); {
	case blocker == HoldsSegmentQuorum:
		return r.config.Storage.FindSharedQuorum(stores)
	case blocker == StoreRequired:
		return r.findStoreOutage(stores, r.isNodeDown)
	case blocker == ControllerRequired:
		return fmt.Sprintf("controller %s: the controllers have no quorum without %[1]s until %s is back", names[0], strings.Join(unavailable, " or "))
	case len(names) == 1:
		return fmt.Sprintf("controller %s: the cluster needs %d of its %d controllers, so it has no leader without %[1]s", names[0], counts.Required, counts.Total)
	default:
		return fmt.Sprintf("%s, and the cluster needs %d of its %d controllers", text.DescribeNames("controller", names, len(names)), counts.Required, counts.Total)
	}
}
