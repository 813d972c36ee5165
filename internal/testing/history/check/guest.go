package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"drainless/internal/testing/history"
	"drainless/internal/testing/history/catalog"
)

// errCounterRollback ends the check of a VM whose request ids are not unique.
var errCounterRollback = errors.New("the request counter was rolled back")

// guestChecker checks VMs that have disks in common, boot after boot.
type guestChecker struct {
	report   *Report
	disks    map[uint64]*disk
	position position
	// endTimes has, by VM id, the time of the previous boot's last record.
	endTimes map[uint64]timestamp
}

// bootChecker is the state of one lineage.
type bootChecker struct {
	*guestChecker
	bootDisks       []*disk
	pending         map[history.RequestID]*request
	freeRequests    []*request
	lastSubmittedID history.RequestID
	phase           history.Phase

	incarnation *catalog.Incarnation
	hasResumed  bool
	isPaused    bool
	step        uint64
	lastTime    time.Duration
}

func checkVMs(vms []*catalog.VM, report *Report) {
	var boots []catalog.Boot
	lastBoots := map[*catalog.Incarnation]bool{}
	for _, vm := range vms {
		if vm.IsIncomplete {
			return
		}
		for _, fork := range vm.Forks {
			report.addViolation(DualRun, "VM %q: grant %d on %q continues from grant %d at step %d, but another copy has its grant or its parent",
				vm.Name, fork.GrantNumber, fork.Host, fork.ParentGrantNumber, fork.StartStep)
		}
		if len(vm.Forks) > 0 {
			// The branches use the same request ids, so their data has no single order.
			return
		}
		boots = append(boots, vm.Boots...)
		lastBoots[vm.Boots[len(vm.Boots)-1][0]] = true
	}
	slices.SortStableFunc(boots, func(left, right catalog.Boot) int { return cmp.Compare(left[0].GrantNumber, right[0].GrantNumber) })
	checker := &guestChecker{report: report, disks: map[uint64]*disk{}, endTimes: map[uint64]timestamp{}}
	for _, boot := range boots {
		if err := checker.checkBoot(boot, lastBoots[boot[0]]); err != nil {
			if !errors.Is(err, errCounterRollback) {
				report.addDamage(err)
			}
			return
		}
	}
	for _, id := range slices.Sorted(maps.Keys(checker.disks)) {
		checker.disks[id].reportFinalState(report)
	}
}

func (g *guestChecker) checkBoot(boot catalog.Boot, isLastBoot bool) error {
	root := boot[0]
	if endTime, hasEarlierBoot := g.endTimes[root.VMID]; hasEarlierBoot && endTime.isAfter(timestamp{root.Clock.Domain, root.StartTime}) {
		g.report.OverlappingBootCount++
	}
	b := g.beginBoot(root)
	for index, incarnation := range boot {
		if !slices.Equal(incarnation.Disks, root.Disks) {
			return fmt.Errorf("%s: its disks differ from those of %s", incarnation.Path, root.Path)
		}
		var child *catalog.Incarnation
		if index+1 < len(boot) {
			child = boot[index+1]
		}
		if err := b.checkIncarnation(incarnation, child); err != nil {
			return err
		}
	}
	g.endTimes[root.VMID] = b.getTimestamp()
	b.endBoot(isLastBoot)
	return nil
}

func (g *guestChecker) beginBoot(root *catalog.Incarnation) *bootChecker {
	b := &bootChecker{guestChecker: g, incarnation: root, pending: map[history.RequestID]*request{}, phase: history.PhaseWorkload}
	for _, description := range root.Disks {
		state := g.disks[description.ID]
		if state == nil {
			state = newDisk(description.ID)
			g.disks[description.ID] = state
		}
		state.vmName, state.isServing = root.VMName, false
		b.bootDisks = append(b.bootDisks, state)
	}
	return b
}

func (b *bootChecker) getTimestamp() timestamp {
	return timestamp{b.incarnation.Clock.Domain, b.lastTime}
}

// addViolation prefixes the text with the current incarnation.
func (b *bootChecker) addViolation(kind Kind, format string, arguments ...any) {
	b.report.addViolation(kind, "VM %q on %q, grant %d: "+format,
		append([]any{b.incarnation.VMName, b.incarnation.Host, b.incarnation.GrantNumber}, arguments...)...)
}

// checkIncarnation reads one file. child is the next incarnation, or nil.
func (b *bootChecker) checkIncarnation(incarnation, child *catalog.Incarnation) error {
	b.report.IncarnationCount++
	b.incarnation, b.hasResumed, b.isPaused = incarnation, false, false
	var hasPausedForChild, isForked bool
	err := catalog.ReadGuestFile(incarnation.Path, func(_ *history.GuestHeader, record *history.GuestRecord) error {
		// What the parent does after a fork reuses the child's request ids.
		if isForked = hasPausedForChild && record.Step > child.StartStep; isForked {
			return catalog.ErrStop
		}
		if child != nil && record.Kind == history.KindPause && record.Step == child.StartStep {
			hasPausedForChild = true
		}
		return b.applyRecord(record)
	})
	switch {
	case err != nil || child == nil:
	case isForked:
		b.addViolation(DualRun, "it resumed at step %d, and so did grant %d on %q", b.step, child.GrantNumber, child.Host)
	case !b.isPaused || b.step != child.StartStep:
		b.addViolation(DualRun, "it ran until step %d, but grant %d on %q resumed at step %d, which is not its last pause",
			b.step, child.GrantNumber, child.Host, child.StartStep)
	}
	return err
}

func (b *bootChecker) applyRecord(record *history.GuestRecord) error {
	isOrdered := record.Step >= b.step
	if record.Kind == history.KindResume {
		isOrdered = record.Step == b.step && record.PreviousGrantNumber == b.incarnation.GrantNumber
	}
	if b.hasResumed && !isOrdered {
		b.addViolation(DualRun, "its state was replaced: step %d follows step %d", record.Step, b.step)
	}
	b.step, b.lastTime = record.Step, record.Time
	switch record.Kind {
	case history.KindSubmission:
		b.isPaused = false
		return b.applySubmission(&record.Submission)
	case history.KindCompletion:
		b.isPaused = false
		return b.applyCompletion(&record.Completion)
	case history.KindResume:
		b.hasResumed, b.isPaused = true, false
	case history.KindPause:
		b.isPaused = true
	case history.KindPhase:
		b.phase = record.Phase
	case history.KindMemoryMismatch:
		b.addViolation(MemoryMismatch, "the page at address %#x is corrupt at step %d", record.Address, record.Step)
	}
	return nil
}

func (b *bootChecker) applySubmission(submission *history.Submission) error {
	if submission.ID <= b.lastSubmittedID {
		b.addViolation(DualRun, "its state was replaced: request %s follows request %s", submission.ID, b.lastSubmittedID)
		return errCounterRollback
	}
	b.lastSubmittedID = submission.ID
	b.report.RequestCount++
	b.position++
	var pending *request
	if lastIndex := len(b.freeRequests) - 1; lastIndex >= 0 {
		pending, b.freeRequests = b.freeRequests[lastIndex], b.freeRequests[:lastIndex]
	} else {
		pending = new(request)
	}
	*pending = request{Submission: *submission, disk: b.bootDisks[submission.DiskIndex], blocks: pending.blocks[:0],
		submittedAt: b.position, submitTime: b.getTimestamp()}
	b.pending[submission.ID] = pending
	if submission.Operation != history.OperationFlush {
		pending.disk.beginRequest(pending)
	}
	return nil
}

func (b *bootChecker) applyCompletion(completion *history.Completion) error {
	b.position++
	pending := b.pending[completion.ID]
	if pending == nil || pending.hasFailed {
		b.addViolation(DuplicateCompletion, "disk index %d queue %d: used-ring entry for descriptor %d, which has no pending request, at step %d",
			completion.DiskIndex, completion.Queue, completion.Head, b.step)
		return nil
	}
	isSuccess := completion.Status == history.StatusOK
	if completion.Status == history.StatusUnset {
		b.addViolation(DuplicateCompletion, "disk %016x queue %d: used-ring entry for descriptor %d, whose request %s has no status",
			pending.disk.id, completion.Queue, completion.Head, completion.ID)
	} else if !isSuccess {
		b.report.GuestIOErrorCount++
	}
	if isSuccess && pending.Operation != history.OperationFlush && !pending.disk.isServing {
		pending.disk.beginServing(pending, b.getTimestamp(), b.report)
	}
	switch {
	case pending.Operation == history.OperationFlush:
	case pending.Operation == history.OperationWrite && isSuccess:
		pending.disk.completeWrite(pending, b.position)
	case pending.Operation == history.OperationWrite:
		pending.hasFailed = true
		return nil
	case !isSuccess:
		pending.disk.endRead(pending)
	case len(completion.Stamps) != len(pending.blocks):
		return fmt.Errorf("read %s has %d stamps, expected %d", completion.ID, len(completion.Stamps), len(pending.blocks))
	default:
		pending.disk.completeRead(pending, completion.Stamps, b.position, b.pending, b.report)
	}
	delete(b.pending, completion.ID)
	b.freeRequests = append(b.freeRequests, pending)
	return nil
}

// endBoot classifies the requests that are still pending.
func (b *bootChecker) endBoot(isLastBoot bool) {
	isFinished := b.phase == history.PhaseFinished
	// A guest that waited for its requests until the history ended was not lost with them.
	areRequestsDue := isFinished || (isLastBoot && b.phase >= history.PhaseDrain)
	var lostCount uint64
	for _, id := range slices.Sorted(maps.Keys(b.pending)) {
		pending := b.pending[id]
		switch pending.Operation {
		case history.OperationRead:
			pending.disk.endRead(pending)
		case history.OperationWrite:
			b.position++
			pending.disk.abandonedWrites = append(pending.disk.abandonedWrites, abandonedWrite{request: pending, endedAt: b.position})
		}
		switch {
		case pending.hasFailed:
		case areRequestsDue:
			b.addViolation(MissingCompletion, "disk %016x queue %d: %s %s at block %d never completed",
				pending.disk.id, pending.Queue, pending.Operation, id, pending.FirstBlock)
		default:
			lostCount++
		}
	}
	if !isFinished {
		last := b.incarnation
		b.report.LostRequestCount += lostCount
		b.report.LostGuests = append(b.report.LostGuests, LostGuest{VMID: last.VMID, VMName: last.VMName, Host: last.Host,
			GrantNumber: last.GrantNumber, Time: time.Unix(0, int64(b.lastTime+last.Clock.WallOffset)),
			WasPaused: b.isPaused, WasRestarted: !isLastBoot, PendingCount: lostCount})
	}
}
