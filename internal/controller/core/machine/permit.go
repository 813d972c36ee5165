package machine

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/text"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/platform/sliceset"
	"drainless/internal/rpc/pki"
)

// hookReportTimeout is how long a hook counts as certainly running after its runner has reported it.
const hookReportTimeout = 10 * time.Second

// permit exists for as long as a machine that was reported safe may stop.
type permit struct {
	State
	stored *record.Permit
	holder *Host
	// nodes are those that stored lists.
	nodes []*node
}

func isPermitOlder(a, b *permit) bool {
	return cmp.Or(cmp.Compare(a.stored.Number, b.stored.Number), cmp.Compare(a.holder.Name, b.holder.Name), cmp.Compare(a.holder.node.Role, b.holder.node.Role)) < 0
}

func (h *Host) addPermit(stored *record.Permit) {
	stored.Holder, stored.IsHolderAgentless = h.Name, h.IsAgentless()
	h.permit = &permit{State: decodeState(stored), stored: stored, holder: h}
	h.registry.permits.Set(h.permit)
	h.registry.lastPermitNumber = max(h.registry.lastPermitNumber, stored.Number)
	h.updateCounts()
}

func (r *Registry) loadPermit(stored *record.Permit) {
	getHolder := r.GetOrAddHost
	if stored.IsHolderAgentless {
		getHolder = r.GetOrAddAgentless
	}
	h := getHolder(stored.Holder)
	h.addPermit(stored)
	// The wave whose record had the cordon of an agentless host may have been evicted.
	h.IsCordoned = h.IsCordoned || h.IsAgentless()
	for _, n := range slices.Concat(r.listKnownNodes(pki.RoleStore, stored.Stores), r.listKnownNodes(pki.RoleController, stored.Controllers)) {
		h.permit.addNode(n)
	}
}

func (r *Registry) listKnownNodes(role pki.Role, names []string) (nodes []*node) {
	for _, name := range names {
		if n := r.nodes[pki.Identity{Role: role, Name: name}]; n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (p *permit) addNode(n *node) {
	p.nodes, n.listingPermits = sliceset.Add(p.nodes, n), sliceset.Add(n.listingPermits, p)
}

// GetPermit returns the zero State if the host holds none.
func (h *Host) GetPermit() State {
	if h.permit == nil {
		return State{}
	}
	return h.permit.State
}

// Apply changes, opens or ends the host's permit, and writes the result in the current group.
func (h *Host) Apply(event Event) {
	r, previous := h.registry, h.GetPermit()
	state := Apply(previous, event)
	if state == previous {
		return
	}
	if h.permit == nil {
		h.addPermit(&record.Permit{Number: r.lastPermitNumber + 1})
	}
	p := h.permit
	if p.State = state; state.IssueUnixNs != previous.IssueUnixNs {
		for _, n := range h.listNodes() {
			p.addNode(n)
		}
	}
	p.save()
	if !state.IsOpen() {
		for _, n := range p.nodes {
			n.listingPermits = sliceset.Remove(n.listingPermits, p)
		}
		r.permits.Delete(p)
		h.permit = nil
	}
	h.publish()
}

func (p *permit) save() {
	r := p.holder.registry
	if p.holder.clearFormat3Permit(); !p.IsOpen() {
		r.config.Writes.Delete(p.stored)
		return
	}
	edited := writes.Edit(r.config.Writes, p.stored)
	edited.Stores, edited.Controllers = listNames(p.nodes, pki.RoleStore), listNames(p.nodes, pki.RoleController)
	encodeState(edited, p.State)
}

func encodeState(p *record.Permit, s State) {
	p.BootId, p.IssueUnixNs, p.IsBootReleased, p.IsHeldByWave, p.SkipsReboot = s.BootID, s.IssueUnixNs, s.IsBootReleased, s.IsHeldByWave, s.SkipsReboot
	p.AwaitsAcknowledgement, p.HookClaimId, p.HookRunner = s.AwaitsAcknowledgement, s.HookClaimID, s.HookRunner
	p.IsRebootPending, p.IsSecondReboot, p.MayHaveOrderedReboot = s.IsRebootPending, s.IsSecondReboot, s.MayHaveOrderedReboot
	p.HookEndUnixNs, p.IsPendingBootConfirmed = s.HookEndUnixNs, s.IsPendingBootConfirmed
}

func decodeState(p *record.Permit) State {
	return State{
		BootID: p.BootId, IssueUnixNs: p.IssueUnixNs, IsBootReleased: p.IsBootReleased, IsHeldByWave: p.IsHeldByWave, SkipsReboot: p.SkipsReboot,
		AwaitsAcknowledgement: p.AwaitsAcknowledgement, HookClaimID: p.HookClaimId, HookRunner: p.HookRunner,
		IsRebootPending: p.IsRebootPending, IsSecondReboot: p.IsSecondReboot, MayHaveOrderedReboot: p.MayHaveOrderedReboot,
		HookEndUnixNs: p.HookEndUnixNs, IsPendingBootConfirmed: p.IsPendingBootConfirmed,
	}
}

// ReportHook records that the runner of the host's hook is alive.
func (h *Host) ReportHook() { h.hookReportTime = h.registry.config.Clock.Now() }

// IsHookReported reports whether the host's open hook has a runner that still reports it.
func (h *Host) IsHookReported() bool {
	return h.GetPermit().HookRunner != "" && h.registry.getTimeSince(h.hookReportTime) < hookReportTimeout
}

// IsHookAbandoned reports whether only an operator can say that the host's open hook has ended.
func (h *Host) IsHookAbandoned() bool { return h.GetPermit().HookRunner != "" && !h.IsHookReported() }

// DescribeOpenHook explains State.HasOpenHook.
func (h *Host) DescribeOpenHook() string {
	if h.IsHookReported() {
		return "its hook is running in " + h.permit.HookRunner
	}
	return fmt.Sprintf("its hook may still run in %s, which does not report; once it has certainly ended, run `wave acknowledge %s`, with --failed if it did not patch the host",
		cmp.Or(h.GetPermit().HookRunner, "the program that claimed the host"), h.Name)
}

// DescribeSecondReboot explains State.IsSecondReboot.
func (h *Host) DescribeSecondReboot() string {
	return fmt.Sprintf("it rebooted before its hook ended, or at an unknown time, and the hook may have ordered another reboot; "+
		"if it has not, run `wave acknowledge %s`; for a hook that waits for its own reboot, pass --hook-awaits-reboot", h.Name)
}

// describeEarlierPatch explains State.BlocksPatch.
func (h *Host) describeEarlierPatch() string {
	if h.GetPermit().HasOpenHook() {
		return h.DescribeOpenHook()
	}
	if h.GetPermit().AwaitsAcknowledgement {
		return fmt.Sprintf("wave %s has reported it safe, so a patch may still run; once none does, run `wave acknowledge %s`, with --no-reboot if no reboot follows",
			text.FormatID(h.Maintenance.GetWaveId()), h.Name)
	}
	return fmt.Sprintf("it may have ordered a reboot that has not happened; reboot the host or, if certainly none is ordered, run `wave acknowledge %s --failed REASON`", h.Name)
}

// describeExpectedReboot explains State.IsRebootExpected, or returns "".
func (h *Host) describeExpectedReboot() string {
	switch state, waveID := h.GetPermit(), text.FormatID(h.Maintenance.GetWaveId()); {
	case state.HasOpenHook():
		return h.DescribeOpenHook()
	case state.AwaitsAcknowledgement && state.IsHeldByWave:
		return fmt.Sprintf("wave %s has reported it safe, and its patch is not acknowledged by `wave acknowledge %s`", waveID, h.Name)
	case state.IsSecondReboot:
		return h.DescribeSecondReboot()
	case state.IsRebootPending:
		return fmt.Sprintf("wave %s has released it for a reboot, and it has not rebooted since", waveID)
	case state.AwaitsAcknowledgement:
		return fmt.Sprintf("wave %s has reported it safe, and its reboot may have been a crash during the patch; once no patch runs, run `wave acknowledge %s`", waveID, h.Name)
	}
	return ""
}

// describeWait says which permit of another host the host awaits, or returns "".
func (h *Host) describeWait() string {
	awaited := h.node.findAwaitedPermit(*h.node.lastAwaitedPermit)
	if awaited == nil {
		return ""
	}
	return fmt.Sprintf("it has appeared while %s could reboot, and may be the same machine; if it is another, run `host approve %s`. For %[1]s, %[3]s",
		awaited.holder.Name, h.Name, cmp.Or(awaited.holder.describeExpectedReboot(), "`host uncordon` ends the answer that it is safe"))
}

// DescribeMaintenance says what keeps the host out of service other than an operator's cordon, or returns "".
func (h *Host) DescribeMaintenance() string {
	if reason := h.Maintenance.GetSuspectReason(); reason != "" {
		return "suspect: " + reason
	}
	return cmp.Or(h.describeExpectedReboot(), h.describeWait(), h.DescribeUnapproved())
}
