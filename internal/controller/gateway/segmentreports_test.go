package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"drainless/internal/rpc/nodepb"
)

func listReports(reports segmentReports) []*nodepb.SegmentReport {
	hello := &nodepb.StoreHello{}
	reports.addToHello(hello)
	return slices.Collect(hello.IterateReports())
}

func TestReplayedReportKeepsEveryFieldOfItsState(t *testing.T) {
	steady := &nodepb.SegmentReport{DiskId: 7, Index: 1, ConfigurationVersion: 3, IsVoting: true, LiveBytes: 4096}
	reports, fields := newSegmentReports(nil), steady.ProtoReflect().Descriptor().Fields()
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
			require.True(t, proto.Equal(expected, listReports(reports)[0]), field.Name())
		}
	}
	reports.deleteDisk(steady.DiskId)
	require.Empty(t, listReports(reports))
}

func TestEachLeaderGetsPackedReports(t *testing.T) {
	steady := []*nodepb.SegmentReport{
		{DiskId: 7, Index: 1, ConfigurationVersion: 3, IsVoting: true, LiveBytes: 4096},
		{DiskId: 1 << 63, Index: 15, ConfigurationVersion: 1 << 31, IsVoting: true},
	}
	behind := &nodepb.SegmentReport{DiskId: 8, ConfigurationVersion: 1, IsVoting: true, IsBehind: true}
	g := New(Config{})
	s := &session[nodepb.StoreMessage, nodepb.StoreCommand]{gateway: g, mirror: &storeMirror{}, isSending: true}
	message := &nodepb.StoreMessage{Body: &nodepb.StoreMessage_Hello{Hello: &nodepb.StoreHello{
		Address: "store:1", Position: &nodepb.StorePosition{}, Segments: []*nodepb.SegmentReport{steady[1], behind, steady[0]},
	}}}
	// The first leader gets the node's own Hello, and the others a replay.
	for range 2 {
		link := newOpenLink(t)
		g.link.Store(link)
		require.NoError(t, s.relayMessage(message))
		require.NotNil(t, (<-link.queue).GetPositionReport())
		hello := (<-link.queue).GetStoreMessage().GetHello()
		require.NotEmpty(t, hello.SteadySegments)
		require.True(t, proto.Equal(&nodepb.StoreHello{Segments: append([]*nodepb.SegmentReport{behind}, steady...)}, &nodepb.StoreHello{Segments: slices.Collect(hello.IterateReports())}))
		message = &nodepb.StoreMessage{Body: &nodepb.StoreMessage_Heartbeat{Heartbeat: &nodepb.StoreHeartbeat{}}}
	}
}
