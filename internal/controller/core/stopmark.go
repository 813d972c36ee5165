package core

import (
	"slices"
	"time"

	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/segments"
	"drainless/internal/rpc/vdisk"
)

// A stop registers one more grant, which nobody holds, on the replicas of the VM's disks. A leader
// whose records predate the stop finds a grant that they lack, and does not start the VM by itself.

const (
	pendingMarkReason  = "waiting for the store nodes to record the stop"
	unmarkedStopReason = "the guest has ended, but no disk has a quorum to record that, so outdated records could restart it automatically"
	unmarkedStopRemedy = "restore the store nodes of its disks; if their data is gone, run `disk recover`, or `store confirm-down` or `store confirm-empty` for each"
)

// stopMarkState is the progress of record.Disk.NeedsStopMark in this term.
type stopMarkState struct {
	isMarking bool
	// hasMarkTimedOut is set if connected store nodes have not answered. The stop then waits for no retry.
	hasMarkTimedOut bool
	markRetryTime   time.Time
	sentMarkNumber  uint32
}

func (c *Core) requestStopMark(v *vm) {
	v.stopMarkNumber = 0
	for _, d := range v.disks {
		d.NeedsStopMark, d.hasMarkTimedOut = true, false
		c.saveDisk(d)
		c.diskQueue.Push(d)
	}
}

// mayRestartAfterRollback reports whether earlier records would restart v, and no replica would contradict them.
func (v *vm) mayRestartAfterRollback() bool {
	isMarked := !v.mayUseDisks() && !v.IsLost && slices.ContainsFunc(v.disks, func(d *disk) bool { return !d.NeedsStopMark })
	return (v.AutoRestart || v.HadAutoRestart) && !isMarked
}

// isStopOnlyUnmarked reports whether v.Stop, which is not nil, has ended every copy and deletes nothing.
func (v *vm) isStopOnlyUnmarked() bool {
	return v.Stop == v.markedStop && !v.Stop.DeleteVm && !v.mayUseDisks()
}

// isAwaitingStopMark makes the stop of v wait for its mark. Only a stop with RequiresMark also waits for a quorum.
func (c *Core) isAwaitingStopMark(v *vm) bool {
	if v.markedStop != v.Stop {
		v.markedStop = v.Stop
		c.requestStopMark(v)
	}
	isInProgress := false
	for _, d := range v.disks {
		isInProgress = c.advanceStopMark(d) || isInProgress
	}
	switch {
	case isInProgress:
		v.wait = lifecycle.NewWait(lifecycle.WaitForStopMark, pendingMarkReason)
	case v.Stop.RequiresMark && slices.ContainsFunc(v.disks, c.isMarkAwaitingQuorum):
		v.wait = lifecycle.NewWait(lifecycle.WaitForStopMarkQuorum, unmarkedStopReason)
	default:
		return false
	}
	c.scheduleReconcile(v, c.clock.Now().Add(blockedStartInterval))
	return true
}

// isPowerOffUnmarked reports whether the guest has powered itself off, and outdated records would still restart it.
func (v *vm) isPowerOffUnmarked() bool {
	return v.Reason == powerOffReason && v.Stop == nil && !v.mayUseDisks() && v.mayRestartAfterRollback()
}

// waitForPowerOffMark requires isPowerOffUnmarked. The VM is shown as stopping meanwhile.
func (c *Core) waitForPowerOffMark(v *vm) {
	if !slices.ContainsFunc(v.disks, (*disk).MayRegainCoverage) {
		return
	}
	if v.wait = lifecycle.NewWait(lifecycle.WaitForStopMark, pendingMarkReason); slices.ContainsFunc(v.disks, c.isMarkAwaitingQuorum) {
		v.wait = lifecycle.NewWait(lifecycle.WaitForStopMarkQuorum, unmarkedStopReason)
	}
	c.scheduleReconcile(v, c.clock.Now().Add(blockedStartInterval))
}

// isMarkAwaitingQuorum is false if another user of d prevents the mark, since its grant proves as much.
func (c *Core) isMarkAwaitingQuorum(d *disk) bool {
	isSilent := d.hasMarkTimedOut || d.lastSurvey != nil && d.lastSurvey.err != nil
	return d.NeedsStopMark && (isSilent || d.GetAvailableCoverage() == segments.NoQuorum || c.checkGeneration(d) != nil) && d.MayRegainCoverage()
}

// advanceStopMark reports whether the mark is on its way to the replicas.
func (c *Core) advanceStopMark(d *disk) (isInProgress bool) {
	disks := []*disk{d}
	if d.vm != nil {
		disks = d.vm.disks
	}
	switch v := d.vm; {
	case !d.NeedsStopMark:
		return false
	case d.IsDeleted() || v != nil && v.IsActive:
		d.NeedsStopMark = false
		c.saveDisk(d)
		return false
	case v != nil && v.Start != nil:
		return false // The start may end without a grant on the replicas.
	case d.isMarking || !c.clock.IsDeadlineReached(d.markRetryTime):
		return !d.hasMarkTimedOut
	case v != nil && v.attempt != nil || slices.ContainsFunc(disks, c.isBeingCopied):
		return false
	case d.GetAvailableCoverage() == segments.NoQuorum:
		return c.isExpectingQuorum(d)
	}
	if err := c.checkGrants(checkForGrant, d); err != nil {
		return isSurveyPending(err)
	}
	c.sendStopMark(d)
	return d.NeedsStopMark && !d.hasMarkTimedOut
}

// isBeingCopied reports whether an import or export of d may run, which another grant would end.
func (c *Core) isBeingCopied(d *disk) bool {
	isSuperseded := d.vm != nil && d.OperatorGrantNumber < d.vm.Owner.GetGrantNumber()
	return d.OperatorGrantNumber != 0 && !isSuperseded && !c.isOperatorGrantOverdue(d)
}

// reserveStopMark gives the disks of a VM one number, since a later grant voids the positions at a mark.
// A disk that has sent the mark of that number takes a new one.
func (c *Core) reserveStopMark(d *disk) uint32 {
	if v := d.vm; v != nil && v.stopMarkNumber == v.LastGrantNumber && d.sentMarkNumber < v.stopMarkNumber {
		c.endOperatorGrant(d)
		return v.stopMarkNumber
	}
	grantNumber := c.reserveDiskGrant(d, 0)
	c.skipUnusedGrant(grantNumber, append(d.listSiblings(), d))
	if d.vm != nil {
		d.vm.stopMarkNumber = grantNumber
	}
	return grantNumber
}

func (c *Core) sendStopMark(d *disk) {
	grantNumber := c.reserveStopMark(d)
	d.isMarking, d.sentMarkNumber = true, grantNumber
	c.storage.StartGrantSurvey(d.Disk, grantNumber, func(survey *segments.Survey, err error) {
		if d.isMarking = false; c.disks[d.Id] != d {
			return
		}
		isRival := func(grant vdisk.Grant) bool {
			return grant.Number == grantNumber && !grant.IsStopMark() && grant.BootID != 0
		}
		switch {
		case survey.HighestGrantNumber > d.getLastGrantNumber() || slices.ContainsFunc(survey.Grants, isRival):
			c.distrustRecords(d)
		case survey.Coverage == segments.NoQuorum:
			d.markRetryTime, d.hasMarkTimedOut = c.clock.Now().Add(blockedStartInterval), d.hasMarkTimedOut || err != nil
		case d.vm == nil || d.vm.Owner.GetGrantNumber() < grantNumber:
			d.NeedsStopMark = false
			c.saveDisk(d)
			if v := d.vm; v != nil && v.Stop.GetRequiresMark() {
				v.edit().Stop.RequiresMark = false
			}
		}
		c.queueDiskAndVM(d)
	})
}
