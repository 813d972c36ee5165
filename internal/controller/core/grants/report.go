package grants

import (
	"cmp"
	"errors"
	"slices"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

const (
	// maxEndedGrantsCount bounds record.Disk.EndedGrants. A cold start asks a host whose entry was dropped.
	maxEndedGrantsCount = 32
	maxStoreStateBytes  = 16 << 10
)

// RecordEndedGrants is for a report without a copy. A copy raises its host's grant floor, so the report of its end is a
// binding answer. That answer stays true whatever the records lose later, and a cold start can use it while the host is down.
func (s *Set) RecordEndedGrants(host *record.Host, report *nodepb.CopyReport) {
	if report.HasDamagedRecord || report.GrantNumber == 0 {
		return
	}
	for _, l := range s.ledgers {
		// The floor binds the host only for this VM, and a number above the recorded ones may yet go to another VM.
		if report.GrantNumber > l.getRecordedNumber() || nodepb.HasGrantEnded(l.endedGrants, host.Name, host.BootId, report.GrantNumber) {
			continue
		}
		l.addEndedGrant(host.Name, host.BootId, report.GrantNumber)
		// The destination's fence removes a source's grant from the replicas, so a handoff needs no write.
		if report.HasEndedHere || report.GrantNumber > s.record.Owner.GetGrantNumber() {
			l.editRecord().EndedGrants = l.endedGrants
		}
	}
}

func (l *Ledger) addEndedGrant(hostName string, bootID uint64, lastNumber uint32) {
	// The record and queued assignments share the old slice.
	entries := slices.DeleteFunc(slices.Clone(l.endedGrants), func(entry *nodepb.EndedGrants) bool {
		return entry.Host == hostName && entry.BootId == bootID
	})
	entries = append(entries, &nodepb.EndedGrants{Host: hostName, BootId: bootID, LastNumber: lastNumber})
	slices.SortStableFunc(entries, func(a, b *nodepb.EndedGrants) int { return cmp.Compare(b.LastNumber, a.LastNumber) })
	l.endedGrants = entries[:min(len(entries), maxEndedGrantsCount)]
}

// HasOwnerReportedEnd requires an Owner in the record. The replicas list any later grant of its host.
func (s *Set) HasOwnerReportedEnd() bool {
	owner := s.record.Owner
	return slices.ContainsFunc(s.ledgers, func(l *Ledger) bool {
		return nodepb.HasGrantEnded(l.endedGrants, owner.Host, owner.BootId, owner.GrantNumber)
	})
}

// SaveStoreStates takes the store states in the report of an ended copy, if that was the owner or the target of the cold start.
func (s *Set) SaveStoreStates(hostName string, report *nodepb.CopyReport) (err error) {
	owner, target, exactNumber := s.record.Owner, s.record.Start.GetTarget(), report.GrantNumber
	isOwner := owner.GetHost() == hostName && owner.GrantNumber == report.GrantNumber
	isTarget := report.HasEndedHere && target.GetHost() == hostName && target.AttemptId == report.AttemptId && target.GrantNumber == report.GrantNumber
	if !isOwner && !isTarget {
		return nil
	}
	if isOwner && report.HasEndedHere && s.record.IsActive && !s.IsStale() && target.GetGrantNumber() <= report.GrantNumber {
		// The copy had the right to run until its end, so the later grants are those of failed attempts.
		exactNumber = s.record.LastGrantNumber
	}
	for index, state := range report.StoreStates[:min(len(report.StoreStates), len(s.ledgers))] {
		err = errors.Join(err, s.ledgers[index].saveStoreState(state, exactNumber))
	}
	return err
}

// saveStoreState keeps the latest positions that the disk's users were acknowledged, in whatever order their states
// arrive. Nobody else may know them, so they go to the next user. exactNumber is the argument of MergeStoreState.
func (l *Ledger) saveStoreState(state []byte, exactNumber uint32) error {
	if len(state) == 0 || len(state) > maxStoreStateBytes {
		return apicall.NewInvalidError("the store state of disk %q has %d bytes, expected 1 to %d", l.disk.Name, len(state), maxStoreStateBytes)
	}
	if err := l.config.Storage.MergeStoreState(l.disk, state, exactNumber); err != nil {
		return apicall.NewInvalidError("disk %q: %v", l.disk.Name, err)
	}
	return nil
}

// SkipUnusedGrant keeps the disks' positions exact across a grant under which nothing has used them.
func (s *Set) SkipUnusedGrant(number uint32) {
	for _, l := range s.ledgers {
		l.disk.SkipUnusedGrants(number-1, number)
	}
}

// CollectFinalPositions is the last step of a stop. It asks the replicas of each disk whose last user has left no
// exact positions, and reports whether a quorum has answered or the requests have timed out. If not, it queues the VM later.
func (s *Set) CollectFinalPositions() (isDone bool) {
	for _, l := range s.ledgers {
		if !s.isCollectingPositions && l.isReconciled() && l.disk.OperatorGrantNumber == 0 && l.disk.ExactGrantNumber < l.getLastNumber() {
			s.pendingCollectionCount++
			s.config.Storage.CollectFinalPositions(l.disk, l.getLastNumber(), func() {
				s.pendingCollectionCount--
				s.vm.QueueReconcile()
			})
		}
	}
	s.isCollectingPositions = s.pendingCollectionCount > 0
	return !s.isCollectingPositions
}
