package agent

import (
	"slices"
	"sync/atomic"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/network"
	"drainless/internal/platform/telemetry"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
)

// frameTotals are the network.Counts of all attempts from this agent.
type frameTotals struct{ forwardedCount, droppedCount atomic.Uint64 }

func (a *agent) newNetworkDriver(driver vmm.Driver) *network.Driver {
	networks, _ := network.ParseNetworks(a.config.Networks) // applyDefaults has checked them.
	a.config.Telemetry.Register(telemetry.NewCounter("host_forwarded_frames_total",
		"Network frames that this host has delivered to the destinations of its VMs.", a.frames.forwardedCount.Load))
	a.config.Telemetry.Register(telemetry.NewCounter("host_dropped_frames_total",
		"Network frames that migrations from this host have lost, or could not confirm.", a.frames.droppedCount.Load))
	return network.NewDriver(driver, network.Config{
		Host: a.machineConfig.Host, ReportNetworks: a.reportNetworks,
		ReportFault: func(vmID uint64, grantNumber uint32, fault string) {
			a.recordNetworkCheck(vmID, grantNumber, fault, false)
		},
		ReportPendingCheck: func(vmID uint64, grantNumber uint32) { a.recordNetworkCheck(vmID, grantNumber, "", true) },
		Networks:           networks, Transport: a.config.Transport, Logger: a.logger, FindIncoming: a.findIncoming,
		LoadSpec: func(directory string) *apiv1.VmSpec {
			assignment, _ := (&instanceDirectory{path: directory}).LoadAssignment() // Without one, no tap was created.
			return assignment.GetSpec()
		},
	})
}

// findVM returns nil if the VM has no record.
func (a *agent) findVM(vmID uint64) *vm {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.vms[vmID]
}

func (a *agent) findIncoming(vmID, attemptID uint64, source string) (directory string) {
	v := a.findVM(vmID)
	if v == nil {
		return ""
	}
	v.RunCallback(func() {
		if record := v.records.record; record.GetAttemptId() == attemptID && record.GetSource().GetName() == source {
			directory = a.runtime.getCopyPath(vmID, record.GrantNumber)
		}
	})
	return directory
}

// waitForFrames keeps the VMM of a dropped instance, and so its taps, until forwarding has ended.
func (a *agent) waitForFrames(directory string) {
	if forwarder := a.network.FindForwarder(directory); forwarder != nil {
		forwarder.Wait()
	}
}

// findForwarder returns that of the VM's current or last instance, or nil.
func (v *vm) findForwarder() *network.Forwarder {
	return v.agent.network.FindForwarder(v.getCopyPath())
}

func (v *vm) getCopyPath() string {
	return v.agent.runtime.getCopyPath(v.id, v.records.record.GetGrantNumber())
}

// isReportWithheld reports whether report says that the VM has left while its frames
// are still forwarded. The controller would take the host to be safe to reboot.
func (v *vm) isReportWithheld(report *nodepb.CopyReport) bool {
	if report.State != nodepb.CopyState_COPY_STATE_UNSPECIFIED || report.HasEndedHere {
		return false
	}
	forwarder := v.findForwarder()
	return forwarder != nil && forwarder.AttemptID != v.countedAttemptID
}

// withholdResult adds the attempt's frame counts to result. If it returns true,
// forwarding goes on, and the result is reported again at its end.
func (v *vm) withholdResult(result *apiv1.AttemptResult) bool {
	forwarder := v.findForwarder()
	if result.Metrics != nil && v.agent.network.LacksForwarding(v.getCopyPath(), result.AttemptId) {
		result.Metrics.LacksFrameForwarding = true
	}
	switch {
	case result == v.withheldResult:
		return true
	case forwarder == nil || forwarder.AttemptID != result.AttemptId || result.AttemptId == v.countedAttemptID:
		return false
	case result.Outcome != apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED:
		v.countFrames(result, forwarder.Cancel())
		return false
	}
	v.withheldResult = result
	var counts network.Counts
	v.StartWork(func() error {
		counts = forwarder.Finish()
		return nil
	}, func(error) {
		v.withheldResult = nil
		v.countFrames(result, counts)
		result.Metrics.NetworkState = forwarder.GetNetworkState()
		v.ReportCopy(v.host.Machine.GetReport())
		v.ReportResult(result)
	})
	return true
}

func (v *vm) countFrames(result *apiv1.AttemptResult, counts network.Counts) {
	v.countedAttemptID = result.AttemptId
	result.Metrics.ForwardedFrameCount, result.Metrics.DroppedFrameCount = counts.ForwardedCount, counts.DroppedCount
	v.agent.frames.forwardedCount.Add(counts.ForwardedCount)
	v.agent.frames.droppedCount.Add(counts.DroppedCount)
}

func (v *vm) removeWithheldResult(hello *nodepb.HostHello) {
	if index := slices.Index(hello.Results, v.withheldResult); index >= 0 {
		hello.Results = slices.Delete(hello.Results, index, index+1)
	}
}
