package core

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/machine"
)

const (
	// maxListedLossCount bounds the lost VMs and the suspect hosts in a wave's record, and maxNamedCount those in a sentence.
	maxListedLossCount = 100
	maxNamedCount      = 10
	// minArrivalPeriod is the least time after a move during which its wave answers for the VM.
	minArrivalPeriod = time.Minute
	// maxSilence is how long a patched host may be disconnected before it counts as crashed. It covers an agent restart.
	maxSilence = 30 * time.Second
	// crashReportTimeout is how long a guest that had crashed must be reported without a crash to count as working.
	crashReportTimeout = 10 * time.Second
)

// getPatchedMember returns the host's entry in the open wave that has returned it to service, or nil.
func (c *Core) getPatchedMember(h *host) *waveHost {
	if member := c.getReleasingMember(h); member != nil && member.Phase == hostDone && member.wave.EndUnixNs == 0 {
		return member
	}
	return nil
}

func (c *Core) listOpenPatchWaves() (waves []*wave) {
	c.waves.Scan(func(_ uint64, w *wave) bool {
		if w.patch != nil && w.EndUnixNs == 0 {
			waves = append(waves, w)
		}
		return true
	})
	return waves
}

// isPatchedBy reports whether the host is in service with the patch of w.
func (h *host) isPatchedBy(w *wave) bool { return h.Rollout == w.patch.Rollout }

// hasTouched reports whether the wave has drained or patched the host, or has moved a VM to it while it was queued.
func (w *wave) hasTouched(h *host) bool {
	member, isMember := w.patch.members.Get(h.Name)
	return h.isPatchedBy(w) || isMember && (member.DrainUnixNs != 0 || member.stored.HasReceivedVm)
}

// hasJustMoved reports whether w has moved the VM to its owner within the health period before harmTime.
func (c *Core) hasJustMoved(w *wave, v *vm, harmTime time.Time) bool {
	if a := v.attempt; a != nil && a.wave == w && a.stored.HasArrived {
		return true
	}
	return v.Arrival.GetWaveId() == w.Id && v.Arrival.AttemptId == v.Owner.AttemptId &&
		harmTime.Sub(time.Unix(0, v.Arrival.UnixNs)) < max(time.Duration(w.stored.Policy.GetHealthPeriodNs()), minArrivalPeriod)
}

// getEarliestLossTime returns the earliest time at which a VM whose loss is found now can have ended on h.
// It is zero if that may have been in an earlier term.
func (c *Core) getEarliestLossTime(v *vm, h *host) time.Time {
	if h.hasLostBoot(v.Owner.BootId) || h.GetConnectTime().Equal(c.clock.Now()) {
		return h.GetDisconnectTime()
	}
	return c.clock.Now()
}

// updateGuestCrash keeps HasGuestCrashed current. A new owner or a restarted agent reports a crash only after a delay.
func (c *Core) updateGuestCrash(v *vm) {
	hasCrashed := v.HasGuestCrashed
	switch {
	case v.shownState == apiv1.VmState_VM_STATE_CRASHED:
		hasCrashed, v.recoveryTime = true, time.Time{}
	case !hasCrashed:
	case !v.IsActive && v.attempt == nil:
		hasCrashed = false
	case v.attempt != nil || c.getOwnerReport(v).GetState() != copyRunning:
		v.recoveryTime = time.Time{}
	default:
		v.recoveryTime = cmp.Or(v.recoveryTime, c.clock.Now().Add(crashReportTimeout))
		c.scheduleReconcile(v, v.recoveryTime)
		hasCrashed = !c.clock.IsDeadlineReached(v.recoveryTime)
	}
	if hasCrashed != v.HasGuestCrashed && !v.isDeleted {
		v.edit().HasGuestCrashed = hasCrashed
		c.vmQueue.Push(v)
	}
}

// maxOutsideLossHostCount keeps the wave's record within one request to etcd.
const maxOutsideLossHostCount = 4096

// onVMLost is called in the group that records the loss. a is the attempt that ends with it, or nil.
func (c *Core) onVMLost(v *vm, a *attempt) {
	h := c.getOrAddHost(v.Owner.Host)
	if a != nil && a.destination != nil && a.Result.GetOutcome() == apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED {
		h = a.destination
	}
	if w := c.findResponsibleDrain(v, a, h); w != nil {
		c.countLoss(w, &apiv1.LostVm{Name: v.Spec.Name, Host: h.Name})
	}
	for _, w := range c.listOpenPatchWaves() {
		isTouched := w.hasTouched(h) || c.hasJustMoved(w, v, c.getEarliestLossTime(v, h)) || a != nil && a.wave == w
		member, isMember := w.patch.members.Get(h.Name)
		switch {
		case isMember:
			member.LostVmNames = addItem(member.LostVmNames, v.Spec.Name)
			c.save(member.stored)
		case !isTouched:
			continue
		case !h.isPatchedBy(w) && len(w.stored.OutsideLossHosts) < maxOutsideLossHostCount:
			w.stored.OutsideLossHosts = addItem(w.stored.OutsideLossHosts, h.Name)
		}
		c.countLoss(w, &apiv1.LostVm{Name: v.Spec.Name, Host: h.Name, IsUntouched: !isTouched})
		if isTouched {
			c.haltForHarm(w, h, h.isPatchedBy(w), fmt.Sprintf("VM %s was lost: %s", v.Spec.Name, v.Reason))
		}
	}
}

// findResponsibleDrain returns the open plain drain that must report the loss of v on h, or nil.
func (c *Core) findResponsibleDrain(v *vm, a *attempt, h *host) *wave {
	w := c.getWave(h.WaveId)
	if a != nil && a.wave != nil {
		w = a.wave
	} else if mover := c.getWave(v.Arrival.GetWaveId()); w == nil && mover != nil && c.hasJustMoved(mover, v, c.getEarliestLossTime(v, h)) {
		w = mover
	}
	if w == nil || w.patch != nil || w.EndUnixNs != 0 {
		return nil
	}
	return w
}

func (c *Core) countLoss(w *wave, lost *apiv1.LostVm) {
	stored := w.stored
	if lost.IsUntouched {
		stored.UntouchedLostVmCount++
		stored.LostVms = append(stored.LostVms, lost)
	} else {
		stored.LostVms = slices.Insert(stored.LostVms, min(int(stored.LostVmCount), len(stored.LostVms)), lost)
		stored.LostVmCount++
	}
	stored.LostVms = stored.LostVms[:min(len(stored.LostVms), maxListedLossCount)]
	c.save(stored)
}

// onVMStalled halts the waves whose move or patch may have caused the stall.
func (c *Core) onVMStalled(v *vm, reason string) {
	h := c.getOwner(v)
	for _, w := range c.listOpenPatchWaves() {
		if hasJustMoved := c.hasJustMoved(w, v, c.clock.Now()); hasJustMoved || h.isPatchedBy(w) {
			c.haltForHarm(w, h, hasJustMoved || !h.Maintenance.GetIsProven(), fmt.Sprintf("VM %s has stalled on %s: %s", v.Spec.Name, h.Name, truncateReason(reason)))
		}
	}
}

// haltForHarm halts a running or paused wave because a VM was harmed on h.
func (c *Core) haltForHarm(w *wave, h *host, isHostSuspect bool, reason string) {
	if w.stored.State == waveAborted {
		return
	}
	if w.stored.State != waveHalted {
		c.setWaveState(w, waveHalted, reason)
	}
	if isHostSuspect {
		c.setPatchSuspect(w, w.stored.IsPatchSuspect || h.isPatchedBy(w))
		c.cordonSuspect(w, h, reason)
	}
}

// setPatchSuspect makes the hosts that the wave has patched the last choice for any VM, or ends that.
func (c *Core) setPatchSuspect(w *wave, isSuspect bool) {
	if w.stored.IsPatchSuspect == isSuspect {
		return
	}
	w.stored.IsPatchSuspect = isSuspect
	c.save(w.stored)
	for _, member := range w.patch.phases[hostDone].Values() {
		c.updatePlacement(member.host)
	}
}

// cordonSuspect keeps VMs off a host until an operator uncordons it or a wave patches it again.
func (c *Core) cordonSuspect(w *wave, h *host, reason string) {
	if h.Maintenance.GetSuspectReason() == "" {
		h.EditMaintenance().SuspectReason = truncateReason(reason)
	}
	h.SetCordoned(true)
	if len(w.stored.SuspectHosts) < maxListedLossCount {
		w.stored.SuspectHosts = addItem(w.stored.SuspectHosts, h.Name)
		c.save(w.stored)
	}
	if member, _ := w.patch.phases[hostDone].Get(h.Name); member != nil {
		c.failWaveHost(member, reason)
	}
	h.EditMaintenance().IsProven = false
}

// failDestination fails a patched host to which no VM could move.
func (c *Core) failDestination(member *waveHost) {
	h := member.host
	c.cordonSuspect(member.wave, h, fmt.Sprintf("%d attempts to move a VM to the host have failed since its patch: %s", h.failureCount, h.lastFailureReason))
}

// checkPatchedHosts looks for hosts that have crashed after their patch. Their VMs are not
// lost until they reboot or are confirmed down, which may never happen without an operator.
func (c *Core) checkPatchedHosts(w *wave) {
	w.patch.silentHost = nil
	limit := max(min(maxSilence, time.Duration(w.patch.StallTimeoutNs)), 2*machine.UnreachableDelay)
	for _, h := range c.listDisconnectedPatchedHosts(w) {
		switch {
		case h.IsCordoned && len(h.vms) == 0:
		case c.isWarm && !c.storage.MayHaveDeferredHellos() && c.clock.Now().Sub(h.GetUnreachableTime())+machine.UnreachableDelay >= limit:
			reason := fmt.Sprintf("%s has been disconnected for %s since its patch", h.Name, limit)
			if len(h.vms) == 0 {
				c.cordonSuspect(w, h, reason)
			} else {
				c.haltForHarm(w, h, true, reason+", and may have lost "+describeNames("VM", listVMNames(h.vms), len(h.vms)))
			}
			c.endGroup()
		default:
			w.patch.silentHost = h
		}
	}
}

// listDisconnectedPatchedHosts covers the wave's hosts that are done, and those of other waves of its rollout that are no suspects yet.
func (c *Core) listDisconnectedPatchedHosts(w *wave) (hosts []*host) {
	for _, member := range w.patch.phases[hostDone].Values() {
		if h := member.host; !h.IsConnected() && !h.IsRemoved {
			hosts = append(hosts, h)
		}
	}
	if c.counts.connectedHosts == c.hostsByName.Len() {
		return hosts
	}
	c.hostsByName.Scan(func(_ string, h *host) bool {
		if !h.IsConnected() && h.isPatchedBy(w) && !h.IsConfirmedDown && h.Maintenance.GetSuspectReason() == "" {
			if _, isDone := w.patch.phases[hostDone].Get(h.Name); !isDone {
				hosts = append(hosts, h)
			}
		}
		return true
	})
	return hosts
}

func (p *patchState) describeSilentHost() string {
	return fmt.Sprintf("waiting for %s, which has disconnected since its patch", p.silentHost.Name)
}

func listVMNames(vms []*vm) []string {
	names := make([]string, len(vms))
	for index, v := range vms {
		names[index] = v.Spec.Name
	}
	return names
}

// describeNames lists the first of totalCount objects of one kind.
func describeNames(kind string, names []string, totalCount int) string {
	names = names[:min(len(names), totalCount, maxNamedCount)]
	if totalCount > 1 {
		kind += "s"
	}
	description := kind + " " + strings.Join(names, ", ")
	if totalCount > len(names) {
		description += fmt.Sprintf(" and %d more", totalCount-len(names))
	}
	return description
}

// listLostVMs returns the VMs that are lost now, and last ran on a host of the wave or one that it has touched.
func (c *Core) listLostVMs(waveID uint64) ([]*vm, error) {
	w, err := c.findPatchWave(waveID)
	if err != nil {
		return nil, err
	}
	if len(w.stored.OutsideLossHosts) >= maxOutsideLossHostCount {
		return nil, newStateError("wave %s has lost VMs on %d or more hosts outside it, and records no more; select the VMs with --host or --all", formatID(w.Id), maxOutsideLossHostCount)
	}
	return slices.DeleteFunc(c.vmsByName.Values(), func(v *vm) bool {
		if v.state != apiv1.VmState_VM_STATE_LOST || v.Owner == nil {
			return true
		}
		_, isMember := w.patch.members.Get(v.Owner.Host)
		h := c.hosts[v.Owner.Host]
		return !isMember && (h == nil || !h.isPatchedBy(w)) && !slices.Contains(w.stored.OutsideLossHosts, v.Owner.Host)
	}), nil
}
