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

type attemptPhase struct {
	attemptID uint64
	phase     Phase
}

func (e *Endpoint) reachPhase(event PhaseEvent, phase Phase) {
	if event.Phase = phase; e.config.OnPhase != nil {
		key, ended := attemptPhase{event.AttemptID, phase}, make(chan struct{})
		e.heldPhases.Store(key, ended)
		defer close(ended)
		defer e.heldPhases.Delete(key)
		e.config.OnPhase(event)
	}
}

// waitForPhase returns once Config.OnPhase does not hold the attempt at phase.
func (e *Endpoint) waitForPhase(attemptID uint64, phase Phase) {
	if ended, isHeld := e.heldPhases.Load(attemptPhase{attemptID, phase}); isHeld {
		<-ended.(chan struct{})
	}
}
