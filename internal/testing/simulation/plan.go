//go:build testhooks

package simulation

import (
	"slices"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/store/engine"
	"drainless/internal/store/storetest"
)

// phase is a point of a handoff or cold start at which planned faults are injected.
type phase uint8

const (
	phasePrepare phase = iota
	phasePrecopy
	phaseReady
	phasePaused
	phaseState
	phaseLoaded
	phaseCommit
	phaseRunning
	phaseBoot
	phaseHeld
	phaseNone
)

// handoffPhases favours the pause, where a fault has the most effects.
var handoffPhases = []phase{
	phasePrepare, phasePrecopy, phaseReady, phasePaused, phasePaused, phaseState, phaseState,
	phaseLoaded, phaseLoaded, phaseLoaded, phaseCommit, phaseCommit, phaseRunning, phaseRunning,
}

// faultState is the plan of faults, and what the injected ones excuse or exclude
// until the cluster has settled again.
type faultState struct {
	// isSettling suppresses new faults and makes the guest only read.
	isSettling bool
	// source and destination are the hosts of the latest handoff or cold start.
	source, destination *host
	attemptID           uint64
	// firstPhase is when the latest handoff gets the fault that it is sure to
	// have, and phaseNone after that.
	firstPhase    phase
	furtherPhases []phase

	// beforePause, unless it is nil, is a fault that shapes the requests of the next pause.
	beforePause     func()
	freezesAtCommit bool
	// No forwarded outcome arrives before completionReleaseTime.
	completionReleaseTime time.Duration

	// The guest rarely writes before readOnlyEndTime.
	readOnlyEndTime time.Duration
	// lastCommitCorruptionEndTime is the time until which a completed write triggers corruptLastCommit.
	lastCommitCorruptionEndTime time.Duration

	mayLoseGuest, hasWrongConfirmation bool
	// stopArrivalTime is when the last stop reaches its host. Restored records may not know of it.
	stopArrivalTime time.Duration
	storeFaultState
	// interruptionEndTime is the time until which a command to a store may trigger interruptRemoval.
	interruptionEndTime time.Duration
	// lastingCount is the number of faults of store nodes that have yet to end.
	lastingCount int
	// membershipFaultBudget bounds the faults that the steps of moves trigger, since those cause further moves.
	membershipFaultBudget int

	storeSnapshot     *engine.MemoryFileSystem
	storeSnapshotNode *storetest.Node
	storeSnapshotBoot int
	etcdBackup        *etcdState
}

func getMessagePhase(kind handoff.Kind) phase {
	switch kind {
	case handoff.Kind_KIND_READY:
		return phaseReady
	case handoff.Kind_KIND_LOADED:
		return phaseLoaded
	case handoff.Kind_KIND_COMMIT:
		return phaseCommit
	case handoff.Kind_KIND_RUNNING:
		return phaseRunning
	}
	return phaseNone
}

// beginHandoff plans the faults of an attempt that a source has started. An
// attempt that starts while the cluster settles gets none and is not counted.
func (w *world) beginHandoff(attemptID uint64, source, destination *host) {
	f := &w.faults
	if f.isSettling {
		return
	}
	f.source, f.destination, f.attemptID = source, destination, attemptID
	f.firstPhase, f.furtherPhases = drawChoice(w.Scheduler, handoffPhases...), nil
	f.membershipFaultBudget = 4
	for w.DrawChance(0.5) {
		f.furtherPhases = append(f.furtherPhases, drawChoice(w.Scheduler, handoffPhases...))
	}
	w.reachPhase(phasePrepare)
}

// finishHandoff injects the first fault of an attempt that a lasting fault has
// ended before the planned phase.
func (w *world) finishHandoff(result *apiv1.AttemptResult) {
	f := &w.faults
	if result.AttemptId != f.attemptID {
		return
	}
	f.attemptID = 0
	w.incrementCount("outcome." + strings.ToLower(strings.TrimPrefix(result.Outcome.String(), "ATTEMPT_OUTCOME_")))
	w.reachPhase(f.firstPhase)
}

func (w *world) beginColdStart(target *host) {
	f := &w.faults
	if f.isSettling || !w.DrawChance(w.profile.coldStartFaultProbability) {
		return
	}
	f.destination = target
	for range 1 + w.Random.IntN(3) {
		f.furtherPhases = append(f.furtherPhases, drawChoice(w.Scheduler, phasePrepare, phaseBoot, phaseBoot, phaseHeld))
	}
	w.reachPhase(phasePrepare)
}

// reachPhase schedules the faults that are planned for the phase.
func (w *world) reachPhase(reached phase) {
	f := &w.faults
	if f.isSettling || reached == phaseNone {
		return
	}
	if reached == phaseCommit && f.freezesAtCommit {
		f.freezesAtCommit = false
		w.freezeDestination()
	}
	if f.firstPhase == reached {
		f.firstPhase = phaseNone
		w.incrementCount("handoff")
		w.Schedule(0, func() { w.injectFault(true) })
	}
	f.furtherPhases = slices.DeleteFunc(f.furtherPhases, func(planned phase) bool {
		if planned == reached {
			limit := drawChoice(w.Scheduler, 0, time.Millisecond, 10*time.Millisecond, w.profile.maxFaultDuration)
			w.Schedule(w.DrawDuration(0, limit), func() { w.injectFault(false) })
		}
		return planned == reached
	})
}

// injectFault injects one fault of the profile. A handoff's first fault takes
// effect at once: a deferred one may never do so, and is followed by another.
func (w *world) injectFault(isFirst bool) {
	const maxDrawCount = 4
	for drawCount := 0; isFirst || !w.faults.isSettling; drawCount++ {
		kind := &faultKinds[drawChoice(w.Scheduler, w.profile.faultIndexes...)]
		if drawCount >= maxDrawCount {
			kind = &faultKinds[w.Random.IntN(unconditionalFaultCount)]
		}
		if !kind.inject(w) {
			continue
		}
		w.recordEvent("injected %s", kind.name)
		w.incrementCount(kind.name)
		w.addToHash(uint64(len(kind.name)))
		if !isFirst || !kind.isDeferred {
			w.addDemand(w.Random.IntN(3))
			return
		}
		drawCount = maxDrawCount
	}
}

func (w *world) drawFaultDuration() time.Duration {
	return w.DrawDuration(0, drawChoice(w.Scheduler, 5*time.Millisecond, w.profile.maxFaultDuration, w.profile.maxFaultDuration))
}
