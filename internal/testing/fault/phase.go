package fault

import (
	"slices"
	"sync"

	"drainless/internal/testing/fault/faultpb"
)

// Phase is a position in a handoff at which a subscriber can inject a fault.
type Phase string

// The phases, with the names that scenario files use.
const (
	PhasePrepare Phase = "prepare"
	PhasePrecopy Phase = "precopy"
	PhasePaused  Phase = "paused"
	PhaseCommit  Phase = "commit"
	PhaseReplay  Phase = "replay"
)

// Phases lists the phases in the order of a handoff.
var Phases = []Phase{PhasePrepare, PhasePrecopy, PhasePaused, PhaseCommit, PhaseReplay}

// PhaseEvent reports that an attempt has reached a phase.
type PhaseEvent struct {
	Phase       Phase
	VMName      string
	AttemptID   uint64
	Source      string
	Destination string
	// IsNotification is true if the attempt has not waited for the subscriber.
	IsNotification bool
}

type attemptPhase struct {
	attemptID uint64
	phase     Phase
}

// ReachPhase blocks until the subscriber has answered or disconnected, if it has
// asked for that at event.Phase. Otherwise it returns at once.
func (i *Injector) ReachPhase(event PhaseEvent) {
	if i == nil {
		return
	}
	_, isHeld := i.heldPhases.LoadAndDelete(attemptPhase{event.AttemptID, event.Phase})
	switch subscriber := i.subscriber.Load(); {
	case subscriber == nil:
	case isHeld || slices.Contains(subscriber.phases, string(event.Phase)):
		subscriber.waitForAnswer(event)
	case slices.Contains(subscriber.notifiedPhases, string(event.Phase)):
		go subscriber.sendNotification(event)
	}
}

// phaseSubscriber is the daemon's side of one WatchPhases stream.
type phaseSubscriber struct {
	phases, notifiedPhases []string
	stream                 faultpb.FaultService_WatchPhasesServer

	// mutex also serializes stream.Send.
	mutex       sync.Mutex
	lastEventID uint64
	answers     map[uint64]chan struct{}
}

func (s *phaseSubscriber) sendEvent(eventID uint64, event PhaseEvent) error {
	return s.stream.Send(&faultpb.FaultPhaseEvent{
		EventId: eventID, Phase: string(event.Phase), VmName: event.VMName,
		AttemptId: event.AttemptID, Source: event.Source, Destination: event.Destination,
	})
}

func (s *phaseSubscriber) sendNotification(event PhaseEvent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.sendEvent(0, event) // It fails if the subscriber has disconnected.
}

func (s *phaseSubscriber) waitForAnswer(event PhaseEvent) {
	answer := make(chan struct{})
	s.mutex.Lock()
	s.lastEventID++
	s.answers[s.lastEventID] = answer
	err := s.sendEvent(s.lastEventID, event)
	s.mutex.Unlock()
	if err != nil {
		return
	}
	select {
	case <-answer:
	case <-s.stream.Context().Done():
	}
}

func (s *phaseSubscriber) recordAnswer(eventID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if answer, ok := s.answers[eventID]; ok {
		close(answer)
		delete(s.answers, eventID)
	}
}
