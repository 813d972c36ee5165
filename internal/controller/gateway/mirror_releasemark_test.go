package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
)

func TestReplayedHelloHasTheLastReleaseMark(t *testing.T) {
	mirror := &hostMirror{}
	for _, message := range []*nodepb.HostMessage{
		{Body: &nodepb.HostMessage_Hello{Hello: &nodepb.HostHello{HandoffAddress: "host:1", ReleaseMark: &nodepb.ReleaseMark{}}}},
		{Body: &nodepb.HostMessage_ReleaseMark{ReleaseMark: &nodepb.ReleaseMark{Sequence: 1, WaveId: 7}}},
	} {
		_, err := mirror.apply(message)
		require.NoError(t, err)
	}
	require.EqualValues(t, 7, mirror.buildHello().GetHostMessage().GetHello().ReleaseMark.WaveId)
}

func TestReplayedHelloHasAStoreNodesLastReleaseMarks(t *testing.T) {
	mirror, mark := &storeMirror{}, &nodepb.ReleaseMark{Sequence: 1, Holder: "store-0", Permit: make([]byte, maxDescriptionBytes)}
	hello := &nodepb.StoreHello{Address: "store:1", Position: &nodepb.StorePosition{}, ReleaseMarks: &nodepb.ReleaseMarks{}}
	_, err := mirror.apply(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Hello{Hello: hello}})
	require.NoError(t, err)
	require.NotNil(t, mirror.buildHello().GetStoreMessage().GetHello().ReleaseMarks)
	for _, heartbeat := range []*nodepb.StoreHeartbeat{{ReleaseMarks: hello.ReleaseMarks.WithMark(mark)}, {}} {
		_, err = mirror.apply(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Heartbeat{Heartbeat: heartbeat}})
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, mirror.buildHello().GetStoreMessage().GetHello().ReleaseMarks.FindMark("store-0").Sequence)

	mark.Permit = make([]byte, maxKeptMarkBytes)
	_, err = mirror.apply(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Heartbeat{Heartbeat: &nodepb.StoreHeartbeat{ReleaseMarks: hello.ReleaseMarks.WithMark(mark)}}})
	require.ErrorContains(t, err, "release marks have")
}
