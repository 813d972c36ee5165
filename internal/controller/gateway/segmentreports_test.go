package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"drainless/internal/rpc/nodepb"
)

func TestReplayedReportKeepsEveryFieldOfItsState(t *testing.T) {
	steady := &nodepb.SegmentReport{DiskId: 7, Index: 1, ConfigurationVersion: 3, IsVoting: true, LiveBytes: 4096}
	reports, fields := newSegmentReports(), steady.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field, changed := fields.Get(index), proto.CloneOf(steady)
		var value any
		switch current := changed.ProtoReflect().Get(field).Interface().(type) {
		case bool:
			value = !current
		case uint32:
			value = current + 1
		case uint64:
			value = current + 1
		case []byte:
			value = []byte{1}
		}
		if value == nil || field.Name() == "configuration" || field.Name() == "disk_id" || field.Name() == "index" {
			continue
		}
		changed.ProtoReflect().Set(field, protoreflect.ValueOf(value))
		for _, expected := range []*nodepb.SegmentReport{changed, steady} {
			reports.add(expected)
			require.Equal(t, 1, reports.count())
			require.True(t, proto.Equal(expected, reports.list()[0]), field.Name())
		}
	}
	reports.deleteDisk(steady.DiskId)
	require.Empty(t, reports.list())
}
