package core

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

const (
	// orphanCleanupDelay is how long the hosts get to remove a leftover copy themselves.
	orphanCleanupDelay = 3 * time.Second
	// maxReportedGrantNumber keeps a corrupt report from exhausting a disk's grant numbers.
	maxReportedGrantNumber = math.MaxInt32
)

const (
	copyRunning  = nodepb.CopyState_COPY_STATE_RUNNING
	copyReleased = nodepb.CopyState_COPY_STATE_RELEASED
)

type vm struct {
	*record.Vm
	queueEntry
	disks []*disk
	// attempt is the open attempt. A VM has at most one, and no cold start proceeds during it.
	attempt *attempt

	// reporters have an entry for it in host.reports, and boundHosts in host.vms.
	reporters, boundHosts []*host
	calls                 []*call
	state                 apiv1.VmState
	isDeleted             bool
	// isUnknown marks a placeholder in Core.unknownVMs.
	isUnknown bool
	// wakeTime is the deadline of the one timer that queues it, and retryTime the end of its backoff.
	wakeTime, retryTime time.Time
	wakeTimerNumber     uint64
	// waitReason says why a start or a move cannot begin now.
	waitReason string
	vmSchedule
}

func hasCopy(report *nodepb.CopyReport) bool {
	return report.GetState() != nodepb.CopyState_COPY_STATE_UNSPECIFIED
}

// hasRightToRun reports whether the copy runs, or is released and may run again.
func hasRightToRun(report *nodepb.CopyReport) bool {
	return report.GetState() == copyRunning || report.GetState() == copyReleased
}

// attachDisks completes addVM. It returns the first disk that has no record, or nil.
func (c *Core) attachDisks(v *vm) *apiv1.DiskSpec {
	for index, spec := range v.Spec.Disks {
		if v.disks[index] = c.disks[spec.Id]; v.disks[index] == nil {
			return spec
		}
		v.disks[index].vm = v
	}
	return nil
}

func (c *Core) addVM(value *record.Vm) *vm {
	v := &vm{Vm: value, disks: make([]*disk, len(value.Spec.Disks))}
	c.vms[v.Spec.Id] = v
	c.vmsByName.Load(v.Spec.Name, v)
	c.counts.vmsByState[v.state]++
	c.joinGroup(v)
	c.updateIndexes(v)
	if v.Start != nil || v.Stop != nil || v.Move != nil || v.IsActive && c.getOwner(v).hasLostBoot(v.Owner.BootId) {
		c.vmQueue.push(v)
	}
	return v
}

// getOwner returns the host of the active copy, or nil.
func (c *Core) getOwner(v *vm) *host {
	if !v.IsActive {
		return nil
	}
	return c.getOrAddHost(v.Owner.Host)
}

// getOwnerReport returns nil if the VM is not active or its owner is disconnected.
func (c *Core) getOwnerReport(v *vm) *nodepb.CopyReport {
	if owner := c.getOwner(v); owner != nil {
		return owner.reports[v.Spec.Id]
	}
	return nil
}

// waitUntil reports whether deadline has passed, and otherwise queues the VM then.
func (c *Core) waitUntil(v *vm, deadline time.Time) bool {
	if !deadline.After(c.now) {
		return true
	}
	if !v.wakeTime.After(c.now) || deadline.Before(v.wakeTime) {
		// The earlier reconciliation sets the later deadline again if the VM still needs it.
		c.timers.Delete(timer{deadline: v.wakeTime, number: v.wakeTimerNumber})
		c.schedule(deadline, func() { c.vmQueue.push(v) })
		v.wakeTime, v.wakeTimerNumber = deadline, c.lastTimerNumber
	}
	return false
}

// noteGrantNumber makes the next grant exceed one that a host or a replica knows.
func (v *vm) noteGrantNumber(grantNumber uint32) {
	v.LastGrantNumber = max(v.LastGrantNumber, min(grantNumber, maxReportedGrantNumber))
}

// noteCopyReport keeps what only this report says, since a report without a copy is not retained.
func (c *Core) noteCopyReport(v *vm, h *host, report *nodepb.CopyReport) {
	v.noteGrantNumber(report.GrantNumber)
	c.vmQueue.push(v)
	if !report.HasEndedHere || hasCopy(report) {
		return
	}
	if a := v.attempt; a != nil && a.destination == h && a.Id == report.AttemptId && a.GrantNumber == report.GrantNumber && !a.stored.HasArrived {
		testhook.MarkBranch("controller.ended_before_first_report")
		c.setOwner(v, h, report)
	}
	if c.getOwner(v) == h && v.Owner.GrantNumber == report.GrantNumber {
		for index, state := range report.StoreStates[:min(len(report.StoreStates), len(v.disks))] {
			if err := c.saveStoreState(v.disks[index], state); err != nil {
				c.config.Logger.Warn("ignoring a host's store state", "host", h.Name, "error", err)
			}
		}
		c.endOwner(v, fmt.Sprintf("the VM ended on %s: %s", h.Name, truncateReason(report.Reason)))
	}
}

func (c *Core) reconcileVM(v *vm) {
	if v.isDeleted {
		return
	}
	if v.isUnknown {
		c.reconcileUnknownVM(v)
		return
	}
	v.waitReason, v.isLimited = "", false
	c.updateOwner(v)
	c.reconcileCopies(v)
	isOwnerUndecided := !v.IsActive && c.isAwaitingDescription(v)
	if v.attempt != nil && !isOwnerUndecided {
		c.advanceAttempt(v)
	}
	report := c.getOwnerReport(v)
	if v.Start != nil && report.GetState() == copyRunning {
		v.Start = nil
		c.save(v.Vm)
	}
	if v.Move != nil && v.attempt == nil && (!v.IsActive || v.Stop != nil) {
		v.Move = nil
		c.save(v.Vm)
	}
	var readyWave *wave
	switch {
	case isOwnerUndecided:
	case v.Stop != nil:
		c.advanceStop(v)
	case v.attempt != nil:
	case v.Start != nil && !v.IsActive:
		c.advanceStart(v)
	case report.GetState() == copyRunning && report.OutgoingAttemptId == 0:
		if v.Move != nil {
			c.advanceMove(v)
		} else {
			readyWave = c.getDrainingWave(v)
		}
	}
	c.updateWaveEntry(v, readyWave)
	c.dropUnrequiredCalls(v)
	c.updateIndexes(v)
	c.onVMReconciled(v)
	c.config.Sink.Notify(Topic{vmID: v.Spec.Id})
}

// updateOwner follows the hosts' word on where the VM runs, for grants that a controller issued to them.
func (c *Core) updateOwner(v *vm) {
	if owner := c.getOwner(v); owner != nil {
		report := owner.reports[v.Spec.Id]
		switch {
		case owner.IsConfirmedDown:
			c.endOwner(v, owner.Name+" was confirmed down")
			v.HasUnconfirmedCopy = true
		case owner.BootId != v.Owner.BootId:
			c.endOwner(v, owner.Name+" has rebooted")
		case owner.isConnected() && !hasRightToRun(report):
			c.endOwner(v, owner.Name+" no longer has the VM")
		}
	}
	for _, h := range v.reporters {
		report := h.reports[v.Spec.Id]
		isLatest := hasRightToRun(report) && !isSuperseded(v, h, report) && (!v.IsActive || report.GrantNumber > v.Owner.GrantNumber)
		if isLatest && (isGrantRecorded(v, h, report) || c.requireSignedGrants(v, h, report)) {
			c.setOwner(v, h, report)
		}
	}
}

// isSuperseded reports whether a later copy has run or, because an operator
// confirmed h down, was told to start, or a stop has completed without this copy.
func isSuperseded(v *vm, h *host, report *nodepb.CopyReport) bool {
	// A target that was given up may have started all the same.
	startGrantNumber := cmp.Or(v.Start.GetTarget().GetGrantNumber(), v.LastGrantNumber)
	return report.GrantNumber < v.Owner.GetGrantNumber() || report.GrantNumber <= v.getStoppedGrantNumberOn(h) ||
		slices.Contains(v.Start.GetPresumedDownHosts(), h.Name) && report.GrantNumber < startGrantNumber
}

func (c *Core) setOwner(v *vm, h *host, report *nodepb.CopyReport) {
	v.Owner = &record.Holder{Host: h.Name, BootId: h.BootId, GrantNumber: report.GrantNumber, AttemptId: report.AttemptId}
	v.IsActive, v.IsLost, v.Reason = true, false, ""
	v.FailedAttemptCount, v.FailedDestinations, v.retryTime = 0, nil, time.Time{}
	switch a := v.attempt; {
	case a != nil && a.Id == report.AttemptId:
		a.stored.HasArrived = true
	case v.Start.GetTarget().GetAttemptId() == report.AttemptId:
		v.Start = nil
		c.save(v.Vm)
	default:
		testhook.MarkBranch("controller.corrected_owner")
		c.config.Logger.Warn("a host runs a VM that the record placed elsewhere; correcting the record",
			"vm", v.Spec.Name, "host", h.Name, "grant", report.GrantNumber)
		v.Move = nil
		c.save(v.Vm)
	}
}

// endOwner records that the owner's copy is gone. An open attempt writes the VM when it closes.
func (c *Core) endOwner(v *vm, reason string) {
	v.IsActive, v.IsLost, v.Reason = false, true, reason
	if v.attempt != nil {
		return
	}
	c.save(v.Vm)
	if v.Stop == nil {
		c.config.Logger.Warn("a VM is lost", "vm", v.Spec.Name, "reason", reason)
		c.onVMLost(v, nil)
	}
}

// reconcileCopies updates the segments of the expected copies and removes the others.
func (c *Core) reconcileCopies(v *vm) {
	for _, h := range v.reporters {
		report := h.reports[v.Spec.Id]
		a := v.attempt
		isInAttempt := a != nil && (h == a.source && report.GrantNumber < a.GrantNumber || report.AttemptId == a.Id)
		isOwner := h == c.getOwner(v)
		switch {
		case !hasCopy(report):
		case isOwner || isInAttempt:
			c.requireSegmentUpdates(v, h)
			if isOwner && a == nil && report.OutgoingAttemptId != 0 {
				c.handleUnexpectedAttempt(v, h, report)
			}
		case report.GetState() == copyRunning:
			if isSuperseded(v, h, report) {
				testhook.MarkBranch("controller.stop_superseded")
				c.requireStop(v, h, report.GrantNumber, true)
			}
		case report.GetState() == copyReleased:
			if isSuperseded(v, h, report) {
				c.requireRevocation(v, h, report.GrantNumber+1, true, orphanCleanupDelay)
			}
		case v.IsActive || report.AttemptId != v.Start.GetTarget().GetAttemptId():
			c.requireRevocation(v, h, report.GrantNumber+1, false, orphanCleanupDelay)
		}
	}
}

// advanceStop ends the VM's copy once no attempt or cold start can create another.
func (c *Core) advanceStop(v *vm) {
	if report := c.getOwnerReport(v); report.GetState() == copyRunning && (v.attempt == nil || v.attempt.stored.HasArrived) {
		c.requireStop(v, c.getOwner(v), v.Owner.GrantNumber, v.Stop.Force)
	}
	if v.IsActive || v.attempt != nil {
		return
	}
	if target := v.Start.GetTarget(); target != nil {
		h := c.getOrAddHost(target.Host)
		if !h.hasLostBoot(target.BootId) && !c.requireRevocation(v, h, target.GrantNumber+1, false, 0) {
			return
		}
		v.HasUnconfirmedCopy = v.HasUnconfirmedCopy || h.IsConfirmedDown
	}
	request := v.Stop
	v.Start, v.Stop, v.IsLost, v.Reason = nil, nil, false, ""
	v.StoppedGrantNumber = v.LastGrantNumber
	c.save(v.Vm)
	if request.DeleteVm {
		c.removeVM(v, request.DeleteDisks)
	}
}

func (c *Core) removeVM(v *vm, deleteDisks bool) {
	for _, d := range v.disks {
		d.vm, d.LastGrantNumber = nil, v.LastGrantNumber
		if deleteDisks {
			c.removeDisk(d)
		} else {
			c.save(d.Disk)
		}
	}
	if v.HasUnconfirmedCopy || len(v.reporters) > 0 {
		c.addTombstone(v.Spec.Id)
	}
	v.isDeleted = true
	c.leaveGroup(v)
	delete(c.vms, v.Spec.Id)
	c.vmsByName.Delete(v.Spec.Name)
	c.deleteRecord(v.Vm)
	for _, h := range v.reporters {
		c.applyCopyReport(h, h.reports[v.Spec.Id])
	}
}

// updateIndexes brings the VM's state and its hosts' accounting up to date.
func (c *Core) updateIndexes(v *vm) {
	c.counts.vmsByState[v.state]--
	v.state = c.computeVMState(v)
	c.counts.vmsByState[v.state]++

	expected := make([]*host, 0, 4)
	if v.IsActive {
		expected = append(expected, c.getOwner(v))
	}
	if target := v.Start.GetTarget(); target != nil {
		expected = addItem(expected, c.getOrAddHost(target.Host))
	}
	if a := v.attempt; a != nil {
		expected = addItem(addItem(expected, a.source), cmp.Or(a.destination, a.source))
	}
	for _, h := range v.boundHosts {
		if !slices.Contains(expected, h) {
			c.unbindVM(v, h)
		}
	}
	for _, h := range expected {
		if !slices.Contains(v.boundHosts, h) {
			c.bindVM(v, h)
		}
	}
	v.boundHosts = append(v.boundHosts[:0], expected...)
}

func (c *Core) computeVMState(v *vm) apiv1.VmState {
	a := v.attempt
	switch {
	case v.isDeleted:
		return apiv1.VmState_VM_STATE_UNSPECIFIED
	case v.Stop != nil:
		return apiv1.VmState_VM_STATE_STOPPING
	case v.Start != nil:
		return apiv1.VmState_VM_STATE_STARTING
	case a != nil && a.isInDoubt():
		return apiv1.VmState_VM_STATE_PAUSED
	case v.IsActive || a != nil && a.State == migrationFinishing && !a.stored.HasArrived:
		return apiv1.VmState_VM_STATE_RUNNING
	case v.IsLost:
		return apiv1.VmState_VM_STATE_LOST
	}
	return apiv1.VmState_VM_STATE_STOPPED
}

// issueGrant reserves the next grant number of the VM's disks for h.
func (c *Core) issueGrant(v *vm, h *host) *record.Holder {
	v.LastGrantNumber++
	c.save(v.Vm)
	return &record.Holder{Host: h.Name, BootId: h.BootId, GrantNumber: v.LastGrantNumber, AttemptId: c.newID()}
}

func (c *Core) buildAssignment(v *vm, holder *record.Holder) *nodepb.Assignment {
	assignment := &nodepb.Assignment{Spec: v.Spec, AttemptId: holder.AttemptId, GrantNumber: holder.GrantNumber, BootId: holder.BootId}
	for _, d := range v.disks {
		grant := vdisk.Grant{Disk: vdisk.ID(d.Id), Number: holder.GrantNumber, Host: holder.Host, BootID: holder.BootId, Attempt: holder.AttemptId}
		diskAssignment := &nodepb.DiskAssignment{Grant: vdisk.SignToken(c.config.Signer, grant)}
		if holder.AttemptId == v.Start.GetTarget().GetAttemptId() {
			diskAssignment.PreviousStoreState = d.StoreState
		}
		for _, s := range d.segments {
			diskAssignment.Segments = append(diskAssignment.Segments, c.signSegment(s))
		}
		assignment.Disks = append(assignment.Disks, diskAssignment)
	}
	return assignment
}

// requireSegmentUpdates gives h every configuration that has changed since its disk was created.
func (c *Core) requireSegmentUpdates(v *vm, h *host) {
	var changeCount uint64
	for _, d := range v.disks {
		changeCount += d.changeCount
	}
	if changeCount == 0 {
		return
	}
	k := c.requireCall(v, callKey{host: h, kind: callUpdateSegments, number: changeCount})
	if k.isSent() {
		return
	}
	k.session = h.session
	for _, d := range v.disks {
		update := &nodepb.UpdateSegments{VmId: v.Spec.Id, DiskId: d.Id}
		for _, s := range d.segments {
			if s.Version > 1 {
				update.Segments = append(update.Segments, c.signSegment(s))
			}
		}
		if len(update.Segments) > 0 {
			c.sendToHost(h, &nodepb.HostCommand{Body: &nodepb.HostCommand_UpdateSegments{UpdateSegments: update}})
		}
	}
}
