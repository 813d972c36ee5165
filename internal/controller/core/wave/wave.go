package wave

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/platform/sliceset"
)

const (
	// Counts of the ended drains, and of the ended waves with a policy, that are kept.
	maxEndedDrainCount = 1000
	maxEndedPatchCount = 100
)

// slotState is an open attempt's use of its wave's concurrency.
type slotState uint8

const (
	slotNone slotState = iota
	slotPreparing
	// slotPrepared waits for the barrier.
	slotPrepared
	slotPastBarrier
	slotStateCount
)

// Wave empties a set of hosts. Its VMs are ready when nothing of their own
// stops them; startReadyAttempts applies the limits that they share.
type Wave struct {
	*apiv1.Drain
	stored *record.Wave
	writes *writes.Group
	workqueue.Entry
	// startAlarm queues it after waitForStartRate.
	startAlarm timers.Alarm

	// hosts are those that remain to be emptied.
	hosts btree.Map[string, *Host]
	// sources are those with ready VMs.
	sources *btree.BTreeG[*Host]
	// hasReservations is false until reserveEvacuations has covered its draining hosts.
	hasReservations bool
	// attempts are the open ones, by sequence.
	attempts   btree.Map[uint64, *Attempt]
	slotCounts [slotStateCount]int
	// retryingCount is the number of VMs in a backoff that the barrier waits for.
	retryingCount   int
	barrierDeadline time.Time
	// attemptOptions is Options with the barrier flag.
	attemptOptions *apiv1.HandoffOptions
	// openNotices has those that no runner has finished, by id.
	openNotices btree.Map[uint64, *notice]
	// exchangeTime is that of the last call of a notice runner in this term.
	exchangeTime time.Time
	// uncheckedVMIDs has the VMs whose network check a plain drain may have to wait for.
	uncheckedVMIDs    btree.Set[uint64]
	networkCheckAlarm timers.Alarm
	// patch is nil for a plain drain, whose hosts all drain at once and leave when they are safe.
	patch *patchState
}

func (w *Wave) getOpenCount() int {
	return w.slotCounts[slotPreparing] + w.slotCounts[slotPrepared] + w.slotCounts[slotPastBarrier]
}

func (w *Wave) edit() *record.Wave { return writes.Edit(w.writes, w.stored) }

func (s *Scheduler) addWave(stored *record.Wave) *Wave {
	w := &Wave{Drain: stored.Drain, stored: stored, writes: s.writes, attemptOptions: &apiv1.HandoffOptions{}}
	w.sources = newOrderedSet(w.isSourceEarlier)
	proto.Merge(w.attemptOptions, w.Options)
	w.attemptOptions.WaitForBarrier = w.Synchronized
	if stored.Policy != nil {
		w.patch = &patchState{WavePolicy: stored.Policy, queue: admission.NewQueue(s.fleet, getAdmissionLimits(stored.Policy)), stageCounts: map[uint32]int{}}
	}
	s.waves.Set(w.Id, w)
	s.waveQueue.Push(w)
	return w
}

// getWave returns nil for an id that is zero or unknown.
func (s *Scheduler) getWave(id uint64) *Wave {
	if id == 0 {
		return nil
	}
	w, _ := s.waves.Get(id)
	return w
}

// evictWaves deletes the oldest ended drain, or wave with a policy, once there are too many.
func (s *Scheduler) evictWaves(hasPolicy bool) {
	var ended []*Wave
	for _, w := range s.waves.Values() {
		if w.EndUnixNs != 0 && w.attempts.Len() == 0 && hasPolicy == (w.patch != nil) {
			ended = append(ended, w)
		}
	}
	if hasPolicy && len(ended) < maxEndedPatchCount || !hasPolicy && len(ended) < maxEndedDrainCount {
		return
	}
	oldest := slices.MinFunc(ended, func(a, b *Wave) int { return cmp.Compare(a.EndUnixNs, b.EndUnixNs) })
	if hasPolicy {
		for _, member := range oldest.patch.members.Values() {
			member.host.ForgetWave(member.stored)
			member.host.doneMembers = sliceset.Remove(member.host.doneMembers, member)
			s.writes.Delete(member.stored)
			s.writes.Flush()
		}
	}
	s.waves.Delete(oldest.Id)
	s.writes.Delete(oldest.stored)
}

// setWave moves a host out of its wave and into w, which may be nil.
func (s *Scheduler) setWave(h *Host, w *Wave) {
	if previous := s.getWave(h.WaveId); previous != nil {
		if previous.hosts.Delete(h.Name); previous.patch != nil && previous.hosts.Len() == 0 {
			previous.patch.nextCheckTime = s.clock.Now()
		}
		s.waveQueue.Push(previous)
	}
	for _, v := range h.vms {
		s.updateWaveEntry(v, nil)
	}
	if h.Maintenance != nil {
		h.EditMaintenance().MoveFailures = nil
	}
	h.Edit().WaveId, h.startedCount = 0, 0
	if w != nil {
		h.Edit().WaveId, w.edit().Drain.EndUnixNs, w.hasReservations = w.Id, 0, false
		if w.edit().Drain.Unresolved = nil; w.patch != nil {
			w.patch.finalProofStart = time.Time{}
		}
		w.hosts.Set(h.Name, h)
	}
	s.QueueHostAndVMs(h)
}

// isRunning reports whether the wave may start anything. Only a new generation aborts a plain drain.
func (w *Wave) isRunning() bool {
	return w.stored.State == waveRunning || w.patch == nil && w.stored.State != waveAborted
}

// abortDrain leaves the remaining hosts of a plain drain cordoned, and releases none.
func (s *Scheduler) abortDrain(w *Wave) {
	s.cancelWaveAttempts(w, func(*Attempt) bool { return true })
	for _, h := range w.hosts.Values() {
		s.setWave(h, nil)
		s.writes.Flush()
	}
}

// UpdateSlot frees the slot of an attempt that only a repair or an operator can
// end. One that resumes counts again, which delays new attempts.
func (s *Scheduler) UpdateSlot(a *Attempt, hasTimedOut bool) {
	if a.wave == nil {
		return
	}
	if a.State == apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE {
		s.onAttemptUnresolvable(a)
	}
	awaited := a.source
	if a.Result != nil && a.destination != nil {
		awaited = a.destination
	}
	switch {
	case ownership.IsInDoubt(a.State) || hasTimedOut || awaited.IsUnreachable() || s.hasStalledAfterArrival(a):
		s.setSlot(a, slotNone)
	case a.BarrierUnixNs != 0 || a.State != migrationInProgress || a.Phase > apiv1.HandoffPhase_HANDOFF_PHASE_PREPARED:
		s.setSlot(a, slotPastBarrier)
	case a.Phase == apiv1.HandoffPhase_HANDOFF_PHASE_PREPARED:
		s.setSlot(a, slotPrepared)
	default:
		s.setSlot(a, slotPreparing)
	}
}

// hasStalledAfterArrival is only for a wave with a policy, which that stall has halted. In a plain drain the slot limits the harm.
func (s *Scheduler) hasStalledAfterArrival(a *Attempt) bool {
	return a.wave.patch != nil && a.stored.HasArrived && s.environment.GetVM(a.VmId).GetStallReason() != ""
}

func (s *Scheduler) setSlot(a *Attempt, slot slotState) {
	w := a.wave
	if a.slot == slot {
		return
	}
	if a.slot == slotNone {
		s.addOccupiedSlots(a, 1)
	} else if slot == slotNone {
		s.addOccupiedSlots(a, -1)
	}
	w.slotCounts[a.slot]--
	w.slotCounts[slot]++
	a.slot = slot
	s.waveQueue.Push(w)
	if slot == slotPrepared {
		w.barrierDeadline = s.clock.Now().Add(barrierTimeout)
		s.clock.Schedule(w.barrierDeadline, func() { s.waveQueue.Push(w) })
	}
}

// cancelWaveAttempts cancels the open attempts of w for which isSelected is true. One that has paused its VM continues.
func (s *Scheduler) cancelWaveAttempts(w *Wave, isSelected func(*Attempt) bool) {
	for _, a := range w.attempts.Values() {
		if a.State == migrationInProgress && !a.stored.IsCancelRequested && isSelected(a) {
			s.environment.RequestCancellation(a)
			s.writes.Flush()
		}
	}
}

func (s *Scheduler) reconcileWave(w *Wave) {
	if !w.hasReservations && w.isRunning() && s.environment.IsWarm() {
		s.reserveEvacuations(w)
	}
	if w.patch != nil {
		s.reconcilePatch(w)
	} else if w.stored.State == waveAborted {
		s.abortDrain(w)
	}
	s.startReadyAttempts(w)
	if s.isBarrierComplete(w) {
		s.releaseBarrier(w)
	}
	if w.hosts.Len() == 0 && w.EndUnixNs == 0 && (w.stored.State == waveAborted || w.patch == nil && !s.waitForNetworkChecks(w)) {
		s.endWave(w)
	}
}

func newOrderedSet[T any](less func(a, b T) bool) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}
