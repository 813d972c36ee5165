package core

import (
	"cmp"
	"slices"
	"time"

	"drainless/internal/controller/core/calls"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/wave"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/platform/sliceset"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/nodepb"
)

const (
	// orphanCleanupDelay is how long the hosts get to remove a leftover copy themselves.
	orphanCleanupDelay = 3 * time.Second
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
	grants *grants.Set
	// attempt is the open attempt. A VM has at most one, and no cold start proceeds during it.
	attempt *attempt

	// reporters have an entry for it in host.reports, and boundHosts in host.vms.
	reporters, boundHosts []*host
	calls                 calls.Set
	// state follows from the records. shownState also has the condition of a running guest.
	state, shownState apiv1.VmState
	isDeleted         bool
	// isPostponed is set while it is in Core.postponedVMs.
	isPostponed bool
	// stopsHeldCopies is an operator's order for a placeholder.
	stopsHeldCopies bool
	// isUnknown marks a placeholder in Core.unknownVMs.
	isUnknown bool
	// isSurveyingVariables is set while a survey looks for its disk of UEFI variables.
	isSurveyingVariables bool
	// claims and surveyedSessions are about the hosts that report it and are not bound to it.
	claims           map[*host]claim
	surveyedSessions map[*host]Session
	// claimSurvey is nil until a claim is contested.
	claimSurvey *claimSurvey
	// alarm and poll queue it, and retryTime is the end of its backoff.
	alarm     timers.Alarm
	poll      timers.Poll
	retryTime time.Time
	// wait says why a start or a move cannot begin now.
	wait lifecycle.Wait
	// placementDeadline is zero unless a move is waiting for a destination.
	placementDeadline time.Time
	// configurationUnixNs is when one of its segments last changed in this term. repetitionUnixNs is when its host gets older changes, or zero.
	configurationUnixNs, repetitionUnixNs int64
	restarts                              restartBackoff
	image                                 savedImageState
	schedule                              wave.VM
}

func (v *vm) edit() *record.Vm { return writes.Edit(v.writes, v.Vm) }

// attachDisks completes addVM for a VM whose disks all have records.
func (c *Core) attachDisks(v *vm) {
	v.findDisks(c.disks)
	for _, d := range v.disks {
		d.vm = v
		v.grants.AttachDisk(d.ledger)
	}
}

// findDisks sets v.disks. It returns the first disk that has no record, or nil.
func (v *vm) findDisks(disks map[uint64]*disk) *apiv1.DiskSpec {
	for index, spec := range v.Spec.ListStoreDisks() {
		if v.disks[index] = disks[spec.Id]; v.disks[index] == nil {
			return spec
		}
	}
	return nil
}

func allocateVM(value *record.Vm, group *writes.Group) *vm {
	return &vm{Vm: value, writes: group, disks: make([]*disk, len(value.Spec.ListStoreDisks()))}
}

// initializeVM follows allocateVM. It changes only v, and is safe for concurrent use.
func (c *Core) initializeVM(v *vm) {
	v.schedule = c.scheduler.NewVM(v.Vm, waveVM{c, v})
	v.calls = c.dispatcher.NewSet(v.Spec.Id, waveVM{c, v})
	v.grants = c.grants.NewSet(v.Vm, grantsVM{c, v})
}

// newVM returns a VM that is in no index.
func (c *Core) newVM(value *record.Vm) *vm {
	v := allocateVM(value, c.writes)
	c.initializeVM(v)
	return v
}

func (c *Core) addVM(value *record.Vm) *vm {
	if value.IsActive {
		c.getOrAddHost(value.Owner.Host)
	}
	v := c.newVM(value)
	c.vms[v.Spec.Id] = v
	c.vmsByName.Load(v.Spec.Name, v)
	indexNICs(c.vmsByNIC, v)
	c.registerVM(v)
	return v
}

// registerVM is the part of addVM that an Index lacks. loadVMs has its own form for a VM that only runs.
func (c *Core) registerVM(v *vm) {
	c.indexUnfencedSources(v)
	c.counts.vmsByState[v.shownState]++
	v.grants.WatchStaleness()
	c.scheduler.JoinGroup(&v.schedule)
	c.updateIndexes(v)
	if c.hasPendingWork(v) {
		c.vmQueue.Push(v)
	}
}

// hasPendingWork reports whether the record of v alone asks for a step.
func (c *Core) hasPendingWork(v *vm) bool {
	return v.Start != nil || v.Stop != nil || v.Move != nil || len(v.UnfencedSources) > 0 || v.findChangingDisk() >= 0 || v.IsLost && v.AutoRestart ||
		v.IsActive && c.getOwner(v).hasLostBoot(v.Owner.BootId)
}

// recordCopyReport keeps what only this report says, since a report without a copy is not retained.
func (c *Core) recordCopyReport(v *vm, h *host, report *nodepb.CopyReport) {
	c.applyReportedGrant(v, h, report.GrantNumber)
	c.applyClaim(v, h, report)
	c.vmQueue.Push(v)
	c.saveUEFIVariables(v, h, report)
	c.applyDiskImpact(v, h, report)
	if hasCopy(report) {
		return
	}
	v.grants.RecordEndedGrants(h.GetRecord(), report)
	if report.HasDamagedRecord && c.getOwner(v) == h {
		c.endOwner(v, "its record on "+h.Name+" was damaged, and its copy there has ended", true)
	}
	if a := v.attempt; report.HasEndedHere && a != nil && a.destination == h && a.Id == report.AttemptId && a.GrantNumber == report.GrantNumber && !a.stored.HasArrived {
		testhook.MarkBranch("controller.ended_before_first_report")
		c.setOwner(v, h, report)
	}
	if err := v.grants.SaveStoreStates(h.Name, report); err != nil {
		c.config.Logger.Warn("ignoring a host's store state", "host", h.Name, "error", err)
	}
	if report.HasEndedHere && c.getOwner(v) == h && v.Owner.GrantNumber == report.GrantNumber {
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
	v.wait = lifecycle.Wait{}
	c.reconcileOwnership(v)
	c.updateStaleness(v)
	isOwnerUndecided := !v.IsActive && c.waitForDescription(v)
	if v.attempt != nil && !isOwnerUndecided {
		if c.advanceAttempt(v); v.attempt == nil && (c.needsDiskSettings(v) || v.findChangingDisk() >= 0) {
			c.vmQueue.Push(v) // The changes of its disks have waited for the attempt.
		}
	}
	if !isOwnerUndecided {
		c.releaseUnfencedSources(v)
	}
	action := c.updateIntent(v, isOwnerUndecided)
	switch action {
	case lifecycle.AdvanceStop:
		c.advanceStop(v)
	case lifecycle.AdvanceStart:
		c.advanceStart(v)
	case lifecycle.AdvanceMove:
		c.advanceMove(v)
	case lifecycle.OfferToWave:
		c.scheduleReconcile(v, v.retryTime)
	}
	if v.Start != nil {
		for _, d := range v.disks {
			d.RequestNotification()
		}
	}
	c.scheduler.UpdateReadiness(&v.schedule, action == lifecycle.OfferToWave)
	v.calls.DropUnrequired()
	c.updateIndexes(v)
	c.scheduler.OnVMReconciled(&v.schedule)
	c.config.Sink.Notify(Topic{VMID: v.Spec.Id})
	for _, d := range v.disks {
		c.config.Sink.Notify(Topic{DiskID: d.Id})
	}
}

// removeVM needs permit only for deleteDisks.
func (c *Core) removeVM(v *vm, deleteDisks bool, permit grants.Permit) {
	c.removeVariablesDisk(v)
	v.grants.DetachDisks()
	for _, d := range v.disks {
		if d.vm = nil; deleteDisks {
			c.removeDisk(d, permit)
		}
	}
	if v.HasUnconfirmedCopy || len(v.reporters) > 0 {
		c.addTombstone(v.Spec.Id)
		writes.Edit(c.writes, c.tombstones.Get(v.Spec.Id)).IsOfVm = true
	}
	v.isDeleted = true
	c.scheduler.LeaveGroup(&v.schedule)
	delete(c.vms, v.Spec.Id)
	c.vmsByName.Delete(v.Spec.Name)
	unindexNICs(c.vmsByNIC, v)
	c.unindexUnfencedSources(v)
	c.writes.Delete(v.Vm)
	for _, h := range v.reporters {
		c.applyCopyReport(h, h.reports[v.Spec.Id])
	}
}

// updateIndexes brings the VM's state and its hosts' accounting up to date.
func (c *Core) updateIndexes(v *vm) {
	if v.state = ownership.GetVMState(v.Vm, v.attempt.GetRecord()); v.isDeleted {
		v.state = apiv1.VmState_VM_STATE_UNSPECIFIED
	}
	c.counts.vmsByState[v.shownState]--
	v.shownState, _ = v.getCondition()
	if v.shownState == apiv1.VmState_VM_STATE_LOST && (v.grants.IsStale() || v.grants.NeedsManualStart() || v.grants.FindUnrecordedHolder() != "") {
		v.shownState = apiv1.VmState_VM_STATE_UNKNOWN
	}
	if v.shownState == apiv1.VmState_VM_STATE_RUNNING && c.isOnUnreachableHost(v) {
		v.shownState = apiv1.VmState_VM_STATE_UNREACHABLE
	}
	c.counts.vmsByState[v.shownState]++

	expected := make([]*host, 0, 4)
	if v.IsActive {
		expected = append(expected, c.getOwner(v))
	}
	if target := v.Start.GetTarget(); target != nil {
		expected = sliceset.Add(expected, c.getOrAddHost(target.Host))
	}
	if a := v.attempt; a != nil {
		expected = sliceset.Add(sliceset.Add(expected, a.source), cmp.Or(a.destination, a.source))
	}
	for _, h := range v.boundHosts {
		if !slices.Contains(expected, h) {
			c.scheduler.UnbindVM(&v.schedule, h.schedule)
		}
	}
	for _, h := range expected {
		if !slices.Contains(v.boundHosts, h) {
			c.scheduler.BindVM(&v.schedule, h.schedule)
		}
	}
	v.boundHosts = append(v.boundHosts[:0], expected...)
}

func (v *vm) buildAssignment(permit grants.Permit, holder *record.Holder, source string) *nodepb.Assignment {
	assignment := &nodepb.Assignment{Spec: v.Spec, AttemptId: holder.AttemptId, GrantNumber: holder.GrantNumber, BootId: holder.BootId, Settings: v.buildSettings()}
	if source == "" {
		assignment.UefiVariables = v.UefiVariables
	}
	assignment.Disks = v.grants.SignGrants(permit, holder, source)
	return assignment
}

// ensureSegmentUpdatesSent gives h every configuration that has changed since its disk was created.
func (c *Core) ensureSegmentUpdatesSent(v *vm, h *host) {
	var changeCount, tokenCount uint64
	for _, d := range v.disks {
		changeCount, tokenCount = changeCount+d.GetChangeCount(), tokenCount+min(d.GetChangeCount(), uint64(len(d.Segments)))
	}
	if changeCount == 0 {
		return
	}
	k := v.calls.Ensure(calls.Key{Link: &h.link, Kind: calls.UpdateSegments, Number: changeCount})
	if k.IsSent() {
		return
	}
	// Any earlier member also tells the host, so only a new change and a stalled disk are urgent.
	if v.configurationUnixNs != c.clock.Now().UnixNano() && h.reports[v.Spec.Id].GetDiskStallReason() == "" {
		if v.repetitionUnixNs == 0 {
			v.repetitionUnixNs = c.storage.ReserveRepetition(int(tokenCount)).UnixNano()
		}
		if deadline := time.Unix(0, v.repetitionUnixNs); !c.clock.IsDeadlineReached(deadline) {
			c.scheduleReconcile(v, deadline)
			return
		}
	}
	v.repetitionUnixNs = 0
	k.MarkSent()
	for _, d := range v.disks {
		update := &nodepb.UpdateSegments{VmId: v.Spec.Id, DiskId: d.Id, Segments: c.storage.SignConfigurations(d.Disk, 2)}
		if len(update.Segments) > 0 {
			h.link.Send(&nodepb.HostCommand{Body: &nodepb.HostCommand_UpdateSegments{UpdateSegments: update}})
		}
	}
}

// listCopyHosts returns the hosts that report a copy of the VM. They cannot take another.
func (v *vm) listCopyHosts() (names []string) {
	for _, h := range v.reporters {
		if hasCopy(h.reports[v.Spec.Id]) && !slices.Contains(v.boundHosts, h) {
			names = append(names, h.Name)
		}
	}
	return names
}
