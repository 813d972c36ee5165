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
