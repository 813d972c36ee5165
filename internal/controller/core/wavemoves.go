package core

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/placement"
)

// waveEntry is a VM's position in the wave that it is ready for, or retrying for.
type waveEntry struct {
	wave *wave
	// source has the VM in its readyVMs. It is nil while the VM is retrying.
	source *host
}

// drainSource is a host's part in starting its wave's attempts. It changes only through updateSource.
type drainSource struct {
	// readyVMs has the largest VM first, since that one takes longest. readyWave is nil without any.
	readyVMs  []*vm
	readyWave *wave
	// outgoingSlotCount counts its attempts that occupy a slot, and startedCount all of its drain.
	outgoingSlotCount, startedCount int
	// admissionRank is its position in the order of its wave's admissions.
	admissionRank int
}

// isSourceEarlier shares a plain drain's slots evenly among its hosts, so that slow VMs on one delay no
// other. A wave finishes its hosts in order under its cap per source, since only an empty one can be patched.
func (w *wave) isSourceEarlier(a, b *host) bool {
	if w.patch == nil {
		return cmp.Or(cmp.Compare(a.outgoingSlotCount, b.outgoingSlotCount), cmp.Compare(a.startedCount, b.startedCount), cmp.Compare(a.Name, b.Name)) < 0
	}
	if w.isSourceFull(a) != w.isSourceFull(b) {
		return w.isSourceFull(b)
	}
	return cmp.Or(cmp.Compare(a.admissionRank, b.admissionRank), cmp.Compare(a.Name, b.Name)) < 0
}

func (w *wave) isSourceFull(h *host) bool {
	return w.patch != nil && h.outgoingSlotCount >= int(w.patch.MaxPerSource)
}

// updateSource runs change, and keeps the host's position in wave.sources current.
func (h *host) updateSource(change func()) {
	if h.readyWave != nil {
		h.readyWave.sources.Delete(h)
	}
	if change(); len(h.readyVMs) == 0 {
		h.readyWave = nil
	} else {
		h.readyWave.sources.Set(h)
	}
}

// getDrainingWave returns the wave that should move a running VM off its owner, or nil.
// A VM leaves a queued host only as a canary, for which it has a reservation.
func (c *Core) getDrainingWave(v *vm) *wave {
	owner := c.getOwner(v)
	if owner.WaveId == 0 || owner.isQueuedInWave() && v.placement.GetReservation() == nil || c.hasExhaustedAttempts(v) {
		return nil
	}
	return c.getWave(owner.WaveId)
}

func (h *host) isQueuedInWave() bool { return h.waveHost != nil && h.waveHost.Phase == hostQueued }

// updateWaveEntry offers the VM to w, or with a nil w withdraws it.
func (c *Core) updateWaveEntry(v *vm, w *wave) {
	entry, previous := waveEntry{wave: w}, v.waveEntry
	switch {
	case w == nil:
	case c.clock.IsDeadlineReached(v.retryTime):
		entry.source = c.getOwner(v)
	case v.FailedAttemptCount > maxBarrierRetryCount:
		entry.wave = nil
	}
	if v.waveEntry = entry; entry == previous {
		return
	}
	if source := previous.source; source != nil {
		source.updateSource(func() { source.readyVMs = removeItem(source.readyVMs, v) })
	} else if previous.wave != nil {
		previous.wave.retryingCount--
		c.waveQueue.Push(previous.wave)
	}
	if source := entry.source; source != nil {
		index, _ := slices.BinarySearchFunc(source.readyVMs, v, func(a, b *vm) int {
			return cmp.Or(cmp.Compare(b.Spec.MemoryBytes, a.Spec.MemoryBytes), cmp.Compare(a.Spec.Name, b.Spec.Name))
		})
		source.updateSource(func() { source.readyVMs, source.readyWave = slices.Insert(source.readyVMs, index, v), w })
		c.waveQueue.Push(w)
	} else if entry.wave != nil {
		w.retryingCount++
	}
}

// updateReservation frees the reservation of a VM that no drain is about to move, and
// keeps room for one whose attempt has just failed.
func (c *Core) updateReservation(v *vm) {
	if v.waveEntry.wave == nil {
		if !c.isAwaitingSource(v) {
			c.releaseReservation(v)
		}
	} else if v.waveEntry.source == nil && v.waveEntry.wave.isRunning() && v.placement.GetReservation() == nil {
		_, _ = c.reserveDestination(v, v.waveEntry.wave)
	}
}

// isAwaitingSource reports whether a running drain or wave would move the VM if its owner were connected.
func (c *Core) isAwaitingSource(v *vm) bool {
	if !v.IsActive || v.attempt != nil || v.Stop != nil || v.isDeleted {
		return false
	}
	owner, w := c.getOwner(v), c.getDrainingWave(v)
	return !owner.IsConnected() && !owner.isQueuedInWave() && w != nil && w.isRunning()
}

// reserveEvacuations gives the VMs of the wave's draining hosts their destinations all at once, so
// that small VMs leave room for large ones. A VM that gets none looks for one when its turn comes.
func (c *Core) reserveEvacuations(w *wave) {
	w.hasReservations = true
	var sourcesByPool btree.Map[string, []*placement.Host]
	for _, h := range w.hosts.Values() {
		if len(h.vms) > 0 && !h.isQueuedInWave() {
			sources, _ := sourcesByPool.Get(h.getPool())
			sourcesByPool.Set(h.getPool(), append(sources, &h.load))
			c.queueHostAndVMs(h)
		}
	}
	for _, sources := range sourcesByPool.Values() {
		if c.fleet.ReserveEvacuation(placement.Spread, sources...) != nil {
			for _, source := range sources {
				_ = c.fleet.ReserveEvacuation(placement.Spread, source)
			}
		}
	}
}

// reserveDestination returns the VM's reserved host. It reserves another if that one has become
// unfit, or in a plain drain if another has become better; a wave's admissions rely on its reservations.
func (c *Core) reserveDestination(v *vm, w *wave) (*host, error) {
	placed := v.getPlacement()
	restrictions, destination := c.getRestrictions(placed), placed.GetReservation()
	isFit := destination != nil && destination.IsConnected && destination.CheckCapacity(placed) == nil && !restrictions.ExcludesHost(destination)
	isCanary := c.getOwner(v).isQueuedInWave()
	if isFit && (isCanary || w.patch != nil && destination.Tier != placement.TierSuspect) {
		return c.hosts[destination.Name], nil
	}
	c.fleet.Release(placed)
	if isCanary {
		return nil, errCanaryDestinationLost
	}
	destination, err := c.fleet.Choose(placed, restrictions)
	if err != nil {
		return nil, err
	}
	c.fleet.Reserve(placed, destination)
	return c.hosts[destination.Name], nil
}

// selectSource returns the host whose VM gets the next slot, or nil. No host gets every slot while another waits.
func (w *wave) selectSource() *host {
	first, _ := w.sources.Min()
	if first == nil || w.isSourceFull(first) {
		return nil
	}
	if first.outgoingSlotCount == 0 || first.outgoingSlotCount+1 < int(w.Concurrency) {
		return first
	}
	if second, _ := w.sources.GetAt(1); second != nil {
		return second
	}
	if w.retryingCount > 0 && w.hosts.Len() > 1 && !w.Synchronized {
		return nil
	}
	return first
}

func (c *Core) startReadyAttempts(w *wave) {
	for w.isRunning() && w.getOpenCount() < int(w.Concurrency) {
		source := w.selectSource()
		if source == nil || c.waitForFleetSlot(w) || c.waitForSurveySlot(w, source.readyVMs[0]) {
			return
		}
		v := source.readyVMs[0]
		c.updateWaveEntry(v, nil)
		c.startWaveAttempt(v, source, w)
		c.endGroup()
	}
}

// startWaveAttempt starts the attempt, or makes the VM wait for what prevents it.
func (c *Core) startWaveAttempt(v *vm, source *host, w *wave) {
	if !c.isSchedulingEnabled {
		c.parkUnplacedVM(v, "the leader is waiting for the hosts to report")
		return
	}
	if err := c.checkVMOptions(v, w.attemptOptions); err != nil {
		v.edit().Reason, c.editMoveFailures(v).IsPermanent = err.Error(), true
		c.vmQueue.Push(v)
		return
	}
	if c.waitForMigrationGrant(v) || c.waitForGroupBudget(v, w) {
		return
	}
	destination, err := c.reserveDestination(v, w)
	if err != nil {
		c.parkUnplacedVM(v, err.Error())
		return
	}
	if c.waitForDestinationSlot(v, w, destination) {
		return
	}
	source.updateSource(func() { source.startedCount++ })
	c.startAttempt(v, destination, &apiv1.Migration{DrainId: w.Id, Options: w.attemptOptions})
	w.PeakOpenCount = max(w.PeakOpenCount, uint32(w.getOpenCount()))
}

// checkVMOptions returns why the VM's VMM cannot migrate it with options, or nil.
func (c *Core) checkVMOptions(v *vm, options *apiv1.HandoffOptions) error {
	if c.config.CheckHandoffOptions == nil {
		return nil
	}
	return c.config.CheckHandoffOptions(v.Spec, options)
}

// checkHostOptions refuses options with which a VM on one of hosts cannot migrate.
func (c *Core) checkHostOptions(hosts []*host, options *apiv1.HandoffOptions) error {
	for _, h := range hosts {
		for _, v := range h.vms {
			if err := c.checkVMOptions(v, options); err != nil {
				return newStateError("VM %q on %s: %v", v.Spec.Name, h.Name, err)
			}
		}
	}
	return nil
}
