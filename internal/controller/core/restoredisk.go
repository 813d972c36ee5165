package core

import (
	"cmp"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/lifecycle"
	"drainless/internal/controller/core/segments"
	"drainless/internal/rpc/vdisk"
)

// The records can be outdated without any mark, and then lack grants and the hosts that hold them. The
// disk's replicas know both. Every rollback of the records starts a new term. So before a leader first
// issues a grant of a disk, or deletes it, it accounts for the grants on the replicas: each that the
// record lacks needs a holder that has reported since, or that an operator has confirmed down.

const (
	// holderSurveyLifetime is how long the result of a survey is used, unless it has accounted for the disk.
	holderSurveyLifetime = 2 * time.Second
	// configurationTimeout is how long a command waits for connected store nodes to agree on a configuration.
	configurationTimeout = 10 * time.Second
	// diskRetryInterval is how often reconcileDisk looks again at the nodes that it waits for.
	diskRetryInterval = 500 * time.Millisecond
)

// holderScope selects whose use of a disk is excluded. Each value includes the lower ones.
type holderScope uint8

const (
	noVM holderScope = iota
	// recordedVM suffices for a command that leaves the disk's data and grants unchanged.
	recordedVM
	anyVM
)

// grantCheck is what an action needs to know about a disk's grants.
type grantCheck struct {
	coverage segments.Coverage
	scope    holderScope
}

var (
	checkForStop     = grantCheck{segments.NoQuorum, recordedVM}
	checkForDeletion = grantCheck{segments.NoQuorum, anyVM}
	checkForGrant    = grantCheck{segments.OneQuorum, anyVM}
	checkForStart    = grantCheck{segments.AllQuorums, anyVM}
)

func selectStopCheck(deleteDisks bool) grantCheck {
	if deleteDisks {
		return checkForDeletion
	}
	return checkForStop
}

// grantAccount is what this term knows about the grants of a disk.
type grantAccount struct {
	// accountedCoverage is that of the survey whose grants are all accounted for.
	accountedCoverage segments.Coverage
	// isReopened is set after a sign that the records are outdated.
	isReopened bool
	// isProvisional is set if the survey may have seen a generation that a recovery has discarded.
	isProvisional bool
	// lastSurvey has ended, and openSurvey has not. Either may be nil.
	lastSurvey, openSurvey *holderSurvey
	// changeCheckTime is when a command last waited for a configuration, which it does until changeDeadline.
	changeCheckTime, changeDeadline time.Time
}

type holderSurvey struct {
	*segments.Survey
	err     error
	endTime time.Time
	// clearedScope is what the holders had answered before the survey began. A holder
	// that answers later may have handed its VM on under a grant that the survey lacks.
	clearedScope holderScope
}

func (d *disk) isAccounted() bool { return d.accountedCoverage > segments.NoQuorum }

// getRecordedGrantNumber returns the number above which a grant on the replicas proves that the records are outdated.
func (d *disk) getRecordedGrantNumber() uint32 {
	if d.RecordedGrantNumber == nil || d.vm == nil {
		return d.getLastGrantNumber()
	}
	return max(*d.RecordedGrantNumber, d.vm.Owner.GetGrantNumber())
}

// raiseGrantNumber sets the counter that the disks of v share. It hides no grant of a disk that is not accounted for.
func (c *Core) raiseGrantNumber(v *vm, grantNumber uint32) {
	if grantNumber <= v.LastGrantNumber {
		return
	}
	for _, d := range v.disks {
		if !d.isAccounted() && d.RecordedGrantNumber == nil {
			d.RecordedGrantNumber = new(v.LastGrantNumber)
			c.saveDisk(d)
		}
	}
	v.edit().LastGrantNumber = grantNumber
}

// noteGrantNumber makes the next grant exceed one that a host knows, after a new survey if the record lacks it.
func (c *Core) noteGrantNumber(v *vm, grantNumber uint32) {
	if grantNumber = min(grantNumber, maxReportedGrantNumber); grantNumber > v.LastGrantNumber {
		c.reopenAccounts(v.disks...)
		c.raiseGrantNumber(v, grantNumber)
	}
}

// noteRefusedGrant follows a host's answer that highestNumber is in the way of issuedNumber.
func (c *Core) noteRefusedGrant(v *vm, issuedNumber, highestNumber uint32) {
	if highestNumber == v.LastGrantNumber && issuedNumber == highestNumber {
		c.distrustRecords(v.disks...)
	}
	c.noteGrantNumber(v, highestNumber)
}

func (c *Core) reopenAccounts(disks ...*disk) {
	for _, d := range disks {
		d.grantAccount = grantAccount{isReopened: true}
		c.diskQueue.Push(d)
	}
}

// distrustRecords is for a grant of an earlier leader that may have the number of a recorded one.
func (c *Core) distrustRecords(disks ...*disk) {
	c.reopenAccounts(disks...)
	for _, d := range disks {
		d.IsRestored = true
		c.saveDisk(d)
	}
}

// checkGrants returns an error if a copy that the leader does not know may use one of disks.
// Its code is Unavailable, on which clients repeat a call, if only a survey is missing.
func (c *Core) checkGrants(check grantCheck, disks ...*disk) (result error) {
	for _, d := range disks {
		var err error
		if check.coverage > segments.NoQuorum {
			err = c.checkGeneration(d)
		}
		if err == nil {
			err = c.checkDiskGrants(d, check)
		}
		if err != nil && (result == nil || isSurveyPending(result)) {
			result = err
		}
	}
	return result
}

// checkGeneration returns an error while a `disk recover` that the records lack may have discarded the recorded members of d.
func (c *Core) checkGeneration(d *disk) error {
	switch wait := c.storage.DescribeGenerationWait(d.Disk); {
	case wait != "" && !c.isWarm:
		return newSurveyPendingError(d)
	case wait != "":
		return newStateError("%s", wait)
	case d.isProvisional:
		c.distrustRecords(d)
	}
	return nil
}

func isSurveyPending(err error) bool { return status.Code(err) == codes.Unavailable }

func newSurveyPendingError(d *disk) error {
	return status.Errorf(codes.Unavailable, "the store nodes have yet to tell this leader who uses disk %q", d.Name)
}

func (c *Core) checkDiskGrants(d *disk, check grantCheck) error {
	switch {
	case d.IsDeleted() && check.coverage > segments.NoQuorum:
		return newStateError("%s", d.DescribeWait())
	case d.IsDeleted() || d.isAccounted() && d.accountedCoverage >= check.coverage:
		return nil
	}
	coverage, err := c.checkAvailableCoverage(d, check)
	if err != nil {
		return err
	}
	last := d.lastSurvey
	if last == nil {
		return c.startHolderSurvey(d, check, noVM)
	}
	isFresh := c.clock.Now().Sub(last.endTime) < holderSurveyLifetime && (last.err != nil || last.Coverage >= coverage)
	scope, err := noVM, last.err
	if err == nil {
		scope, err = c.checkHolders(d, last.Survey)
	}
	if scope < check.scope {
		if !isFresh {
			c.sendHolderSurvey(d, noVM)
		}
		if !c.isWarm || !isFresh && last.err != nil {
			return newSurveyPendingError(d)
		}
		return err
	}
	if !d.needsHolders(last.Survey) {
		last.clearedScope = anyVM
	}
	if !isFresh || last.clearedScope < check.scope {
		return c.startHolderSurvey(d, check, scope)
	}
	if min(scope, last.clearedScope) == anyVM && last.Coverage > segments.NoQuorum {
		c.accountForGrants(d, last.Survey)
	}
	return nil
}

// checkAvailableCoverage returns the coverage that a survey must have, or why none can satisfy check now.
func (c *Core) checkAvailableCoverage(d *disk, check grantCheck) (segments.Coverage, error) {
	available := d.GetAvailableCoverage()
	switch {
	case available >= max(check.coverage, segments.OneQuorum):
		return max(check.coverage, segments.OneQuorum), nil
	case c.isExpectingQuorum(d):
		return 0, newSurveyPendingError(d)
	case check.coverage == segments.NoQuorum:
		if name := d.FindAbsentVoter(); name != "" && d.IsRestored {
			return 0, newStateError("the records were restored, and only its replicas know who uses disk %q: no segment has a quorum; start store node %s, or run `store confirm-down %[2]s`", d.Name, name)
		}
		return segments.NoQuorum, nil
	}
	return 0, newStateError("only a quorum of its replicas knows who uses disk %q, and %s; %s", d.Name, cmp.Or(d.DescribeWait(), "too few of them vote"), diskWaitRemedy)
}

// isExpectingQuorum reports whether the replicas of d that lack a quorum now are likely to have one soon.
func (c *Core) isExpectingQuorum(d *disk) bool {
	if !c.isWarm || !d.IsChangingConfiguration() {
		return !c.isWarm
	}
	if c.clock.Now().Sub(d.changeCheckTime) > holderSurveyLifetime {
		d.changeDeadline = c.clock.Now().Add(configurationTimeout)
	}
	d.changeCheckTime = c.clock.Now()
	return !c.clock.IsDeadlineReached(d.changeDeadline)
}

// startHolderSurvey returns the result of check, which is known at once only if no replica is connected.
func (c *Core) startHolderSurvey(d *disk, check grantCheck, clearedScope holderScope) error {
	if c.sendHolderSurvey(d, clearedScope); d.openSurvey == nil {
		return c.checkDiskGrants(d, check)
	}
	return newSurveyPendingError(d)
}

func (c *Core) sendHolderSurvey(d *disk, clearedScope holderScope) {
	if d.openSurvey != nil {
		return
	}
	started := &holderSurvey{clearedScope: clearedScope}
	d.openSurvey = started
	isAsynchronous, segmentCount := false, len(d.Segments)
	c.surveyedSegmentCount += segmentCount
	c.storage.StartGrantSurvey(d.Disk, 0, func(survey *segments.Survey, err error) {
		c.releaseSurveySlots(segmentCount)
		if d.openSurvey != started || c.disks[d.Id] != d {
			return
		}
		if previous := d.lastSurvey; previous != nil && survey.HighestGrantNumber > previous.HighestGrantNumber {
			started.clearedScope = noVM
		}
		d.lastSurvey, d.openSurvey = started, nil
		if started.Survey, started.endTime = survey, c.clock.Now(); err != nil {
			started.err = newStateError("only its replicas know who uses disk %q: %v", d.Name, err)
		} else {
			c.applyImportState(d, survey)
			c.applySurvey(d, survey)
		}
		if isAsynchronous {
			c.queueDiskAndVM(d)
		}
	})
	isAsynchronous = true
}

func (c *Core) queueDiskAndVM(d *disk) {
	if d.vm != nil {
		c.vmQueue.Push(d.vm)
	}
	c.diskQueue.Push(d)
}

// applySurvey corrects what the replicas know better than the records, whoever holds the grants.
func (c *Core) applySurvey(d *disk, survey *segments.Survey) {
	recordedNumber := d.getRecordedGrantNumber()
	v := d.vm
	if v != nil {
		c.extendStopCoverage(v, survey)
	}
	if v == nil || survey.HighestGrantNumber <= recordedNumber {
		return
	}
	c.extendStartCoverage(v, survey)
	if number := min(survey.GetSupersedingGrantNumber(), maxReportedGrantNumber); number > recordedNumber && number-1 > v.StoppedGrantNumber {
		v.edit().StoppedGrantNumber = number - 1
		v.isMeantToRun = v.isMeantToRun && v.Start != nil
	}
	for _, grant := range survey.Grants {
		if grant.IsForOperator() && grant.Number == survey.HighestGrantNumber {
			v.unrecordedStopNumber = max(v.unrecordedStopNumber, grant.Number)
		}
	}
	c.requireManualStart(v)
}

func (c *Core) applyImportState(d *disk, survey *segments.Survey) {
	if d.isImportDecidedBy(survey) && d.IsIncomplete != survey.IsIncomplete() {
		d.IsIncomplete = survey.IsIncomplete()
		c.saveDisk(d)
	}
}

// isImportDecidedBy reports whether the survey's fence is at least as recent as the record's IsIncomplete.
func (d *disk) isImportDecidedBy(survey *segments.Survey) bool {
	grantNumber, startCount, recordedNumber := survey.Fence.GrantNumber(), survey.Fence.StartCount(), d.getRecordedGrantNumber()
	switch {
	case d.isAccounted() || startCount == 0 || grantNumber < d.OperatorGrantNumber:
		return false
	case survey.Coverage == segments.NoQuorum && grantNumber < recordedNumber:
		return false
	}
	// An import sets the record's flag after its first start, and the mark with its second.
	return startCount >= vdisk.IncompleteStartCount || survey.HasHostGrant || grantNumber > recordedNumber
}

// needsHolders reports whether the holders of the survey's grants may have copies that the records lack.
func (d *disk) needsHolders(survey *segments.Survey) bool {
	return d.IsRestored || survey.HighestGrantNumber > d.getRecordedGrantNumber()
}

// checkHolders returns the widest scope in which no unknown copy can use d, and the obstacle to a wider one.
func (c *Core) checkHolders(d *disk, survey *segments.Survey) (holderScope, error) {
	var unknownUse error
	for _, grant := range survey.Grants {
		isOlderThanOwner := d.vm != nil && d.vm.IsActive && grant.Number <= d.vm.Owner.GrantNumber
		// An operator, whose name is not that of a host, runs no VM.
		if !d.needsHolders(survey) || isOlderThanOwner || validateName("host", grant.Host) != nil {
			continue
		}
		h := c.getOrAddHost(grant.Host)
		if grant.Number > d.getRecordedGrantNumber() {
			c.withdrawConfirmation(h, grant.BootID)
		}
		if err := checkHolderAnswer(d, h); err != nil {
			return noVM, err
		}
		for vmID, report := range h.reports {
			if placeholder := c.unknownVMs[vmID]; placeholder != nil && !placeholder.hasShownGrant && hasCopy(report) {
				unknownUse = newStateError("%s has a grant of the disk, and a VM that has no record; `host show %[1]s` follows its adoption", h.Name)
			}
		}
	}
	if unknownUse = cmp.Or(c.checkUnknownVMs(d.Id, survey.GetSupersedingGrantNumber()), unknownUse); unknownUse != nil {
		return recordedVM, unknownUse
	}
	return anyVM, nil
}

func checkHolderAnswer(d *disk, h *host) error {
	if !h.isConnected() && !h.IsConfirmedDown {
		return newStateError("%s has a grant of the disk and might use it; %s", h.Name, describeReturnOrConfirmation(h.Name))
	}
	if d.vm != nil {
		if report := h.reports[d.vm.Spec.Id]; hasCopy(report) && report.GrantNumber > d.getRecordedGrantNumber() {
			return newStateError("%s has a grant of the disk, and a copy of the VM that has neither ended nor become its owner", h.Name)
		}
	}
	return nil
}

// checkUnknownVMs returns an error if a host has shown a grant of the disk, from minGrantNumber up, for a VM that has no record.
func (c *Core) checkUnknownVMs(diskID uint64, minGrantNumber uint32) error {
	for _, vmID := range c.unknownVMsByDisk[diskID] {
		if placeholder := c.unknownVMs[vmID]; placeholder != nil {
			for _, h := range placeholder.reporters {
				if report := h.reports[vmID]; hasCopy(report) && report.GrantNumber >= minGrantNumber {
					return newStateError("%s has a grant of the disk, and a VM that has no record: %s", h.Name, c.describeVM(vmID))
				}
			}
		}
	}
	return nil
}

// accountForGrants makes the record cover the grants of a survey whose holders have all answered.
func (c *Core) accountForGrants(d *disk, survey *segments.Survey) {
	d.grantAccount = grantAccount{accountedCoverage: survey.Coverage, isProvisional: c.storage.DescribeGenerationWait(d.Disk) != ""}
	highestNumber := min(survey.HighestGrantNumber, maxReportedGrantNumber)
	if highestNumber <= d.getLastGrantNumber() && !d.IsRestored && d.RecordedGrantNumber == nil {
		return
	}
	if d.vm != nil {
		c.raiseGrantNumber(d.vm, highestNumber)
	} else {
		d.LastGrantNumber = max(d.LastGrantNumber, highestNumber)
	}
	d.IsRestored, d.RecordedGrantNumber = false, nil
	c.saveDisk(d)
}

// isAwaitingHolders makes v wait until checkGrants accepts its disks.
func (c *Core) isAwaitingHolders(v *vm, check grantCheck) bool {
	err := c.checkGrants(check, v.disks...)
	if err != nil {
		v.wait = lifecycle.NewWait(lifecycle.WaitForGrants, status.Convert(err).Message())
		c.scheduleReconcile(v, c.clock.Now().Add(c.getHolderRetryInterval(v)))
	}
	return err != nil
}

// isAwaitingMigrationGrant is isAwaitingHolders for a migration, which would give a superseded copy the highest grant.
func (c *Core) isAwaitingMigrationGrant(v *vm) bool {
	if c.isAwaitingHolders(v, checkForGrant) {
		return true
	}
	if v.isOwnerSuperseded() {
		v.wait = lifecycle.NewWait(lifecycle.WaitForGrants, "a later grant has superseded the copy on "+v.Owner.Host)
		c.scheduleReconcile(v, c.clock.Now().Add(blockedStartInterval))
	}
	return v.isOwnerSuperseded()
}

// needsEarlySurvey reports whether what the leader shows or allows depends on a survey for which no command would ask.
func (d *disk) needsEarlySurvey() bool {
	isLost := d.vm != nil && d.vm.IsLost
	return !d.isAccounted() && !d.IsDeleted() && (isLost || d.isReopened || d.IsIncomplete || d.RecordedGrantNumber != nil)
}

func (c *Core) queueEarlySurveys(disks ...*disk) {
	for _, d := range disks {
		if d.needsEarlySurvey() {
			c.diskQueue.Push(d)
		}
	}
}

func (c *Core) reconcileDisk(d *disk) {
	if c.disks[d.Id] != d {
		return
	}
	if d.hasSurveyForWave(c.clock.Now()) {
		_ = c.checkGrants(checkForGrant, d) // The VM's turn reports the error.
	}
	if d.needsEarlySurvey() {
		_ = c.checkDiskGrants(d, checkForGrant) // A command that depends on the result reports the error.
	}
	if d.vm != nil && d.vm.shownState == apiv1.VmState_VM_STATE_UNKNOWN {
		c.vmQueue.Push(d.vm) // The holder's return or confirmation does not queue it.
	}
	c.advanceStopMark(d)
	if (d.needsEarlySurvey() || d.NeedsStopMark) && c.clock.IsDeadlineReached(d.wakeTime) {
		d.wakeTime = c.clock.Now().Add(diskRetryInterval)
		c.clock.Schedule(d.wakeTime, func() { c.diskQueue.Push(d) })
	}
}
