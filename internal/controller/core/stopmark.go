package core

import (
	"slices"
	"time"

	"drainless/internal/controller/core/segments"
	"drainless/internal/rpc/vdisk"
)

// A stop registers one more grant, which nobody holds, on the replicas of the VM's first disk. A leader
// whose records predate the stop finds a grant that they lack, and does not start the VM by itself.

// stopMarkState is the progress of record.Disk.NeedsStopMark in this term.
type stopMarkState struct {
	isMarking bool
	// hasMarkTimedOut is set if connected store nodes have not answered. The stop then waits for no retry.
	hasMarkTimedOut bool
	markRetryTime   time.Time
}

func (c *Core) requestStopMark(v *vm) {
	if len(v.disks) > 0 {
		v.disks[0].NeedsStopMark, v.disks[0].hasMarkTimedOut = true, false
		c.saveDisk(v.disks[0])
		c.diskQueue.push(v.disks[0])
	}
}

// isAwaitingStopMark makes the stop of v wait for its mark, unless the store cannot take that now.
func (c *Core) isAwaitingStopMark(v *vm) bool {
	if v.markedStop != v.Stop {
		v.markedStop = v.Stop
		c.requestStopMark(v)
	}
	if len(v.disks) == 0 || !c.advanceStopMark(v.disks[0]) {
		return false
	}
	v.waitReason = "waiting for the store nodes to record the stop"
	c.scheduleReconcile(v, c.now.Add(blockedStartInterval))
	return true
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
	case d.IsDeleted() || v != nil && (v.IsActive || v.Start != nil):
		d.NeedsStopMark = false
		c.saveDisk(d)
		return false
	case d.isMarking || !c.isDeadlineReached(d.markRetryTime):
		return !d.hasMarkTimedOut
	case v != nil && v.attempt != nil || slices.ContainsFunc(disks, c.isBeingCopied):
		return false
	case d.GetAvailableCoverage() == segments.NoQuorum:
		return c.isExpectingQuorum(d)
	}
	if err := c.checkDiskGrants(d, checkForGrant); err != nil {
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

func (c *Core) sendStopMark(d *disk) {
	grantNumber := c.reserveDiskGrant(d, 0)
	c.skipUnusedGrant(grantNumber, append(d.listSiblings(), d))
	d.isMarking = true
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
			d.markRetryTime, d.hasMarkTimedOut = c.now.Add(blockedStartInterval), d.hasMarkTimedOut || err != nil
		case d.vm == nil || d.vm.Owner.GetGrantNumber() < grantNumber:
			d.NeedsStopMark = false
			c.saveDisk(d)
		}
		c.queueDiskAndVM(d)
	})
}
