package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"drainless/internal/controller/core/calls"

	"drainless/internal/controller/core/text"
	"drainless/internal/controller/core/wave"
	"drainless/internal/platform/sliceset"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

type host struct {
	*machine.Host

	link       calls.Link
	controller string
	// reports is keyed by VM id, and is empty while the host is disconnected.
	reports map[uint64]*nodepb.CopyReport

	// unfencedVMs name it in UnfencedSources.
	unfencedVMs []*vm
	schedule    *wave.Host
	// wasCordonedAtDisconnect is false if its last session ended in an earlier term.
	wasCordonedAtDisconnect bool
}

func (h *host) hasLostBoot(bootID uint64) bool { return ownership.HasLostBoot(h.GetRecord(), bootID) }

// RecordDeferredHellos reports that a gateway has connected nodes of which the leader does not know yet.
func (c *Core) RecordDeferredHellos() { c.storage.RecordDeferredHellos() }

// getOrAddHost also serves names that only the replicas or another host know,
// so that an operator can confirm such a host down.
func (c *Core) getOrAddHost(name string) *host { return unwrapMachine(c.Machines.GetOrAddHost(name)) }

// ConnectHost starts a session, which replaces any earlier one of the host.
// controller names the gateway that holds the stream.
func (c *Core) ConnectHost(name, controller string, session Session, hello *nodepb.HostHello) {
	c.DisconnectHost(name)
	h := c.getOrAddHost(name)
	h.link.Connect(session)
	h.controller = controller
	h.reports = make(map[uint64]*nodepb.CopyReport, len(hello.Copies))
	hasRebootedInService := h.BootId != hello.BootId && !h.IsCordoned && !h.wasCordonedAtDisconnect
	h.Connect(hello)
	c.counts.connectedHosts++
	c.applyNetworkStatuses(h, hello.NetworkStatuses)
	c.scheduler.ApplyHelloVMMs(h.schedule, hello)
	c.hostsByName.Set(name, h)
	c.applyNodeTerm(name, func() record.Record { return h.GetRecord() }, hello.HighestTerm)
	c.grants.AdvanceUnreportedHost()
	for _, report := range hello.Copies {
		c.applyCopyReport(h, report)
		c.writes.Flush() // Together, the reports can exceed one request to etcd.
	}
	for _, result := range hello.Results {
		c.applyResult(h, result)
		c.writes.Flush()
	}
	if hasRebootedInService {
		c.scheduler.OnUnplannedReboot(h.schedule)
	}
	c.scheduler.OnHostConnected(h.schedule)
	c.scheduler.QueueHostAndVMs(h.schedule)
	c.writes.Flush()
}

// DisconnectHost ends the host's session. It says nothing about the host's VMs.
func (c *Core) DisconnectHost(name string) {
	h := c.hosts[name]
	if h == nil || !h.IsConnected() {
		return
	}
	for _, vmID := range slices.Sorted(maps.Keys(h.reports)) {
		if v := cmp.Or(c.vms[vmID], c.unknownVMs[vmID]); v != nil {
			v.reporters = sliceset.Remove(v.reporters, h)
			c.vmQueue.Push(v)
		}
	}
	h.link.Disconnect()
	h.controller, h.reports, h.wasCordonedAtDisconnect = "", nil, h.IsCordoned
	h.Disconnect()
	c.watchReachability(h)
	c.counts.connectedHosts--
	c.networks.RemoveHost(name)
	c.scheduler.QueueHostAndVMs(h.schedule)
}

// IsHostIdle reports whether no wave, attempt or command would wait for the connected host to reconnect.
func (c *Core) IsHostIdle(name string) bool {
	h := c.hosts[name]
	return !h.IsCordoned && h.link.IsIdle() && !h.schedule.HasDisruptedVM() && !c.scheduler.IsWatchedHost(h.schedule)
}

// HandleHostMessage applies a message of the host's current session.
func (c *Core) HandleHostMessage(name string, message *nodepb.HostMessage) {
	h := c.hosts[name]
	switch body := message.Body.(type) {
	case *nodepb.HostMessage_Copy:
		c.applyCopyReport(h, body.Copy)
	case *nodepb.HostMessage_Networks:
		c.applyNetworkStatuses(h, body.Networks.GetStatuses())
		c.scheduler.QueueHostAndVMs(h.schedule)
	case *nodepb.HostMessage_QemuSupport:
		c.scheduler.ApplyQEMUSupport(h.schedule, body.QemuSupport)
	case *nodepb.HostMessage_ReleaseMark:
		h.ApplyReleaseMark(body.ReleaseMark)
	case *nodepb.HostMessage_Libvirt:
		h.ApplyLibvirtReport(body.Libvirt)
	case *nodepb.HostMessage_DomainRequest:
		domainVM{c, c.vms[body.DomainRequest.GetVmId()]}.answerRequest(h, cmp.Or(body.DomainRequest, &nodepb.DomainRequest{}))
	case *nodepb.HostMessage_Result:
		c.applyResult(h, body.Result)
	case *nodepb.HostMessage_Reply:
		if !h.link.ApplyReply(body.Reply) {
			c.scheduler.OnHostReply(h.schedule, body.Reply)
		}
	}
	// A later report replaces this one, and must not hide what it proves.
	for c.vmQueue.RunNext(c.reconcileVM) {
		c.writes.Flush()
	}
}

func (c *Core) applyCopyReport(h *host, report *nodepb.CopyReport) {
	isRetained := hasCopy(report) || report.HasExitingVmm || len(report.UnacknowledgedPeers) > 0
	if isRetained {
		h.reports[report.VmId] = report
	} else {
		delete(h.reports, report.VmId)
	}
	h.schedule.Queue()

	v := c.vms[report.VmId]
	if report.HasEndedHere && (v != nil || c.hasTombstone(report.VmId)) && len(report.StoreStates)+len(report.UefiVariables) > 0 {
		// The command follows the group's write.
		defer c.acknowledgeResult(h, &apiv1.AttemptResult{VmId: report.VmId, AttemptId: report.AttemptId})
	}
	if v != nil {
		domainVM{c, v}.recordSavedImage(h, report)
		c.recordCopyReport(v, h, report)
	} else {
		v = c.getOrAddUnknownVM(report.VmId)
		c.vmQueue.Push(v)
	}
	if isRetained {
		v.reporters = sliceset.Add(v.reporters, h)
	} else {
		v.reporters = sliceset.Remove(v.reporters, h)
	}
}

func (c *Core) describeVM(vmID uint64) string {
	if v := c.vms[vmID]; v != nil {
		return "VM " + v.Spec.Name
	}
	description := "the unknown VM " + text.FormatID(vmID)
	if placeholder := c.unknownVMs[vmID]; placeholder != nil && placeholder.Reason != "" {
		description += ", which cannot be adopted: " + placeholder.Reason
	} else if placeholder != nil && placeholder.hasHeldCopy() {
		description += fmt.Sprintf(", whose record on the host is damaged; `vm stop %s --force` ends it", text.FormatID(vmID))
	}
	return description
}

// RecordHostCertificate follows ConnectHost.
func (c *Core) RecordHostCertificate(name string, certificate pki.CertificateID) {
	c.hosts[name].RecordCertificate(certificate)
	c.writes.Flush()
}
