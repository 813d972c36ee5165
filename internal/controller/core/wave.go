package core

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const (
	// A barrier's pause time leaves this long for its commands to reach the hosts.
	barrierBaseLead       = 50 * time.Millisecond
	barrierLeadPerAttempt = 500 * time.Microsecond
	// barrierTimeout releases the prepared attempts if no other has joined them for this long.
	barrierTimeout = 90 * time.Second
	// maxBarrierRetryCount is how many failures of one VM the barrier waits for.
	maxBarrierRetryCount = 3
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

// wave empties a set of hosts. Its VMs enter ready when nothing of their own
// stops them; startReadyAttempts applies the limits that they share.
type wave struct {
	*apiv1.Drain
	stored *record.Wave
	queueEntry

	// hosts are those that remain to be emptied.
	hosts btree.Map[string, *host]
	ready *btree.BTreeG[*vm]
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

// waveEntry is a VM's position in the wave that it is ready for, or retrying for.
type waveEntry struct {
	wave       *wave
	isRetrying bool
	// rank interleaves the hosts of a plain drain, so that the open attempts spread over
	// the sources. With a cap per source, it finishes the hosts in their order instead.
	rank int
}

func isReadyEarlier(a, b *vm) bool {
	return cmp.Or(cmp.Compare(a.waveEntry.rank, b.waveEntry.rank), cmp.Compare(a.Spec.Name, b.Spec.Name)) < 0
}

func (w *wave) getOpenCount() int {
	return w.slotCounts[slotPreparing] + w.slotCounts[slotPrepared] + w.slotCounts[slotPastBarrier]
}

func (c *Core) addWave(stored *record.Wave) *wave {
	w := &wave{Drain: stored.Drain, stored: stored, ready: newOrderedSet(isReadyEarlier), attemptOptions: &apiv1.HandoffOptions{}}
	proto.Merge(w.attemptOptions, w.Options)
	w.attemptOptions.WaitForBarrier = w.Synchronized
	if stored.Policy != nil {
		w.patch = &patchState{WavePolicy: stored.Policy, domainCounts: map[string]int{}}
	}
	c.waves.Set(w.Id, w)
	c.waveQueue.push(w)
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
			c.deleteRecord(member.stored)
			c.endGroup()
		}
	}
	c.waves.Delete(oldest.Id)
	c.deleteRecord(oldest.stored)
}

// setWave moves a host out of its wave and into w, which may be nil.
func (c *Core) setWave(h *host, w *wave) {
	if previous := c.getWave(h.WaveId); previous != nil {
		previous.hosts.Delete(h.Name)
		c.save(previous.stored)
		c.waveQueue.push(previous)
	}
	h.WaveId, h.queuedCount = 0, 0
	if w != nil {
		h.WaveId, w.EndUnixNs = w.Id, 0
		w.hosts.Set(h.Name, h)
		c.save(w.stored)
	}
	c.save(h.Host)
	c.queueHostAndVMs(h)
}

// isRunning reports whether the wave may start anything. A plain drain always may.
func (w *wave) isRunning() bool { return w.patch == nil || w.stored.State == waveRunning }

// getDrainingWave returns the wave that should move a running VM off its owner, or nil.
func (c *Core) getDrainingWave(v *vm) *wave {
	owner := c.getOwner(v)
	if member := owner.waveHost; member != nil && (member.Phase == hostQueued || member.hasExhaustedAttempts(v)) {
		return nil
	}
	return c.getWave(owner.WaveId)
}

// updateWaveEntry offers the VM to w, or with a nil w withdraws it.
func (c *Core) updateWaveEntry(v *vm, w *wave) {
	isRetrying := w != nil && !c.isDeadlineReached(v.retryTime)
	if isRetrying && v.FailedAttemptCount > maxBarrierRetryCount {
		w, isRetrying = nil, false
	}
	previous := v.waveEntry
	if previous.wave == w && previous.isRetrying == isRetrying {
		return
	}
	if previous.wave != nil {
		if previous.isRetrying {
			previous.wave.retryingCount--
		} else {
			previous.wave.ready.Delete(v)
		}
		c.waveQueue.push(previous.wave)
	}
	v.waveEntry = waveEntry{wave: w, isRetrying: isRetrying}
	switch {
	case isRetrying:
		w.retryingCount++
	case w != nil:
		owner := c.getOwner(v)
		owner.queuedCount++
		v.waveEntry.rank = owner.queuedCount
		if owner.waveHost != nil {
			v.waveEntry.rank = owner.waveHost.rank
		}
		w.ready.Set(v)
		c.waveQueue.push(w)
	}
}

// updateSlot frees the slot of an attempt that only a repair or an operator can
// end. One that resumes counts again, which delays new attempts.
func (c *Core) updateSlot(v *vm, a *attempt) {
	if a.wave == nil {
		return
	}
	awaited := a.source
	if a.Result != nil && a.destination != nil {
		awaited = a.destination
	}
	switch {
	case a.isInDoubt() || c.hasTimedOut(a) || c.isUnreachable(awaited):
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
	c.waveQueue.push(w)
	if slot == slotPrepared {
		w.barrierDeadline = c.now.Add(barrierTimeout)
		c.schedule(w.barrierDeadline, func() { c.waveQueue.push(w) })
	}
}

func (c *Core) reconcileWave(w *wave) {
	if w.patch != nil {
		c.reconcilePatch(w)
	}
	c.startReadyAttempts(w)
	if c.isBarrierComplete(w) {
		c.releaseBarrier(w)
	}
	if w.hosts.Len() == 0 && w.EndUnixNs == 0 {
		w.EndUnixNs = c.now.UnixNano()
		c.updateRollout()
		c.save(w.stored)
		c.config.Sink.Notify(Topic{waveID: w.Id})
	}
}

func (c *Core) startReadyAttempts(w *wave) {
	for w.isRunning() && w.getOpenCount() < int(w.Concurrency) && w.ready.Len() > 0 && !c.waitForFleetSlot(w) {
		v, _ := w.ready.PopMin()
		v.waveEntry = waveEntry{}
		if !c.isSchedulingEnabled {
			c.parkUnplacedVM(v, "the leader is waiting for the hosts to report")
			continue
		}
		if c.waitForSourceSlot(v, w) || c.waitForGroupBudget(v, w) {
			continue
		}
		destination, err := c.chooseHost(v, "", v.FailedDestinations, int(w.stored.Policy.GetMaxPerDestination()))
		if err != nil {
			c.parkUnplacedVM(v, err.Error())
			v.isLimited = errors.Is(err, errDestinationsBusy)
			continue
		}
		c.startAttempt(v, destination, &apiv1.Migration{DrainId: w.Id, Options: w.attemptOptions})
		w.PeakOpenCount = max(w.PeakOpenCount, uint32(w.getOpenCount()))
		c.endGroup()
	}
}

// isBarrierComplete reports whether no further attempt is about to join the prepared ones.
func (c *Core) isBarrierComplete(w *wave) bool {
	preparedCount := w.slotCounts[slotPrepared]
	if preparedCount == 0 {
		return false
	}
	isWaitingForRetry := w.retryingCount > 0 && preparedCount < int(w.Concurrency)
	return preparedCount == w.getOpenCount() && !isWaitingForRetry || !w.barrierDeadline.After(c.now)
}

// releaseBarrier gives all prepared attempts one pause time, in one command per source.
func (c *Core) releaseBarrier(w *wave) {
	pauseUnixNs := c.now.Add(barrierBaseLead + barrierLeadPerAttempt*time.Duration(w.slotCounts[slotPrepared])).UnixNano()
	var sources []*host
	attemptIDs := map[*host][]uint64{}
	for _, a := range w.attempts.Values() {
		if a.slot != slotPrepared {
			continue
		}
		a.BarrierUnixNs = pauseUnixNs
		c.setSlot(a, slotPastBarrier)
		c.requireBarrierCall(c.vms[a.VmId], a).session = a.source.session
		if attemptIDs[a.source] == nil {
			sources = append(sources, a.source)
		}
		attemptIDs[a.source] = append(attemptIDs[a.source], a.Id)
	}
	for _, source := range sources {
		c.sendToHost(source, c.newBarrierCommand(attemptIDs[source], pauseUnixNs))
	}
}

func (c *Core) requireBarrierCall(v *vm, a *attempt) *call {
	return c.requireCall(v, callKey{host: a.source, kind: callReleaseBarrier, number: a.Id})
}

// newBarrierCommand states the pause time also as a delay, since a host's clock may differ from the leader's.
func (c *Core) newBarrierCommand(attemptIDs []uint64, pauseUnixNs int64) *nodepb.HostCommand {
	return &nodepb.HostCommand{Body: &nodepb.HostCommand_ReleaseBarrier{
		ReleaseBarrier: &nodepb.ReleaseBarrier{AttemptIds: attemptIDs, PauseUnixNs: pauseUnixNs, DelayNs: max(0, pauseUnixNs-c.now.UnixNano())},
	}}
}
