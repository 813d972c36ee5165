// Package summary condenses a store node's reports to one entry per replica group.
// The node and the controller must compute the same digests, so both use it.
package summary

import (
	"slices"

	"drainless/internal/rpc/nodepb"
)

// IsSteady reports whether a GroupSummary covers report. A promise without an acceptance
// does not matter here: the voter repeats it to any ballot.
func IsSteady(report *nodepb.SegmentReport) bool {
	return report.GroupKey != 0 && report.IsVoting && report.AcceptedBallot == 0 && report.AwaitedGrantNumber == 0
}

// HashSegment returns one replica's term of GroupSummary.digest.
func HashSegment(diskID uint64, index, version uint32) uint64 {
	return mixBits(mixBits(diskID) + uint64(index)<<32 + uint64(version))
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// Summarize returns the groups and the segments of a Hello for all reports of a node.
func Summarize(reports []*nodepb.SegmentReport) (groups []*nodepb.GroupSummary, segments []*nodepb.SegmentReport) {
	type tally struct {
		*nodepb.GroupSummary
		replicaCount, behindCount int
	}
	tallies := map[uint64]*tally{}
	for _, report := range reports {
		if !IsSteady(report) {
			continue
		}
		group := tallies[report.GroupKey]
		if group == nil {
			group = &tally{GroupSummary: &nodepb.GroupSummary{Key: report.GroupKey}}
			tallies[report.GroupKey], groups = group, append(groups, group.GroupSummary)
		}
		group.Digest += HashSegment(report.DiskId, report.Index, report.ConfigurationVersion)
		group.LiveBytes += report.LiveBytes
		if group.replicaCount++; report.IsBehind {
			group.behindCount++
		}
		group.IsBehind = 2*group.behindCount > group.replicaCount
	}
	for _, report := range reports {
		if !IsSteady(report) || report.IsBehind != tallies[report.GroupKey].IsBehind {
			segments = append(segments, report)
		}
	}
	return groups, segments
}

// SelectGroups returns the reports with which a node answers ListGroups. It reuses reports.
func SelectGroups(reports []*nodepb.SegmentReport, keys []uint64) []*nodepb.SegmentReport {
	return slices.DeleteFunc(reports, func(report *nodepb.SegmentReport) bool { return !slices.Contains(keys, report.GroupKey) })
}

// HasReports reports whether heartbeat must be sent at once.
func HasReports(heartbeat *nodepb.StoreHeartbeat) bool {
	return len(heartbeat.Segments)+len(heartbeat.ListedGroupKeys) > 0
}
