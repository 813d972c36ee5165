package gateway

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
)

type segmentKey struct {
	diskID uint64
	index  uint32
}

// segmentReports has the latest report of each replica of one store node.
type segmentReports struct {
	// steady has nearly all, in the order of compareSegments. A map would take three times the memory.
	steady []nodepb.SteadyReport
	others map[segmentKey]*nodepb.SegmentReport
}

func compareSegments(a, b nodepb.SteadyReport) int {
	return cmp.Or(cmp.Compare(a.DiskID, b.DiskID), cmp.Compare(a.Index, b.Index))
}

// newSegmentReports sorts reports, which makes each add an append, and spares the leader a sort under its lock.
func newSegmentReports(reports []*nodepb.SegmentReport) segmentReports {
	slices.SortStableFunc(reports, func(a, b *nodepb.SegmentReport) int {
		return cmp.Or(cmp.Compare(a.DiskId, b.DiskId), cmp.Compare(a.Index, b.Index))
	})
	s := segmentReports{steady: make([]nodepb.SteadyReport, 0, len(reports)), others: map[segmentKey]*nodepb.SegmentReport{}}
	for _, report := range reports {
		s.add(report)
	}
	return s
}

func (s *segmentReports) count() int { return len(s.steady) + len(s.others) }

func (s *segmentReports) add(report *nodepb.SegmentReport) {
	if report.Description != nil || report.Configuration != nil {
		// Both answer a command. The next leader asks for them again, as after a Hello of the node itself.
		report = proto.CloneOf(report)
		report.Description, report.Configuration = nil, nil
	}
	steady, isSteady := report.ConvertToSteady()
	key := segmentKey{report.DiskId, report.Index}
	switch index, exists := slices.BinarySearchFunc(s.steady, steady, compareSegments); {
	case isSteady && exists:
		s.steady[index] = steady
	case isSteady:
		s.steady = slices.Insert(s.steady, index, steady)
		delete(s.others, key)
	case exists:
		s.steady, s.others[key] = slices.Delete(s.steady, index, index+1), report
	default:
		s.others[key] = report
	}
}

func (s *segmentReports) deleteDisk(diskID uint64) {
	s.steady = slices.DeleteFunc(s.steady, func(report nodepb.SteadyReport) bool { return report.DiskID == diskID })
	maps.DeleteFunc(s.others, func(key segmentKey, _ *nodepb.SegmentReport) bool { return key.diskID == diskID })
}

func (s *segmentReports) addToHello(hello *nodepb.StoreHello) {
	hello.Segments = slices.Collect(maps.Values(s.others))
	hello.AddSteadyReports(s.steady...)
}
