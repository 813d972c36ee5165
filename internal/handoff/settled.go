package handoff

// IsSettled reports whether the guest runs here, with no handoff, resume or stop in progress.
func (m *Machine) IsSettled() bool {
	return m.record.State == stateRunning && m.record.Outgoing == nil && !m.record.IsStopping && !m.copy.isResuming && m.copy.withheldOutcome == nil
}

// IsHeld reports whether the copy has held every disk.
func (m *Machine) IsHeld() bool { return m.record.IsHeld }

// IsAdoptable reports whether the next agent would adopt the copy.
func (m *Machine) IsAdoptable() bool { return m.record.IsAdoptable() }

// AbortOutgoing ends an attempt that has not paused the guest.
func (m *Machine) AbortOutgoing(cause error) {
	if outgoing := m.record.Outgoing; outgoing != nil && !outgoing.HasPaused {
		m.FailTransfer(outgoing.AttemptId, AttributeError(SideSource, cause))
	}
}

// RepeatReport follows a change of the copy that its report shows, and that the Machine does not know.
func (m *Machine) RepeatReport() { m.reportCopy() }
