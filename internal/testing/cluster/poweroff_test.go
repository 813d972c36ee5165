package cluster

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/presence"
)

func TestPowerOffWaitsUntilNoLauncherAnswers(t *testing.T) {
	socket, err := presence.Listen(t.Context(), LoopbackIP+":0")
	require.NoError(t, err)
	var hasExited atomic.Bool
	time.AfterFunc(50*time.Millisecond, func() {
		hasExited.Store(true)
		socket.Close()
	})
	waitForLaunchers(socket.LocalAddr().String())
	require.True(t, hasExited.Load())
}
