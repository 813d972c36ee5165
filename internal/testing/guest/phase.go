package guest

import (
	"drainless/internal/platform/clock"
	"drainless/internal/testing/guest/workload"
	"drainless/internal/testing/history"
	"drainless/internal/vmm/standin/control"
)

// applyCommand executes a workload command on a running guest.
func (m *machine) applyCommand(command control.Command) {
	m.executeSteps(0)
	switch command {
	case control.StartWorkload:
		m.state.isStartRequested = true
	case control.Shutdown:
		m.state.isShutdownRequested = true
		m.enterDrain()
	case control.FinishWorkload:
		m.enterDrain()
	}
	m.advancePhase()
	m.markRegistersDirty()
}

// enterDrain ends arrivals. Open-loop requests that have arrived are still
// submitted, so that their latency is counted.
func (m *machine) enterDrain() {
	if m.state.phase >= control.PhaseDraining {
		return
	}
	if m.state.phase != control.PhaseRunning || m.isClosedLoop() {
		for _, d := range m.disks {
			d.state.due, d.state.nextArrivalTime = workload.Request{}, workload.Never
		}
	}
	m.state.arrivalEndTime = m.getTime()
	m.state.dirtyCredit = 0
	m.enterPhase(control.PhaseDraining, history.PhaseDrain)
}

func (m *machine) isClosedLoop() bool { return m.config.Machine.Workload.IOPS == 0 }

func (m *machine) enterPhase(phase control.Phase, recordedPhase history.Phase) {
	m.state.phase = phase
	m.history.RecordPhase(clock.Now(), recordedPhase)
}

// advancePhase enters the next phase if the current one has ended, and reports
// whether it did.
func (m *machine) advancePhase() bool {
	state := m.state
	switch {
	case state.phase == control.PhaseRunning || state.phase == control.PhaseFinished || state.submittedCount != state.completedCount:
		return false
	case state.isShutdownRequested:
		m.enterPhase(control.PhaseFinished, history.PhaseFinished)
	case m.hasUnsubmittedRequests():
		return false
	case state.phase == control.PhasePrefilling:
		state.phase = control.PhaseWaiting
	case state.phase == control.PhaseWaiting && state.isStartRequested:
		m.startArrivals()
	case state.phase == control.PhaseDraining:
		for _, d := range m.disks {
			d.state.bulkBlock = 0
		}
		m.enterPhase(control.PhaseReadingBack, history.PhaseReadBack)
	case state.phase == control.PhaseReadingBack:
		state.phase = control.PhaseVerifyingMemory
	case state.phase == control.PhaseVerifyingMemory && state.verifiedPageCount == uint64(len(m.data.Pages)):
		m.verifyTables()
		m.enterPhase(control.PhaseFinished, history.PhaseFinished)
	default:
		return false
	}
	return true
}

func (m *machine) startArrivals() {
	m.enterPhase(control.PhaseRunning, history.PhaseWorkload)
	if now := m.getTime(); !m.isClosedLoop() {
		for _, d := range m.disks {
			d.state.nextArrivalTime = d.generator.DrawArrival(&d.state.stream, now)
		}
	}
}

func (m *machine) hasUnsubmittedRequests() bool {
	for _, d := range m.disks {
		if d.state.due.Operation != 0 || d.getNextRequestTime() != workload.Never {
			return true
		}
	}
	return false
}

func (m *machine) isPoweredOff() bool {
	return m.state.isShutdownRequested && m.state.phase == control.PhaseFinished
}
