package archive

import (
	"cmp"
	"slices"

	apiv1 "drainless/api/v1"

	"drainless/internal/controller/record"
)

// Scan selects the first MaxCount attempts that match, from MinSequence to MaxSequence.
type Scan struct {
	MinSequence, MaxSequence uint64
	IsDescending             bool
	MaxCount                 int
	Matches                  func(*apiv1.Migration) bool
}

func (s Scan) compareSequences(a, b uint64) int {
	if s.IsDescending {
		return cmp.Compare(b, a)
	}
	return cmp.Compare(a, b)
}

// OverlapsRange reports whether the scan includes a sequence from firstSequence to lastSequence.
func (s Scan) OverlapsRange(firstSequence, lastSequence uint64) bool {
	return firstSequence <= s.MaxSequence && lastSequence >= s.MinSequence
}

// getStartSequence returns the sequence at which the scan enters an archive.
func (s Scan) getStartSequence(archive *record.Archive) uint64 {
	if s.IsDescending {
		return archive.LastSequence
	}
	return archive.FirstSequence
}

// MergeArchives adds the matches in archives to views, the scan's resident matches, and reorders archives.
// The ranges of the two parts overlap, as do those of archives, since attempts end in any order.
func (s Scan) MergeArchives(views []*apiv1.Migration, archives []*record.Archive, readArchive Reader) ([]*apiv1.Migration, error) {
	slices.SortFunc(archives, func(a, b *record.Archive) int {
		return s.compareSequences(s.getStartSequence(a), s.getStartSequence(b))
	})
	for _, archive := range archives {
		if len(views) == s.MaxCount && s.compareSequences(views[len(views)-1].Sequence, s.getStartSequence(archive)) < 0 {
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
			if s.OverlapsRange(migration.Sequence, migration.Sequence) && s.Matches(migration) {
				views = append(views, migration)
			}
		}
		slices.SortFunc(views[sortedCount:], func(a, b *apiv1.Migration) int { return s.compareSequences(a.Sequence, b.Sequence) })
		views = views[:min(len(views), s.MaxCount)]
	}
	return views, nil
}

// MatchesFilter reports whether filter selects m.
func MatchesFilter(m *apiv1.Migration, filter *apiv1.ListMigrationsRequest) bool {
	return m.Sequence > filter.AfterSequence &&
		(filter.VmName == "" || m.VmName == filter.VmName) &&
		(filter.Host == "" || m.Source == filter.Host || m.Destination == filter.Host) &&
		(filter.DrainId == 0 || m.DrainId == filter.DrainId) &&
		(len(filter.States) == 0 || slices.Contains(filter.States, m.State))
}

// FilterArchives removes, in place, the archives whose hashes show that no attempt in them matches filter.
func FilterArchives(archives []*record.Archive, filter *apiv1.ListMigrationsRequest) []*record.Archive {
	requireAnyHash := func(hashes ...uint32) {
		archives = slices.DeleteFunc(archives, func(archive *record.Archive) bool { return !slices.ContainsFunc(hashes, archive.HasFilterHash) })
	}
	if filter.VmName != "" {
		requireAnyHash(record.HashVMName(filter.VmName))
	}
	if filter.Host != "" {
		requireAnyHash(record.HashHostName(filter.Host))
	}
	if filter.DrainId != 0 {
		requireAnyHash(record.HashDrainID(filter.DrainId))
	}
	if len(filter.States) > 0 {
		var stateHashes []uint32
		for _, state := range filter.States {
			stateHashes = append(stateHashes, record.HashState(state))
		}
		requireAnyHash(stateHashes...)
	}
	return archives
}
