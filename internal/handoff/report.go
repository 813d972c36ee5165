package handoff

import (
	"fmt"
	"slices"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// GetReport returns the VM's state for the controller.
func (m *Machine) GetReport() *nodepb.CopyReport {
	record := m.record
	report := &nodepb.CopyReport{
		VmId:         record.VmId,
		State:        record.State,
		GrantNumber:  record.GrantNumber,
		AttemptId:    record.AttemptId,
		IsHeld:       record.IsHeld,
		HoldNs:       record.HoldNs,
		Reason:       record.EndReason,
		HasEndedHere: record.HasEndedHere,

		IsDroppedByRestart:       record.IsDroppedByRestart,
		ForwardedCompletionCount: record.ForwardedCompletionCount,
		IsFirstStepPending:       record.State == stateRunning && record.LoadUnixNs != 0,
		ResumeDelayNs:            record.ResumeDelayNs,
	}
	if m.copy == nil {
		report.GuestState, report.GuestStateDetail = record.EndState, record.EndDetail
	} else {
		report.GuestState, report.GuestStateDetail = m.copy.guestState, m.copy.guestDetail
		report.DiskStallReason = m.copy.diskStallReason
	}
	for _, outcome := range record.Outcomes {
		if !slices.Contains(report.UnacknowledgedPeers, outcome.Source.Name) {
			report.UnacknowledgedPeers = append(report.UnacknowledgedPeers, outcome.Source.Name)
		}
	}
	if record.Outgoing != nil {
		report.OutgoingAttemptId = record.Outgoing.AttemptId
		report.OutgoingPhase = m.attempt.phase
		if m.attempt.transfer != nil {
			metrics := m.attempt.transfer.GetMetrics()
			report.OutgoingSentBytes, report.OutgoingProgress = metrics.SentBytes, metrics.Progress
		}
	}
	switch {
	case m.copy != nil && m.copy.withheldOutcome != nil:
		report.State, report.Reason = stateLoaded, "waiting for the guest's first step after Commit"
	case record.State == stateLoaded:
		report.Reason = fmt.Sprintf("waiting for Commit or Abort from %s", record.Source.Name)
	case report.OutgoingPhase == apiv1.HandoffPhase_HANDOFF_PHASE_UNRESOLVABLE:
		report.Reason = fmt.Sprintf("%s has no record of the attempt, and may have run the VM before it lost power",
			record.Outgoing.Destination.Name)
	case record.State == stateReleased:
		report.Reason = fmt.Sprintf("%s has not answered Commit", record.Outgoing.Destination.Name)
	case m.copy != nil && m.copy.isResumeOverdue && !record.IsStopping:
		report.Reason = ErrVMMTimeout.Error()
	}
	return report
}

// GetResults returns the results that the controller has not acknowledged.
func (m *Machine) GetResults() []*apiv1.AttemptResult { return slices.Clone(m.record.Results) }

// AddToHello adds the VM's results to hello, and its report unless that says nothing.
func (m *Machine) AddToHello(hello *nodepb.HostHello) {
	hello.Results = append(hello.Results, m.GetResults()...)
	hello.HighestTerm = max(hello.HighestTerm, m.record.Term)
	if report := m.GetReport(); m.GetCopy() != nil || report.HasEndedHere || len(report.UnacknowledgedPeers) > 0 || report.IsDroppedByRestart {
		hello.Copies = append(hello.Copies, report)
	}
}

func (m *Machine) reportCopy() { m.environment.ReportCopy(m.GetReport()) }

// RepeatAbsenceReport reports again that the host has no copy, if that is so.
func (m *Machine) RepeatAbsenceReport() {
	if m.record.State == stateNoCopy {
		m.reportCopy()
	}
}
