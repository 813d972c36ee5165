package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/nodepb"
)

func TestReleaseMarkHasItsOwnSizeLimit(t *testing.T) {
	for runnerBytes, isAccepted := range map[int]bool{500: true, maxDescriptionBytes: false} {
		hello := &nodepb.HostHello{
			HandoffAddress: "host:1", FailureDomain: strings.Repeat("d", maxDescriptionBytes-40),
			ReleaseMark: &nodepb.ReleaseMark{Permit: make([]byte, runnerBytes)},
		}
		var mirror hostMirror
		_, err := mirror.apply(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: hello}})
		if !isAccepted {
			require.ErrorContains(t, err, "release mark")
			continue
		}
		require.NoError(t, err)
		require.Len(t, mirror.buildHello().GetHostMessage().GetHello().GetReleaseMark().GetPermit(), runnerBytes)
	}
}
