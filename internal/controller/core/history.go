package core

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

// The history has two parts. A resident attempt has its own record, in etcd and in
// Core.attempts. An archived one is only in the content of an archive in etcd, and
// the core has just that archive's index. No decision needs more of it than its id.
// journal/controller-memory.md has the measurements.
const (
	defaultArchiveSize = 256
	// residentSizeFactor times the archive size is the number of the latest attempts that stay resident.
	residentSizeFactor = 4
	// archiveChecksPerSize lets a backlog, as in the records of format version 1, shrink while attempts are added.
	archiveChecksPerSize = 8
	// maxArchiveBytes keeps an archive within one etcd transaction even if it is incompressible.
	maxArchiveBytes = 512 << 10
	// maxEvictionCount bounds the attempts and archives that one new attempt evicts.
	maxEvictionCount = 4
)

// ArchiveReader returns the attempts of an archive from etcd, or none if it has been evicted.
type ArchiveReader func(*record.Archive) ([]*apiv1.Migration, error)

func (c *Core) addArchive(archive *record.Archive) {
	c.archives.Set(archive.LastSequence, archive)
	c.archivedAttemptCount += len(archive.AttemptIds)
	c.lastSequence = max(c.lastSequence, archive.LastSequence)
}

// findArchive returns the archive that has an attempt, or nil.
func (c *Core) findArchive(attemptID uint64) (found *record.Archive) {
	c.archives.Reverse(func(_ uint64, archive *record.Archive) bool {
		if slices.Contains(archive.AttemptIds, attemptID) {
			found = archive
		}
		return found == nil
	})
	return found
}

// selectArchives returns a new slice, in the order of the last sequences.
func (c *Core) selectArchives(isSelected func(*record.Archive) bool) (selected []*record.Archive) {
	c.archives.Scan(func(_ uint64, archive *record.Archive) bool {
		if isSelected(archive) {
			selected = append(selected, archive)
		}
		return true
	})
	return selected
}

// hasRetries reports whether the request that started an attempt may still start others.
func (c *Core) hasRetries(a *attempt) bool {
	v := c.vms[a.VmId]
	return v != nil && v.Move != nil && v.Move.RequestId == a.RequestId
}

// canArchive is false for an attempt without a result, which its source can still
// complete or reopen, and for one through which an operator can cancel retries.
func (c *Core) canArchive(a *attempt) bool {
	return isFinal(a.State) && a.Result != nil && !c.hasRetries(a)
}

// archiveAttempts replaces the oldest resident attempts with an archive, in the current group, if they fill one.
func (c *Core) archiveAttempts() {
	archiveSize := cmp.Or(c.config.ArchiveSize, defaultArchiveSize)
	if c.lastSequence%uint64(max(archiveSize/archiveChecksPerSize, 1)) != 0 {
		return
	}
	var migrations []*apiv1.Migration
	totalBytes, isFull := 0, false
	c.residentAttempts.Scan(func(sequence uint64, a *attempt) bool {
		if c.lastSequence-sequence < uint64(residentSizeFactor*archiveSize) {
			return false
		}
		if c.canArchive(a) {
			if totalBytes += proto.Size(a.Migration); totalBytes <= maxArchiveBytes || len(migrations) == 0 {
				migrations = append(migrations, a.Migration)
			}
			isFull = len(migrations) == archiveSize || totalBytes > maxArchiveBytes
		}
		return !isFull
	})
	if !isFull {
		return
	}
	archive, content := record.NewArchive(migrations)
	c.addArchive(archive)
	c.save(archive)
	c.save(content)
	for _, migration := range migrations {
		c.deleteResidentAttempt(migration.Sequence)
	}
}

func (c *Core) deleteResidentAttempt(sequence uint64) {
	a, _ := c.residentAttempts.Delete(sequence)
	delete(c.attempts, a.Id)
	c.deleteRecord(a.stored)
}

// evictAttempts deletes the oldest final attempts beyond Config.MigrationHistory.
// An archive stays until that many remain without it.
func (c *Core) evictAttempts() {
	for range maxEvictionCount {
		excessCount := c.archivedAttemptCount + c.residentAttempts.Len() - c.openAttempts.Len() - c.config.MigrationHistory
		if excessCount <= 0 {
			return
		}
		_, archive, hasArchive := c.archives.Min()
		var oldest *attempt
		c.residentAttempts.Scan(func(sequence uint64, a *attempt) bool {
			if hasArchive && sequence > archive.FirstSequence {
				return false
			}
			if isFinal(a.State) {
				oldest = a
			}
			return oldest == nil
		})
		switch {
		case oldest != nil:
			c.deleteResidentAttempt(oldest.Sequence)
		case hasArchive && len(archive.AttemptIds) <= excessCount:
			c.archives.Delete(archive.LastSequence)
			c.archivedAttemptCount -= len(archive.AttemptIds)
			c.deleteRecord(archive)
			c.deleteRecord(&record.ArchiveContent{LastSequence: archive.LastSequence})
		default:
			return
		}
	}
}

// historyScan selects the first maxCount attempts that match, from minSequence to maxSequence.
type historyScan struct {
	minSequence, maxSequence uint64
	isDescending             bool
	maxCount                 int
	matches                  func(*apiv1.Migration) bool
}

func (s historyScan) compareSequences(a, b uint64) int {
	if s.isDescending {
		return cmp.Compare(b, a)
	}
	return cmp.Compare(a, b)
}

func (s historyScan) overlapsRange(firstSequence, lastSequence uint64) bool {
	return firstSequence <= s.maxSequence && lastSequence >= s.minSequence
}

// getStartSequence returns the sequence at which the scan enters an archive.
func (s historyScan) getStartSequence(archive *record.Archive) uint64 {
	if s.isDescending {
		return archive.LastSequence
	}
	return archive.FirstSequence
}

// mergeArchives adds the matches in archives to views, the scan's resident matches, and reorders archives.
// The ranges of the two parts overlap, as do those of archives, since attempts end in any order.
func (s historyScan) mergeArchives(views []*apiv1.Migration, archives []*record.Archive, readArchive ArchiveReader) ([]*apiv1.Migration, error) {
	slices.SortFunc(archives, func(a, b *record.Archive) int {
		return s.compareSequences(s.getStartSequence(a), s.getStartSequence(b))
	})
	for _, archive := range archives {
		if len(views) == s.maxCount && s.compareSequences(views[len(views)-1].Sequence, s.getStartSequence(archive)) < 0 {
			break
		}
		migrations, err := readArchive(archive)
		if err != nil {
			return nil, err
		}
		sortedCount, _ := slices.BinarySearchFunc(views, s.getStartSequence(archive), func(view *apiv1.Migration, sequence uint64) int {
			return s.compareSequences(view.Sequence, sequence)
		})
		for _, migration := range migrations {
			if s.overlapsRange(migration.Sequence, migration.Sequence) && s.matches(migration) {
				views = append(views, migration)
			}
		}
		slices.SortFunc(views[sortedCount:], func(a, b *apiv1.Migration) int { return s.compareSequences(a.Sequence, b.Sequence) })
		views = views[:min(len(views), s.maxCount)]
	}
	return views, nil
}
