package nodepb

import (
	"iter"
	"math"
	"runtime"
	"slices"

	"drainless/internal/platform/parallel"
)

// A new leader gets a SnapshotReport of every replica of the fleet, and each would cost it and a gateway
// an allocation per snapshot. StoreHeartbeat.PackedSnapshots has the same reports as words.
const (
	// These are disk_id, index above the number of snapshots, retained_bytes and current_bytes.
	snapshotHeaderWordCount = 4
	// These are id, and exclusive_bytes above the bit of has_manifest.
	snapshotSpaceWordCount = 2
	// minPartWordCount is about 200 reports, which are worth a goroutine.
	minPartWordCount = 4096
)

// PackSnapshots moves the reports without manifests from Snapshots to PackedSnapshots. It needs AdmitStore.TakesPackedSnapshots.
func (x *StoreHeartbeat) PackSnapshots() {
	var remaining []*SnapshotReport
	wordCount := 0
	for _, report := range x.Snapshots {
		wordCount += snapshotHeaderWordCount + snapshotSpaceWordCount*len(report.Snapshots)
	}
	words := slices.Grow(x.PackedSnapshots, wordCount)
	for _, report := range x.Snapshots {
		if len(report.Manifests) > 0 {
			remaining = append(remaining, report)
			continue
		}
		words = append(words, report.DiskId, uint64(report.Index)<<32|uint64(len(report.Snapshots)), report.RetainedBytes, report.CurrentBytes)
		for _, space := range report.Snapshots {
			sizeWord := min(space.ExclusiveBytes, math.MaxInt64) << 1
			if space.HasManifest {
				sizeWord |= 1
			}
			words = append(words, space.Id, sizeWord)
		}
	}
	x.Snapshots, x.PackedSnapshots = remaining, words
}

// IterateSnapshotReports yields Snapshots, and then those of PackedSnapshots, each of which is valid until the next. It omits a truncated one.
func (x *StoreHeartbeat) IterateSnapshotReports() iter.Seq[*SnapshotReport] {
	return func(yield func(*SnapshotReport) bool) {
		for _, report := range x.Snapshots {
			if !yield(report) {
				return
			}
		}
		if len(x.PackedSnapshots) == 0 {
			return
		}
		var spaces []*SnapshotSpace
		report := &SnapshotReport{}
		for words := x.PackedSnapshots; len(words) >= snapshotHeaderWordCount; {
			report.DiskId, report.Index, report.RetainedBytes, report.CurrentBytes = words[0], uint32(words[1]>>32), words[2], words[3]
			count := int(uint32(words[1]))
			if words = words[snapshotHeaderWordCount:]; len(words) < snapshotSpaceWordCount*count {
				return
			}
			for len(spaces) < count {
				spaces = append(spaces, &SnapshotSpace{})
			}
			for _, space := range spaces[:count] {
				space.Id, space.ExclusiveBytes, space.HasManifest = words[0], words[1]>>1, words[1]&1 != 0
				words = words[snapshotSpaceWordCount:]
			}
			if report.Snapshots = spaces[:count]; !yield(report) {
				return
			}
		}
	}
}

// VisitSnapshotReports calls visit for each report of IterateSnapshotReports, with its index there.
// The calls for one disk are in order, and the others may be concurrent, since each has several cache misses in a large fleet's leader.
func (x *StoreHeartbeat) VisitSnapshotReports(visit func(index int, report *SnapshotReport)) {
	partCount := min((len(x.PackedSnapshots)+snapshotHeaderWordCount*len(x.Snapshots))/minPartWordCount+1, runtime.GOMAXPROCS(0))
	parallel.RunParts(partCount, func(part int) {
		index := 0
		for report := range x.IterateSnapshotReports() {
			if report.DiskId%uint64(partCount) == uint64(part) {
				visit(index, report)
			}
			index++
		}
	})
}

// CountSnapshotReports returns the length of IterateSnapshotReports.
func (x *StoreHeartbeat) CountSnapshotReports() (count int) {
	for range x.IterateSnapshotReports() {
		count++
	}
	return count
}
