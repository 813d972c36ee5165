package handoff

import (
	"cmp"
	"time"
)

// A VMM can raise a disk's fence long before the guest's first step, as QEMU does when it starts
// many queues. The source would take the fence for the end of the pause, and report too short a one.
const (
	// resumingInterval lets the first Resuming precede the source's first query of the fence.
	resumingInterval = retryInterval / 2
	// resumingTimeout is how long after a Resuming the source waits for Running despite the fence.
	resumingTimeout = 2 * time.Second
)

// scheduleResuming sends Resuming while outcome is withheld, for at most VMMTimeout.
func (m *Machine) scheduleResuming(outcome *Outcome) {
	m.environment.Schedule(resumingInterval, func() {
		if m.isWithheld(outcome) && m.copy.isResuming && !m.copy.isResumeOverdue && !m.record.IsStopping {
			m.environment.Send(outcome.Source, m.newMessage(Kind_KIND_RESUMING, outcome.Message.AttemptId))
			m.scheduleResuming(outcome)
		}
	})
}

func (a *attemptState) isDestinationResuming(now time.Time) bool {
	return !a.resumingTime.IsZero() && now.Sub(a.resumingTime) < resumingTimeout
}

// recordFirstStep measures the end of an incoming guest's pause, which a source that has used the fence
// does not see. It precedes confirmCommit, which saves the record of a withheld Commit.
func (m *Machine) recordFirstStep() {
	if m.record.LoadUnixNs == 0 {
		return
	}
	// Only a restarted agent depends on the wall clock.
	loadTime := cmp.Or(m.copy.loadTime, time.Unix(0, m.record.LoadUnixNs))
	m.record.LoadUnixNs, m.record.ResumeDelayNs = 0, max(0, int64(m.copy.resumeTime.Sub(loadTime)))
	if !m.record.IsCommitWithheld {
		m.saveRecord()
	}
}
