package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// maxReasonBytes bounds a node's text in a record.
const maxReasonBytes = 512

type host struct {
	*record.Host
	workqueue.Entry

	// session is zero while the host is disconnected.
	session    Session
	controller string
	// disconnectTime is zero if the host has not connected in this term.
	disconnectTime time.Time
	connectTime    time.Time
	// isConfirmedInTerm is set if IsConfirmedDown is certainly later than every grant of an earlier leader.
	isConfirmedInTerm bool
	// hasRefusedGuests is set if the last process that AdmitHost has refused runs a VM.
	hasRefusedGuests bool
	// isCountedAsCordoned is set if counts.cordonedHosts includes it.
	isCountedAsCordoned bool
	// reports is keyed by VM id, and is empty while the host is disconnected.
	reports map[uint64]*nodepb.CopyReport
	// calls is keyed by command id.
	calls map[uint64]*call
	// releaseMark is the latest that this session has sent or reported. It is nil if the host is disconnected or stores none.
	releaseMark *nodepb.ReleaseMark
	// isReleaseMarkPending is set until the host has reported releaseMark.
	isReleaseMarkPending bool

	// vms are those for which it is the owner, a start's target or a side of an open attempt.
	vms []*vm
	// unfencedVMs name it in UnfencedSources.
	unfencedVMs []*vm
	hostSchedule
}

func (h *host) isConnected() bool { return h.session != 0 }

func (c *counts) updateCordoned(h *host) {
	updateFlag(&h.isCountedAsCordoned, machine.IsOutOfService(h.Host) && !h.IsRemoved && !h.isHostless, &c.cordonedHosts)
}

func (h *host) hasLostBoot(bootID uint64) bool { return ownership.HasLostBoot(h.Host, bootID) }

func (c *Core) isUnreachable(h *host) bool {
	return !h.isConnected() && !c.clock.Now().Before(c.getUnreachableTime(h))
}

// getUnreachableTime returns when a disconnected host starts to count as unreachable.
func (c *Core) getUnreachableTime(h *host) time.Time {
	return cmp.Or(h.disconnectTime, c.startTime).Add(unreachableDelay)
}

// NoteDeferredHellos reports that a gateway has connected nodes of which the leader does not know yet.
func (c *Core) NoteDeferredHellos() { c.storage.NoteDeferredHellos() }

func (c *Core) addHost(value *record.Host) *host {
	if value.IsConfirmationRestored {
		record.MarkRestored(value)
	}
	h := &host{Host: value}
	c.hosts[h.Name] = h
	if !h.IsRemoved {
		c.hostsByName.Load(h.Name, h)
	} else if h.awaitsAcknowledgement() {
		c.indexMachine(h) // For findPatchedPredecessor.
	}
	c.counts.updateCordoned(h)
	if h.IsConfirmedDown {
		c.counts.confirmedDownHosts++
	}
	if w := c.getWave(h.WaveId); w != nil {
		w.hosts.Load(h.Name, h)
		c.hostQueue.Push(h)
	}
	return h
}

// getOrAddHost also serves names that only the replicas or another host know,
// so that an operator can confirm such a host down.
func (c *Core) getOrAddHost(name string) *host {
	h := c.hosts[name]
	if h == nil {
		h = c.addHost(&record.Host{Name: name})
		c.save(h.Host)
	}
	return h
}

// ConnectHost starts a session, which replaces any earlier one of the host.
// controller names the gateway that holds the stream.
func (c *Core) ConnectHost(name, controller string, session Session, hello *nodepb.HostHello) {
	c.DisconnectHost(name)
	h := c.getOrAddHost(name)
	updated := &record.Host{
		Name: name, BootId: hello.BootId, HandoffAddress: hello.HandoffAddress, Origin: hello.Origin, Networks: hello.Networks,
		CertificateSerialNumber: h.CertificateSerialNumber, CertificateNotBeforeUnix: h.CertificateNotBeforeUnix,
		IsCordoned: h.IsCordoned, WaveId: h.WaveId, Rollout: h.Rollout, Maintenance: h.Maintenance, Features: hello.Features,
		KernelVersion: truncateReason(hello.KernelVersion), AgentVersion: truncateReason(hello.AgentVersion),
		HasOperatorCordon: h.HasOperatorCordon, HasFormerAddress: h.HasFormerAddress || h.HandoffAddress != "" && h.HandoffAddress != hello.HandoffAddress,
		ReleaseMarkSequence: h.ReleaseMarkSequence,
	}
	machine.ApplyDeclaration(updated, h.Host, hello)
	// Release 1396873 cleared the cordon of a host that it removed.
	if h.IsRemoved && (h.IsCordoned || c.describeMaintenance(h) != "") {
		updated.IsCordoned = true
	}
	if h.isJoining(hello) {
		if former := c.findPatchedPredecessor(h, hello); former != nil {
			updated.IsCordoned = true
			updated.Maintenance = c.inheritMaintenance(h, former, hello)
		}
	}
	if !proto.Equal(h.Host, updated) {
		updateFlag(&h.IsConfirmedDown, false, &c.counts.confirmedDownHosts)
		h.Host = updated
		c.save(h.Host)
	}
	h.session, h.controller, h.connectTime = session, controller, c.clock.Now()
	h.reports = make(map[uint64]*nodepb.CopyReport, len(hello.Copies))
	c.noteBoot(h, time.Duration(hello.UptimeNs))
	c.counts.connectedHosts++
	c.applyNetworkStatuses(h, hello.NetworkStatuses)
	c.applyHelloVMMs(h, hello)
	c.counts.updateCordoned(h)
	c.hostsByName.Set(name, h)
	c.applyReleaseMark(h, hello.ReleaseMark)
	c.noteNodeTerm(name, func() record.Record { return h.Host }, hello.HighestTerm)
	c.grants.AdvanceUnreportedHost()
	for _, report := range hello.Copies {
		c.applyCopyReport(h, report)
		c.endGroup() // Together, the reports can exceed one request to etcd.
	}
	for _, result := range hello.Results {
		c.applyResult(h, result)
		c.endGroup()
	}
	c.onHostConnected(h)
	c.queueHostAndVMs(h)
	c.endGroup()
}

// DisconnectHost ends the host's session. It says nothing about the host's VMs.
func (c *Core) DisconnectHost(name string) {
	h := c.hosts[name]
	if h == nil || !h.isConnected() {
		return
	}
	for _, vmID := range slices.Sorted(maps.Keys(h.reports)) {
		if v := cmp.Or(c.vms[vmID], c.unknownVMs[vmID]); v != nil {
			v.reporters = removeItem(v.reporters, h)
			c.vmQueue.Push(v)
		}
	}
	for _, commandID := range slices.Sorted(maps.Keys(h.calls)) {
		c.vmQueue.Push(h.calls[commandID].vm)
	}
	h.session, h.controller, h.reports, h.calls = 0, "", nil, nil
	h.releaseMark, h.isReleaseMarkPending = nil, false
	h.disconnectTime = c.clock.Now()
	c.watchReachability(h)
	c.counts.connectedHosts--
	c.networks.RemoveHost(name)
	c.queueHostAndVMs(h)
}

// IsHostIdle reports whether no wave, attempt or command would wait for the connected host to reconnect.
func (c *Core) IsHostIdle(name string) bool {
	h := c.hosts[name]
	return !h.IsCordoned && len(h.calls) == 0 && !slices.ContainsFunc(h.vms, (*vm).isDisrupted)
}

func (c *Core) queueHostAndVMs(h *host) {
	c.updatePlacement(h)
	c.hostQueue.Push(h)
	for _, v := range h.vms {
		c.vmQueue.Push(v)
	}
}

// HandleHostMessage applies a message of the host's current session.
func (c *Core) HandleHostMessage(name string, message *nodepb.HostMessage) {
	h := c.hosts[name]
	switch body := message.Body.(type) {
	case *nodepb.HostMessage_Copy:
		c.applyCopyReport(h, body.Copy)
	case *nodepb.HostMessage_Networks:
		c.applyNetworkStatuses(h, body.Networks.GetStatuses())
		c.queueHostAndVMs(h)
	case *nodepb.HostMessage_QemuSupport:
		c.applyQEMUSupport(h, body.QemuSupport)
	case *nodepb.HostMessage_Result:
		c.applyResult(h, body.Result)
	case *nodepb.HostMessage_ReleaseMark:
		c.applyReleaseMark(h, body.ReleaseMark)
		c.hostQueue.Push(h)
	case *nodepb.HostMessage_Reply:
		if answered := h.calls[body.Reply.CommandId]; answered != nil {
			delete(h.calls, body.Reply.CommandId)
			answered.reply, answered.replyTime = body.Reply, c.clock.Now()
			c.vmQueue.Push(answered.vm)
		} else {
			c.onHostReply(h, body.Reply)
		}
	}
	// A later report replaces this one, and must not hide what it proves.
	for c.vmQueue.RunNext(c.reconcileVM) {
		c.endGroup()
	}
}

func (c *Core) applyCopyReport(h *host, report *nodepb.CopyReport) {
	isRetained := hasCopy(report) || report.HasExitingVmm || len(report.UnacknowledgedPeers) > 0
	if isRetained {
		h.reports[report.VmId] = report
	} else {
		delete(h.reports, report.VmId)
	}
	c.hostQueue.Push(h)

	v := c.vms[report.VmId]
	if report.HasEndedHere && (v != nil || c.hasTombstone(report.VmId)) && len(report.StoreStates)+len(report.UefiVariables) > 0 {
		// The command follows the group's write.
		defer c.acknowledgeResult(h, &apiv1.AttemptResult{VmId: report.VmId, AttemptId: report.AttemptId})
	}
	switch {
	case v != nil:
		c.noteCopyReport(v, h, report)
	case c.hasTombstone(report.VmId):
		if hasCopy(report) {
			c.sendToHost(h, newRevokeCommand(report.VmId, report.GrantNumber+1, true))
			c.sendToHost(h, newStopCommand(report.VmId, report.GrantNumber, true))
		}
		return
	default:
		v = c.getOrAddUnknownVM(report.VmId)
		c.vmQueue.Push(v)
	}
	if isRetained {
		v.reporters = addItem(v.reporters, h)
	} else {
		v.reporters = removeItem(v.reporters, h)
	}
}

func (c *Core) describeVM(vmID uint64) string {
	if v := c.vms[vmID]; v != nil {
		return "VM " + v.Spec.Name
	}
	description := "the unknown VM " + formatID(vmID)
	if placeholder := c.unknownVMs[vmID]; placeholder != nil && placeholder.Reason != "" {
		description += ", which cannot be adopted: " + placeholder.Reason
	} else if placeholder != nil && placeholder.hasHeldCopy() {
		description += fmt.Sprintf(", whose record on the host is damaged; `vm stop %s --force` ends it", formatID(vmID))
	}
	return description
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }

func truncateReason(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "")
}

func removeItem[T comparable](items []T, item T) []T {
	if index := slices.Index(items, item); index >= 0 {
		return slices.Delete(items, index, index+1)
	}
	return items
}

// addItem appends item unless items has it.
func addItem[T comparable](items []T, item T) []T {
	if slices.Contains(items, item) {
		return items
	}
	return append(items, item)
}
