package inject

import (
	"slices"
	"sync"

	"drainless/internal/testing/fault"
	"drainless/internal/testing/scenario"
)

// A phase fault must be in force before its attempt goes on, and a host that asked at each
// phase would add a round trip to every pause. So the attempts on which a fault will fire
// are chosen at fault.PhasePrepare, and the others report their later phases without waiting.

// trigger chooses the attempts of one phase fault.
type trigger struct {
	// candidateCount counts the attempts that have reached the phase or still may, and chosenCount the chosen among them.
	candidateCount, chosenCount int
	// pending has each VM's attempt that has not reached the phase yet.
	pending map[string]candidate
}

type candidate struct {
	attemptID uint64
	isChosen  bool
}

// addAttempt reports whether the fault will fire on a new attempt. If the VM's previous
// attempt is still pending, it has ended before the phase, and no longer counts.
func (t *trigger) addAttempt(event fault.PhaseEvent, every int) (isChosen bool) {
	if previous, isPending := t.pending[event.VMName]; isPending {
		t.candidateCount--
		if previous.isChosen {
			t.chosenCount--
		}
	}
	t.candidateCount++
	if isChosen = t.chosenCount < t.candidateCount/every; isChosen {
		t.chosenCount++
	}
	t.pending[event.VMName] = candidate{event.AttemptID, isChosen}
	return isChosen
}

// reachPhase reports whether the fault fires. A restarted agent may report an attempt twice.
func (t *trigger) reachPhase(event fault.PhaseEvent) bool {
	current := t.pending[event.VMName]
	if current.attemptID != event.AttemptID {
		return false
	}
	delete(t.pending, event.VMName)
	// A host that was down at fault.PhasePrepare has not waited, so the next attempt is chosen instead.
	if current.isChosen && event.IsNotification {
		t.chosenCount--
	}
	return current.isChosen && !event.IsNotification
}

// GetPhases returns the phases that trigger a fault. If there is one, HandlePhase
// also needs fault.PhasePrepare, at which every attempt must wait.
func (injector *Injector) GetPhases() []fault.Phase {
	return slices.DeleteFunc(slices.Clone(fault.Phases), func(phase fault.Phase) bool {
		return !slices.ContainsFunc(injector.config.Faults, func(planned scenario.Fault) bool { return planned.Phase == phase })
	})
}

// HandlePhase counts an attempt that has reached a phase, and returns once the
// faults that it triggers are in force.
func (injector *Injector) HandlePhase(event fault.PhaseEvent) {
	var heldPhases []fault.Phase
	var faultIndexes []int
	injector.mutex.Lock()
	for faultIndex, current := range injector.triggers {
		planned := injector.config.Faults[faultIndex]
		if event.Phase == fault.PhasePrepare && current.addAttempt(event, planned.Every) && planned.Phase != event.Phase {
			heldPhases = append(heldPhases, planned.Phase)
		}
		if planned.Phase == event.Phase && current.reachPhase(event) {
			faultIndexes = append(faultIndexes, faultIndex)
		}
	}
	injector.mutex.Unlock()

	if len(heldPhases) > 0 {
		injector.config.HoldAttempt(injector.triggerCtx, event, heldPhases)
	}
	var calls sync.WaitGroup
	for _, faultIndex := range faultIndexes {
		calls.Go(func() { injector.fire(faultIndex, event) })
	}
	calls.Wait()
}
