package process

import (
	"context"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestThrottledProcessStopsAndResumesOrGetsItsSignal(t *testing.T) {
	for _, signal := range []syscall.Signal{0, syscall.SIGTERM, syscall.SIGKILL} {
		command := exec.CommandContext(t.Context(), "sleep", "600")
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // It reports the signal.
		waitForState := func(expected string) {
			process, err := procfs.NewProc(command.Process.Pid)
			require.NoError(t, err)
			require.Eventually(t, func() bool {
				status, err := process.Stat()
				return err == nil && status.State == expected
			}, time.Minute, time.Millisecond)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var throttle errgroup.Group
		throttle.Go(func() error { return ThrottleThreads(ctx, []int{command.Process.Pid}, func() float64 { return 0.9 }) })
		waitForState("t")
		if signal == 0 {
			cancel()
			require.NoError(t, throttle.Wait())
			waitForState("S")
		} else {
			require.NoError(t, command.Process.Signal(signal))
			require.ErrorContains(t, throttle.Wait(), "with ptrace") // Only the exit ends the call.
		}
	}
}
