package core

import (
	"cmp"
	"math"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/core/writes"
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
	workqueue.Entry
	writes *writes.Group
	disks  []*disk
	// attempt is the open attempt. A VM has at most one, and no cold start proceeds during it.
	attempt *attempt

	// reporters have an entry for it in host.reports, and boundHosts in host.vms.
	reporters, boundHosts []*host
	calls                 []*call
	// state follows from the records. shownState also has the condition of a running guest.
	state, shownState apiv1.VmState
	isDeleted         bool
	// stopsHeldCopies is an operator's order for a placeholder.
	stopsHeldCopies bool
	// isUnknown marks a placeholder in Core.unknownVMs.
	isUnknown bool
	// hasShownGrant is set once a placeholder is in Core.unknownVMsByDisk.
	hasShownGrant bool
	// claims and surveyedSessions are about the hosts that report it and are not bound to it.
	claims           map[*host]claim
	surveyedSessions map[*host]Session
	// isMeantToRun is set once this term has seen the VM run, or an operator start it.
	isMeantToRun bool
	// stalenessSaveTime is when to save that its record is no longer stale, or zero.
	stalenessSaveTime time.Time
	// unrecordedStopNumber is a grant that its record lacked, and that proves its end: of a stop, an import, an export or another VM.
	unrecordedStopNumber uint32
	// orderedStop is the last stop that an operator has ordered in this term, and markedStop the last that has requested a mark.
	orderedStop, markedStop *record.StopRequest
	// stopMarkNumber is the grant that this term has reserved for the marks of its last stop, or zero.
	stopMarkNumber uint32
	// alarm queues it, and retryTime is the end of its backoff.
	alarm     timers.Alarm
	retryTime time.Time
	// wait says why a start or a move cannot begin now.
	wait lifecycle.Wait
	// placementDeadline is zero unless a move is waiting for a destination.
	placementDeadline time.Time
	restarts          restartBackoff
	vmSchedule
}

func (v *vm) edit() *record.Vm { return writes.Edit(v.writes, v.Vm) }

// attachDisks completes addVM. It returns the first disk that has no record, or nil.
func (c *Core) attachDisks(v *vm) *apiv1.DiskSpec {
	for index, spec := range v.Spec.ListStoreDisks() {
		if v.disks[index] = c.disks[spec.Id]; v.disks[index] == nil {
			return spec
		}
		v.disks[index].vm = v
	}
	c.queueEarlySurveys(v.disks...)
	if v.isPowerOffUnmarked() {
		c.vmQueue.Push(v)
	}
	return nil
}

func (c *Core) addVM(value *record.Vm) *vm {
	v := &vm{Vm: value, writes: c.writes, disks: make([]*disk, len(value.Spec.ListStoreDisks()))}
	c.vms[v.Spec.Id] = v
	c.vmsByName.Load(v.Spec.Name, v)
	c.indexNICs(v)
	c.indexUnfencedSources(v)
	c.counts.vmsByState[v.shownState]++
	if v.isStale() {
		c.staleVMs = append(c.staleVMs, v)
	}
	c.joinGroup(v)
	c.updateIndexes(v)
	if v.Start != nil || v.Stop != nil || v.Move != nil || len(v.UnfencedSources) > 0 || v.IsLost && v.AutoRestart || v.IsActive && c.getOwner(v).hasLostBoot(v.Owner.BootId) {
		c.vmQueue.Push(v)
	}
	return v
}

// noteCopyReport keeps what only this report says, since a report without a copy is not retained.
func (c *Core) noteCopyReport(v *vm, h *host, report *nodepb.CopyReport) {
	c.noteReportedGrant(v, h, report.GrantNumber)
	c.noteClaim(v, h, report)
	c.vmQueue.Push(v)
	c.saveUEFIVariables(v, h, report)
	c.applyDiskImpact(v, h, report)
	if hasCopy(report) {
		return
	}
	c.recordEndedGrants(v, h, report)
	if report.HasDamagedRecord && c.getOwner(v) == h {
		c.endOwner(v, "its record on "+h.Name+" was damaged, and its copy there has ended", true)
	}
	if !report.HasEndedHere {
		c.saveCopyStates(v, h, report)
		return
	}
	c.saveStartStates(v, h, report)
	if a := v.attempt; a != nil && a.destination == h && a.Id == report.AttemptId && a.GrantNumber == report.GrantNumber && !a.stored.HasArrived {
		testhook.MarkBranch("controller.ended_before_first_report")
		c.setOwner(v, h, report)
	}
	if c.getOwner(v) == h && v.Owner.GrantNumber == report.GrantNumber {
		c.saveCopyStates(v, h, report)
		c.endOwner(v, describeEnd(h, report), report.GuestState != apiv1.GuestState_GUEST_STATE_POWERED_OFF)
		if !v.IsLost && v.Stop == nil {
			c.handlePowerOff(v)
		}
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
	v.wait, v.isLimited = lifecycle.Wait{}, false
	c.reconcileOwnership(v)
	c.updateStaleness(v)
	c.applyUnrecordedStop(v)
	isOwnerUndecided := !v.IsActive && c.isAwaitingDescription(v)
	if v.attempt != nil && !isOwnerUndecided {
		c.advanceAttempt(v)
	}
	if !isOwnerUndecided {
		c.releaseUnfencedSources(v)
	}
	action := c.updateIntent(v, isOwnerUndecided)
	if action != lifecycle.AdvanceStop && !isOwnerUndecided && v.attempt == nil && v.isPowerOffUnmarked() {
		c.waitForPowerOffMark(v)
		action = lifecycle.AwaitReport
	}
	var readyWave *wave
	switch action {
	case lifecycle.AdvanceStop:
		c.advanceStop(v)
	case lifecycle.AdvanceStart:
		c.advanceStart(v)
	case lifecycle.AdvanceMove:
		c.advanceMove(v)
	case lifecycle.OfferToWave:
		readyWave = c.getDrainingWave(v)
		c.scheduleReconcile(v, v.retryTime)
	}
	c.updateWaveEntry(v, readyWave)
	c.dropUnrequiredCalls(v)
	c.updateIndexes(v)
	c.onVMReconciled(v)
	c.config.Sink.Notify(Topic{vmID: v.Spec.Id})
}

func (c *Core) removeVM(v *vm, deleteDisks bool) {
	for _, d := range v.disks {
		d.LastGrantNumber = d.getRecordedGrantNumber()
		d.vm, d.RecordedGrantNumber, d.ExactGrantNumber = nil, nil, min(d.ExactGrantNumber, d.LastGrantNumber)
		if deleteDisks || d.hasUEFIVariables() {
			c.removeDisk(d)
		} else {
			c.saveDisk(d)
		}
	}
	if v.HasUnconfirmedCopy || len(v.reporters) > 0 {
		c.addTombstone(v.Spec.Id)
	}
	v.isDeleted = true
	c.leaveGroup(v)
	delete(c.vms, v.Spec.Id)
	c.vmsByName.Delete(v.Spec.Name)
	c.unindexNICs(v)
	c.unindexUnfencedSources(v)
	c.writes.Delete(v.Vm)
	for _, h := range v.reporters {
		c.applyCopyReport(h, h.reports[v.Spec.Id])
	}
}

// updateIndexes brings the VM's state and its hosts' accounting up to date.
func (c *Core) updateIndexes(v *vm) {
	if v.state = ownership.GetVMState(v.Vm, v.attempt.getRecord()); v.isDeleted {
		v.state = apiv1.VmState_VM_STATE_UNSPECIFIED
	}
	c.counts.vmsByState[v.shownState]--
	v.shownState, _ = v.getCondition()
	if v.shownState == apiv1.VmState_VM_STATE_LOST && (v.isStale() || c.findUnrecordedHolder(v) != "") {
		v.shownState = apiv1.VmState_VM_STATE_UNKNOWN
	}
	c.counts.vmsByState[v.shownState]++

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

// issueGrant reserves the next grant number of the VM's disks for h.
func (c *Core) issueGrant(v *vm, h *host) *record.Holder {
	c.ensureVariablesDisk(v)
	v.edit().LastGrantNumber++
	c.endOperatorGrants(v)
	return &record.Holder{Host: h.Name, BootId: h.BootId, GrantNumber: v.LastGrantNumber, AttemptId: c.newID()}
}

func (c *Core) buildAssignment(v *vm, holder *record.Holder, source string) *nodepb.Assignment {
	assignment := &nodepb.Assignment{Spec: v.Spec, AttemptId: holder.AttemptId, GrantNumber: holder.GrantNumber, BootId: holder.BootId, AutoRestart: v.AutoRestart}
	if source == "" {
		assignment.UefiVariables = v.UefiVariables
	}
	for _, d := range v.disks {
		grant := vdisk.Grant{Disk: vdisk.ID(d.Id), Number: holder.GrantNumber, Host: holder.Host, BootID: holder.BootId, Attempt: holder.AttemptId}
		grant.Scope = vdisk.GrantScope{VM: v.Spec.Id, Source: source}
		diskAssignment := &nodepb.DiskAssignment{Grant: vdisk.SignToken(c.config.Signer, grant)}
		if source == "" {
			diskAssignment.EndedGrants = d.EndedGrants
		}
		if holder.AttemptId == v.Start.GetTarget().GetAttemptId() {
			diskAssignment.MergedStoreState, diskAssignment.ExactStoreState = d.StoreState, d.BuildExactState(holder.GrantNumber)
		}
		diskAssignment.Segments = c.storage.SignConfigurations(d.Disk, 0)
		assignment.Disks = append(assignment.Disks, diskAssignment)
	}
	return assignment
}

// requireSegmentUpdates gives h every configuration that has changed since its disk was created.
func (c *Core) requireSegmentUpdates(v *vm, h *host) {
	var changeCount uint64
	for _, d := range v.disks {
		changeCount += d.GetChangeCount()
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
		update := &nodepb.UpdateSegments{VmId: v.Spec.Id, DiskId: d.Id, Segments: c.storage.SignConfigurations(d.Disk, 2)}
		if len(update.Segments) > 0 {
			c.sendToHost(h, &nodepb.HostCommand{Body: &nodepb.HostCommand_UpdateSegments{UpdateSegments: update}})
		}
	}
}
