// Package attempts keeps the migration attempts, and decides which are archived or deleted. A resident attempt
// has its own record, in etcd and in memory. No decision needs more of an archived one than its id.
package attempts

import (
	"cmp"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/archive"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
)

const (
	defaultArchiveSize = 256
	// residentSizeFactor times the archive size is the number of the latest attempts that stay resident.
	residentSizeFactor = 4
	// archiveChecksPerSize lets a backlog shrink while attempts are added.
	archiveChecksPerSize = 8
	// maxArchiveBytes keeps an archive within one etcd transaction even if it is incompressible.
	maxArchiveBytes = 512 << 10
	// maxEvictionCount bounds the attempts and archives that one new attempt evicts.
	maxEvictionCount = 4
)

// Attempt is what a Log needs of a resident attempt.
type Attempt interface {
	GetRecord() *record.Attempt
	GetId() uint64
	GetSequence() uint64
	GetState() apiv1.MigrationState
}

// Config is the environment and the settings of a Log.
type Config[A Attempt] struct {
	Writes *writes.Group
	// IsRetained reports whether a final attempt with a result must stay resident.
	IsRetained func(A) bool
	// BuildView returns a copy that shares nothing mutable with the attempt.
	BuildView func(A) *apiv1.Migration
	// ArchiveSize is the number of attempts in an archive. Zero selects defaultArchiveSize.
	ArchiveSize int
	// MaxCount is the number of final attempts that are kept.
	MaxCount int
}

// Log is the state of one leader's term.
type Log[A Attempt] struct {
	config Config[A]
	byID   map[uint64]A
	// Both are keyed by sequence.
	resident, open btree.Map[uint64, A]
	archives       archive.Index
	lastSequence   uint64
}

// Load returns a log with archives and no resident attempt.
func Load[A Attempt](config Config[A], archives []*record.Archive) *Log[A] {
	l := &Log[A]{config: config, byID: map[uint64]A{}}
	for _, value := range archives {
		l.archives.Add(value)
		l.lastSequence = max(l.lastSequence, value.LastSequence)
	}
	return l
}

// Get returns the resident attempt with id, or nil.
func (l *Log[A]) Get(id uint64) A { return l.byID[id] }

// IsArchived reports whether an archive has the attempt with id.
func (l *Log[A]) IsArchived(id uint64) bool { return l.archives.Find(id) != nil }

// GetNextSequence returns the sequence of the next attempt.
func (l *Log[A]) GetNextSequence() uint64 { return l.lastSequence + 1 }

// CountOpen returns the number of attempts that are not final.
func (l *Log[A]) CountOpen() int { return l.open.Len() }

// ListResident returns the resident attempts, oldest first.
func (l *Log[A]) ListResident() []A { return l.resident.Values() }

// ScanLatest yields the resident attempts, newest first.
func (l *Log[A]) ScanLatest(yield func(A) bool) {
	l.resident.Reverse(func(_ uint64, a A) bool { return yield(a) })
}

// Add makes an attempt resident.
func (l *Log[A]) Add(a A) {
	l.byID[a.GetId()] = a
	l.resident.Load(a.GetSequence(), a)
	l.lastSequence = max(l.lastSequence, a.GetSequence())
}

// MarkOpen counts a resident attempt as open, until MarkFinal.
func (l *Log[A]) MarkOpen(a A) { l.open.Set(a.GetSequence(), a) }

// MarkFinal follows the end of an open attempt.
func (l *Log[A]) MarkFinal(a A) { l.open.Delete(a.GetSequence()) }

// Trim follows the creation of an attempt. It deletes and archives older ones in the current group.
func (l *Log[A]) Trim() {
	l.evictAttempts()
	l.archiveAttempts()
}

// canArchive is false for an attempt without a result, which its source can still complete or reopen.
func (l *Log[A]) canArchive(a A) bool {
	return ownership.IsFinal(a.GetState()) && a.GetRecord().Migration.Result != nil && !l.config.IsRetained(a)
}

// archiveAttempts replaces the oldest resident attempts with an archive, in the current group, if they fill one.
func (l *Log[A]) archiveAttempts() {
	archiveSize := cmp.Or(l.config.ArchiveSize, defaultArchiveSize)
	if l.lastSequence%uint64(max(archiveSize/archiveChecksPerSize, 1)) != 0 {
		return
	}
	var migrations []*apiv1.Migration
	totalBytes, isFull := 0, false
	l.resident.Scan(func(sequence uint64, a A) bool {
		if l.lastSequence-sequence < uint64(residentSizeFactor*archiveSize) {
			return false
		}
		if l.canArchive(a) {
			if totalBytes += proto.Size(a.GetRecord().Migration); totalBytes <= maxArchiveBytes || len(migrations) == 0 {
				migrations = append(migrations, a.GetRecord().Migration)
			}
			isFull = len(migrations) == archiveSize || totalBytes > maxArchiveBytes
		}
		return !isFull
	})
	if !isFull {
		return
	}
	index, content := record.NewArchive(migrations)
	l.archives.Add(index)
	l.config.Writes.Create(index)
	l.config.Writes.Create(content)
	for _, migration := range migrations {
		l.deleteResidentAttempt(migration.Sequence)
	}
}

func (l *Log[A]) deleteResidentAttempt(sequence uint64) {
	a, _ := l.resident.Delete(sequence)
	delete(l.byID, a.GetId())
	l.config.Writes.Delete(a.GetRecord())
}

// evictAttempts deletes the oldest final attempts beyond Config.MaxCount.
// An archive stays until that many remain without it.
func (l *Log[A]) evictAttempts() {
	for range maxEvictionCount {
		excessCount := l.archives.GetAttemptCount() + l.resident.Len() - l.open.Len() - l.config.MaxCount
		if excessCount <= 0 {
			return
		}
		oldestArchive := l.archives.GetOldest()
		var oldestSequence uint64
		l.resident.Scan(func(sequence uint64, a A) bool {
			if oldestArchive != nil && sequence > oldestArchive.FirstSequence {
				return false
			}
			if ownership.IsFinal(a.GetState()) {
				oldestSequence = sequence
			}
			return oldestSequence == 0
		})
		switch {
		case oldestSequence != 0:
			l.deleteResidentAttempt(oldestSequence)
		case oldestArchive != nil && len(oldestArchive.AttemptIds) <= excessCount:
			l.archives.Remove(oldestArchive)
			l.config.Writes.Delete(oldestArchive)
			l.config.Writes.Delete(&record.ArchiveContent{LastSequence: oldestArchive.LastSequence})
		default:
			return
		}
	}
}
