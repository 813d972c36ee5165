package migration

import "drainless/internal/rpc/nodepb"

// Phase is a position in a handoff.
type Phase string

// The phases, in the order of a handoff.
const (
	PhasePrepare Phase = "prepare"
	PhasePrecopy Phase = "precopy"
	PhasePaused  Phase = "paused"
	PhaseCommit  Phase = "commit"
	PhaseReplay  Phase = "replay"
)

// PhaseEvent reports that an attempt has reached a phase.
type PhaseEvent struct {
	Phase       Phase
	VMName      string
	AttemptID   uint64
	Source      string
	Destination string
}

func newPhaseEvent(assignment *nodepb.Assignment, source, destination string) *PhaseEvent {
	return &PhaseEvent{VMName: assignment.Spec.Name, AttemptID: assignment.AttemptId, Source: source, Destination: destination}
}

func (e *Endpoint) reachPhase(event PhaseEvent, phase Phase) {
	if event.Phase = phase; e.config.OnPhase != nil {
		if phase == PhaseCommit {
			ended := make(chan struct{})
			e.commitPhases.Store(event.AttemptID, ended)
			defer close(ended)
			defer e.commitPhases.Delete(event.AttemptID)
		}
		e.config.OnPhase(event)
	}
}

// waitForCommitPhase keeps a repetition of the message that OnPhase holds from overtaking it on another stream.
func (e *Endpoint) waitForCommitPhase(attemptID uint64) {
	if ended, isHeld := e.commitPhases.Load(attemptID); isHeld {
		<-ended.(chan struct{})
	}
}
