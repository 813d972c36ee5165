package nodepb

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// steadyReportWordCount is the length of one SteadyReport in StoreHello.SteadySegments.
const steadyReportWordCount = 3

// SteadyReport is the SegmentReport of a voter with nothing else to report, in a tenth of its memory.
type SteadyReport struct {
	DiskID, LiveBytes uint64
	Index, Version    uint32
}

// BuildMessage returns r as a message.
func (r SteadyReport) BuildMessage() *SegmentReport {
	return &SegmentReport{DiskId: r.DiskID, Index: r.Index, ConfigurationVersion: r.Version, IsVoting: true, LiveBytes: r.LiveBytes}
}

// ConvertToSteady reports whether steady has all of x.
func (x *SegmentReport) ConvertToSteady() (steady SteadyReport, isSteady bool) {
	steady = SteadyReport{DiskID: x.DiskId, LiveBytes: x.LiveBytes, Index: x.Index, Version: x.ConfigurationVersion}
	// Any other field, even one that this build does not know, makes x longer.
	return steady, x.IsVoting && proto.Size(x) == steady.computeMessageBytes()
}

// computeMessageBytes returns the proto.Size of BuildMessage, without its allocation. Each of the fields has a tag of one byte.
func (r SteadyReport) computeMessageBytes() (messageBytes int) {
	if r.DiskID != 0 {
		messageBytes = 1 + protowire.SizeFixed64()
	}
	for _, value := range [...]uint64{uint64(r.Index), uint64(r.Version), protowire.EncodeBool(true), r.LiveBytes} {
		if value != 0 {
			messageBytes += 1 + protowire.SizeVarint(value)
		}
	}
	return messageBytes
}

// AddSteadyReports appends to x.SteadySegments.
func (x *StoreHello) AddSteadyReports(reports ...SteadyReport) {
	x.SteadySegments = slices.Grow(x.SteadySegments, steadyReportWordCount*len(reports))
	for _, report := range reports {
		x.SteadySegments = append(x.SteadySegments, report.DiskID, uint64(report.Index)<<32|uint64(report.Version), report.LiveBytes)
	}
}

// IterateSteadyReports yields those of x.SteadySegments.
func (x *StoreHello) IterateSteadyReports() iter.Seq[SteadyReport] {
	return func(yield func(SteadyReport) bool) {
		for words := x.SteadySegments; len(words) >= steadyReportWordCount; words = words[steadyReportWordCount:] {
			if !yield(SteadyReport{DiskID: words[0], Index: uint32(words[1] >> 32), Version: uint32(words[1]), LiveBytes: words[2]}) {
				return
			}
		}
	}
}

// CountReports counts both Segments and SteadySegments.
func (x *StoreHello) CountReports() int {
	return len(x.Segments) + len(x.SteadySegments)/steadyReportWordCount
}

// IterateReports yields Segments, and then a new message for each of SteadySegments.
func (x *StoreHello) IterateReports() iter.Seq[*SegmentReport] {
	return func(yield func(*SegmentReport) bool) {
		for _, report := range x.Segments {
			if !yield(report) {
				return
			}
		}
		for report := range x.IterateSteadyReports() {
			if !yield(report.BuildMessage()) {
				return
			}
		}
	}
}

// PackReports moves the steady reports of Segments to SteadySegments.
func (x *StoreHello) PackReports() {
	x.SteadySegments = slices.Grow(x.SteadySegments, steadyReportWordCount*len(x.Segments))
	x.Segments = slices.DeleteFunc(x.Segments, func(report *SegmentReport) bool {
		steady, isSteady := report.ConvertToSteady()
		if isSteady {
			x.AddSteadyReports(steady)
		}
		return isSteady
	})
}
