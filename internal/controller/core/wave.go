package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/admission"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/record"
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

// wave empties a set of hosts. Its VMs are ready when nothing of their own
// stops them; startReadyAttempts applies the limits that they share.
type wave struct {
	*apiv1.Drain
	stored *record.Wave
	workqueue.Entry

	// hosts are those that remain to be emptied.
	hosts btree.Map[string, *host]
	// sources are those with ready VMs.
	sources *btree.BTreeG[*host]
	// hasReservations is false until reserveEvacuations has covered its draining hosts.
	hasReservations bool
	// attempts are the open ones, by sequence.
	attempts   btree.Map[uint64, *attempt]
	slotCounts [slotStateCount]int
	// retryingCount is the number of VMs in a backoff that the barrier waits for.
	retryingCount   int
	barrierDeadline time.Time
	// attemptOptions is Options with the barrier flag.
	attemptOptions *apiv1.HandoffOptions
	// patch is nil for a plain drain, whose hosts all drain at once and leave when they are safe.
	patch *patchState
}

func (w *wave) getOpenCount() int {
	return w.slotCounts[slotPreparing] + w.slotCounts[slotPrepared] + w.slotCounts[slotPastBarrier]
}

func (c *Core) addWave(stored *record.Wave) *wave {
	w := &wave{Drain: stored.Drain, stored: stored, attemptOptions: &apiv1.HandoffOptions{}}
	w.sources = newOrderedSet(w.isSourceEarlier)
	proto.Merge(w.attemptOptions, w.Options)
	w.attemptOptions.WaitForBarrier = w.Synchronized
	if stored.Policy != nil {
		w.patch = &patchState{WavePolicy: stored.Policy, queue: admission.NewQueue(c.fleet, getAdmissionLimits(stored.Policy)), stageCounts: map[uint32]int{}}
	}
	c.waves.Set(w.Id, w)
	c.waveQueue.Push(w)
	return w
}

// getWave returns nil for an id that is zero or unknown.
func (c *Core) getWave(id uint64) *wave {
	if id == 0 {
		return nil
	}
	w, _ := c.waves.Get(id)
	return w
}

// evictWaves deletes the oldest ended drain, or wave with a policy, once there are too many.
func (c *Core) evictWaves(hasPolicy bool) {
	var ended []*wave
	for _, w := range c.waves.Values() {
		if w.EndUnixNs != 0 && w.attempts.Len() == 0 && hasPolicy == (w.patch != nil) {
			ended = append(ended, w)
		}
	}
	if hasPolicy && len(ended) < maxEndedPatchCount || !hasPolicy && len(ended) < maxEndedDrainCount {
		return
	}
	oldest := slices.MinFunc(ended, func(a, b *wave) int { return cmp.Compare(a.EndUnixNs, b.EndUnixNs) })
	if hasPolicy {
		for _, member := range oldest.patch.members.Values() {
			member.host.ForgetWave(member.stored)
			c.writes.Delete(member.stored)
			c.endGroup()
		}
	}
	c.waves.Delete(oldest.Id)
	c.writes.Delete(oldest.stored)
}

// setWave moves a host out of its wave and into w, which may be nil.
func (c *Core) setWave(h *host, w *wave) {
	if previous := c.getWave(h.WaveId); previous != nil {
		previous.hosts.Delete(h.Name)
		c.save(previous.stored)
		c.waveQueue.Push(previous)
	}
	for _, v := range h.vms {
		c.updateWaveEntry(v, nil)
	}
	if h.Maintenance != nil {
		h.EditMaintenance().MoveFailures = nil
	}
	h.Edit().WaveId, h.startedCount = 0, 0
	if w != nil {
		h.Edit().WaveId, w.EndUnixNs, w.hasReservations = w.Id, 0, false
		w.hosts.Set(h.Name, h)
		c.save(w.stored)
	}
	c.queueHostAndVMs(h)
}

// isRunning reports whether the wave may start anything. Only a new generation aborts a plain drain.
func (w *wave) isRunning() bool {
	return w.stored.State == waveRunning || w.patch == nil && w.stored.State != waveAborted
}

// abortDrain leaves the remaining hosts of a plain drain cordoned, and releases none.
func (c *Core) abortDrain(w *wave) {
	c.cancelWaveAttempts(w, func(*attempt) bool { return true })
	for _, h := range w.hosts.Values() {
		c.setWave(h, nil)
		c.endGroup()
	}
}

// updateSlot frees the slot of an attempt that only a repair or an operator can
// end. One that resumes counts again, which delays new attempts.
func (c *Core) updateSlot(a *attempt) {
	if a.wave == nil {
		return
	}
	awaited := a.source
	if a.Result != nil && a.destination != nil {
		awaited = a.destination
	}
	switch {
	case a.isInDoubt() || c.hasTimedOut(a) || awaited.IsUnreachable():
		c.setSlot(a, slotNone)
	case a.BarrierUnixNs != 0 || a.State != migrationInProgress || a.Phase > apiv1.HandoffPhase_HANDOFF_PHASE_PREPARED:
		c.setSlot(a, slotPastBarrier)
	case a.Phase == apiv1.HandoffPhase_HANDOFF_PHASE_PREPARED:
		c.setSlot(a, slotPrepared)
	default:
		c.setSlot(a, slotPreparing)
	}
}

func (c *Core) setSlot(a *attempt, slot slotState) {
	w := a.wave
	if a.slot == slot {
		return
	}
	if a.slot == slotNone {
		c.addOccupiedSlots(a, 1)
	} else if slot == slotNone {
		c.addOccupiedSlots(a, -1)
	}
	w.slotCounts[a.slot]--
	w.slotCounts[slot]++
	a.slot = slot
	c.waveQueue.Push(w)
	if slot == slotPrepared {
		w.barrierDeadline = c.clock.Now().Add(barrierTimeout)
		c.clock.Schedule(w.barrierDeadline, func() { c.waveQueue.Push(w) })
	}
}

// cancelWaveAttempts cancels the open attempts of w for which isSelected is true. One that has paused its VM continues.
func (c *Core) cancelWaveAttempts(w *wave, isSelected func(*attempt) bool) {
	for _, a := range w.attempts.Values() {
		if a.State == migrationInProgress && !a.stored.IsCancelRequested && isSelected(a) {
			c.requestCancellation(a)
			c.endGroup()
		}
	}
}

func (c *Core) reconcileWave(w *wave) {
	if !w.hasReservations && w.isRunning() && c.isWarm {
		c.reserveEvacuations(w)
	}
	if w.patch != nil {
		c.reconcilePatch(w)
	} else if w.stored.State == waveAborted {
		c.abortDrain(w)
	}
	c.startReadyAttempts(w)
	if c.isBarrierComplete(w) {
		c.releaseBarrier(w)
	}
	if w.hosts.Len() == 0 && w.EndUnixNs == 0 {
		w.EndUnixNs = c.clock.Now().UnixNano()
		c.updateRollout()
		c.save(w.stored)
		c.config.Sink.Notify(Topic{waveID: w.Id})
	}
}

func (c *Core) queueOpenWaves() {
	for _, w := range c.waves.Values() {
		if w.EndUnixNs == 0 {
			c.waveQueue.Push(w)
		}
	}
}
