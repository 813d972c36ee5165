package gateway

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

type segmentKey struct {
	diskID uint64
	index  uint32
}

// segmentReport is a nodepb.SegmentReport. Nearly all are of a voter with nothing else to say, and need no message.
type segmentReport struct {
	version   uint32
	liveBytes uint64
}

// segmentReports has the latest report of each replica of one store node.
type segmentReports struct {
	steady map[segmentKey]segmentReport
	others map[segmentKey]*nodepb.SegmentReport
}

func newSegmentReports() segmentReports {
	return segmentReports{steady: map[segmentKey]segmentReport{}, others: map[segmentKey]*nodepb.SegmentReport{}}
}

func (r segmentReport) buildMessage(key segmentKey) *nodepb.SegmentReport {
	return &nodepb.SegmentReport{DiskId: key.diskID, Index: key.index, ConfigurationVersion: r.version, IsVoting: true, LiveBytes: r.liveBytes}
}

func (s segmentReports) count() int { return len(s.steady) + len(s.others) }

func (s segmentReports) add(report *nodepb.SegmentReport) {
	if report.Description != nil || report.Configuration != nil {
		// Both answer a command. The next leader asks for them again, as after a Hello of the node itself.
		report = proto.CloneOf(report)
		report.Description, report.Configuration = nil, nil
	}
	key, compact := segmentKey{report.DiskId, report.Index}, segmentReport{report.ConfigurationVersion, report.LiveBytes}
	// Any other field, even one that this build does not know, makes report longer.
	if report.IsVoting && proto.Size(report) == proto.Size(compact.buildMessage(key)) {
		s.steady[key] = compact
		delete(s.others, key)
	} else {
		s.others[key] = report
		delete(s.steady, key)
	}
}

func (s segmentReports) deleteDisk(diskID uint64) {
	for index := range uint32(vdisk.MaxSegmentCount) {
		delete(s.steady, segmentKey{diskID, index})
		delete(s.others, segmentKey{diskID, index})
	}
}

// list sorts the reports, which the leader would otherwise do under its lock.
func (s segmentReports) list() []*nodepb.SegmentReport {
	reports := slices.AppendSeq(make([]*nodepb.SegmentReport, 0, s.count()), maps.Values(s.others))
	for key, report := range s.steady {
		reports = append(reports, report.buildMessage(key))
	}
	slices.SortFunc(reports, func(a, b *nodepb.SegmentReport) int {
		return cmp.Or(cmp.Compare(a.DiskId, b.DiskId), cmp.Compare(a.Index, b.Index))
	})
	return reports
}
