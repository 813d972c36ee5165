// Package archive finds old migration attempts. They are packed into archives that stay
// in etcd, and memory has only an index of each. journal/measurements/controller-memory.md has the measurements.
package archive

import (
	"slices"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

// Reader returns the attempts of an archive from etcd, or none if it has been evicted.
type Reader func(*record.Archive) ([]*apiv1.Migration, error)

// Index is the set of archives. Its zero value is empty.
type Index struct {
	byLastSequence btree.Map[uint64, *record.Archive]
	attemptCount   int
}

// Add inserts an archive.
func (i *Index) Add(archive *record.Archive) {
	i.byLastSequence.Set(archive.LastSequence, archive)
	i.attemptCount += len(archive.AttemptIds)
}

// Remove deletes an archive that was added.
func (i *Index) Remove(archive *record.Archive) {
	i.byLastSequence.Delete(archive.LastSequence)
	i.attemptCount -= len(archive.AttemptIds)
}

// GetAttemptCount returns the number of attempts in all archives.
func (i *Index) GetAttemptCount() int { return i.attemptCount }

// GetOldest returns the archive with the lowest last sequence, or nil.
func (i *Index) GetOldest() *record.Archive {
	_, oldest, _ := i.byLastSequence.Min()
	return oldest
}

// Find returns the archive that has an attempt, or nil.
func (i *Index) Find(attemptID uint64) (found *record.Archive) {
	i.byLastSequence.Reverse(func(_ uint64, archive *record.Archive) bool {
		if slices.Contains(archive.AttemptIds, attemptID) {
			found = archive
		}
		return found == nil
	})
	return found
}

// Select returns a new slice, in the order of the last sequences.
func (i *Index) Select(isSelected func(*record.Archive) bool) (selected []*record.Archive) {
	i.byLastSequence.Scan(func(_ uint64, archive *record.Archive) bool {
		if isSelected(archive) {
			selected = append(selected, archive)
		}
		return true
	})
	return selected
}
