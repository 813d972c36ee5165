package wave

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/placement"
	"drainless/internal/platform/sliceset"
)

// waveEntry is a VM's position in the wave that it is ready for, or retrying for.
type waveEntry struct {
	wave *Wave
	// source has the VM in its readyVMs. It is nil while the VM is retrying.
	source *Host
}

// drainSource is a host's part in starting its wave's attempts. It changes only through updateSource.
type drainSource struct {
	// readyVMs has the largest VM first, since that one takes longest. readyWave is nil without any.
	readyVMs  []*VM
	readyWave *Wave
	// outgoingSlotCount counts its attempts that occupy a slot, and startedCount all of its drain.
	outgoingSlotCount, startedCount int
	// admissionRank is its position in the order of its wave's admissions.
	admissionRank int
}

// isSourceEarlier shares a plain drain's slots evenly among its hosts, so that slow VMs on one delay no
// other. A wave finishes its hosts in order under its cap per source, since only an empty one can be patched.
func (w *Wave) isSourceEarlier(a, b *Host) bool {
	if w.patch == nil {
		return cmp.Or(cmp.Compare(a.outgoingSlotCount, b.outgoingSlotCount), cmp.Compare(a.startedCount, b.startedCount), cmp.Compare(a.Name, b.Name)) < 0
	}
	if w.isSourceFull(a) != w.isSourceFull(b) {
		return w.isSourceFull(b)
	}
	return cmp.Or(cmp.Compare(a.admissionRank, b.admissionRank), cmp.Compare(a.Name, b.Name)) < 0
}

func (w *Wave) isSourceFull(h *Host) bool {
	return w.patch != nil && h.outgoingSlotCount >= int(w.patch.MaxPerSource)
}

// updateSource runs change, and keeps the host's position in wave.sources current.
func (h *Host) updateSource(change func()) {
	if h.readyWave != nil {
		h.readyWave.sources.Delete(h)
	}
	if change(); len(h.readyVMs) == 0 {
		h.readyWave = nil
	} else {
		h.readyWave.sources.Set(h)
	}
}

// GetDrainingWave returns the wave that should move a running VM off its owner, or nil.
// A VM leaves a queued host only as a canary, for which it has a reservation.
func (s *Scheduler) GetDrainingWave(v *VM) *Wave {
	owner := v.GetOwnerHost()
	if owner.WaveId == 0 || owner.isQueuedInWave() && v.placement.GetReservation() == nil || s.hasExhaustedAttempts(v) {
		return nil
	}
	return s.getWave(owner.WaveId)
}

func (h *Host) isQueuedInWave() bool { return h.member != nil && h.member.Phase == hostQueued }

// updateWaveEntry offers the VM to w, or with a nil w withdraws it.
func (s *Scheduler) updateWaveEntry(v *VM, w *Wave) {
	entry, previous := waveEntry{wave: w}, v.waveEntry
	switch {
	case w == nil:
	case s.clock.IsDeadlineReached(v.GetRetryTime()):
		entry.source = v.GetOwnerHost()
	case v.FailedAttemptCount > maxBarrierRetryCount:
		entry.wave = nil
	}
	if v.waveEntry = entry; entry == previous {
		return
	}
	if source := previous.source; source != nil {
		source.updateSource(func() { source.readyVMs = sliceset.Remove(source.readyVMs, v) })
	} else if previous.wave != nil {
		previous.wave.retryingCount--
		s.waveQueue.Push(previous.wave)
	}
	if source := entry.source; source != nil {
		index, _ := slices.BinarySearchFunc(source.readyVMs, v, func(a, b *VM) int {
			return cmp.Or(cmp.Compare(b.Spec.MemoryBytes, a.Spec.MemoryBytes), cmp.Compare(a.Spec.Name, b.Spec.Name))
		})
		source.updateSource(func() { source.readyVMs, source.readyWave = slices.Insert(source.readyVMs, index, v), w })
		s.waveQueue.Push(w)
	} else if entry.wave != nil {
		w.retryingCount++
	}
}

// updateReservation frees the reservation of a VM that no drain is about to move, and
// keeps room for one whose attempt has just failed.
func (s *Scheduler) updateReservation(v *VM) {
	switch w := v.waveEntry.wave; {
	case v.isRebooting:
		s.reserveRestart(v)
	case w == nil:
		if !s.isAwaitingSource(v) {
			s.releaseReservation(v)
		}
	case v.waveEntry.source == nil && w.isRunning() && v.placement.GetReservation() == nil:
		_, _ = s.reserveDestination(v, w)
	}
}

// isAwaitingSource reports whether a running drain or wave would move the VM if its owner were connected.
func (s *Scheduler) isAwaitingSource(v *VM) bool {
	if !v.IsActive || v.GetAttempt() != nil || v.Stop != nil || v.IsDeleted() {
		return false
	}
	owner, w := v.GetOwnerHost(), s.GetDrainingWave(v)
	return !owner.IsConnected() && !owner.isQueuedInWave() && w != nil && w.isRunning()
}

// reserveEvacuations gives the VMs of the wave's draining hosts their destinations all at once, so
// that small VMs leave room for large ones. A VM that gets none looks for one when its turn comes.
func (s *Scheduler) reserveEvacuations(w *Wave) {
	w.hasReservations = true
	var sourcesByPool btree.Map[string, []*placement.Host]
	for _, h := range w.hosts.Values() {
		if len(h.vms) > 0 && !h.isQueuedInWave() {
			sources, _ := sourcesByPool.Get(h.getPool())
			sourcesByPool.Set(h.getPool(), append(sources, &h.load))
			s.QueueHostAndVMs(h)
		}
	}
	for _, sources := range sourcesByPool.Values() {
		if s.fleet.ReserveEvacuation(placement.Spread, sources...) != nil {
			for _, source := range sources {
				_ = s.fleet.ReserveEvacuation(placement.Spread, source)
			}
		}
	}
}

// reserveDestination returns the VM's reserved host. It reserves another if that one has become
// unfit, or in a plain drain if another has become better; a wave's admissions rely on its reservations.
func (s *Scheduler) reserveDestination(v *VM, w *Wave) (*Host, error) {
	placed := v.getPlacement()
	restrictions, destination := s.getRestrictions(placed), placed.GetReservation()
	isFit := destination != nil && destination.IsConnected && destination.CheckCapacity(placed) == nil && !restrictions.ExcludesHost(destination)
	isCanary := v.GetOwnerHost().isQueuedInWave()
	if isFit && (isCanary || w.patch != nil && destination.Tier != placement.TierSuspect) {
		return s.environment.GetHost(destination.Name), nil
	}
	s.fleet.Release(placed)
	if isCanary {
		return nil, errCanaryDestinationLost
	}
	destination, err := s.fleet.Choose(placed, restrictions)
	if err != nil {
		return nil, err
	}
	s.fleet.Reserve(placed, destination)
	return s.environment.GetHost(destination.Name), nil
}

// selectSource returns the host whose VM gets the next slot, or nil. No host gets every slot while another waits.
func (w *Wave) selectSource() *Host {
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

func (s *Scheduler) startReadyAttempts(w *Wave) {
	for w.isRunning() && w.getOpenCount() < int(w.Concurrency) {
		source := w.selectSource()
		if source == nil || s.waitForFleetSlot(w) || s.waitForSurveySlot(w, source.readyVMs[0]) || s.waitForStartRate(w) {
			return
		}
		v := source.readyVMs[0]
		s.updateWaveEntry(v, nil)
		s.startWaveAttempt(v, source, w)
		s.writes.Flush()
	}
}

// startWaveAttempt starts the attempt, or makes the VM wait for what prevents it.
func (s *Scheduler) startWaveAttempt(v *VM, source *Host, w *Wave) {
	if !s.environment.IsSchedulingEnabled() {
		s.ParkUnplacedVM(v, "the leader is waiting for the hosts to report")
		return
	}
	if err := s.CheckVMOptions(v, w.attemptOptions); err != nil {
		v.SetFailureReason(err.Error())
		s.editMoveFailures(v).IsPermanent = true
		v.Queue()
		return
	}
	if v.notice != nil && v.notice.wave != w {
		v.withdrawNotice()
		v.Queue()
		return
	}
	if v.WaitForGrant() || s.waitForGroupBudget(v, w) {
		return
	}
	destination, err := s.reserveDestination(v, w)
	if err != nil {
		s.ParkUnplacedVM(v, err.Error())
		return
	}
	if s.waitForNotice(v, w) || s.waitForDestinationSlot(v, w, destination) {
		return
	}
	source.updateSource(func() { source.startedCount++ })
	v.StartAttempt(destination, &apiv1.Migration{DrainId: w.Id, Options: w.attemptOptions})
}

// CheckVMOptions returns why the VM's VMM cannot migrate it with options, or nil.
func (s *Scheduler) CheckVMOptions(v *VM, options *apiv1.HandoffOptions) error {
	if s.config.CheckHandoffOptions == nil {
		return nil
	}
	return s.config.CheckHandoffOptions(v.Spec, options)
}

// checkHostOptions refuses options with which a VM on one of hosts cannot migrate.
func (s *Scheduler) checkHostOptions(hosts []*Host, options *apiv1.HandoffOptions) error {
	for _, h := range hosts {
		for _, v := range h.vms {
			if err := s.CheckVMOptions(v, options); err != nil {
				return apicall.NewStateError("VM %q on %s: %v", v.Spec.Name, h.Name, err)
			}
		}
	}
	return nil
}
