package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/virtualtime"
)

func TestReplayedHelloHasTheCurrentUptime(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		for uptime, expected := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second + time.Minute} {
			mirror := &hostMirror{}
			_, err := mirror.apply(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: &nodepb.HostHello{HandoffAddress: "host:1", UptimeNs: int64(uptime)}}})
			require.NoError(t, err)
			time.Sleep(time.Minute)
			require.EqualValues(t, expected, mirror.buildHello().GetHostMessage().GetHello().UptimeNs)
		}
	})
}
