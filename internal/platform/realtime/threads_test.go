package realtime

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func listTestThreads(t *testing.T) Threads {
	threads, err := ListThreads(os.Getpid())
	require.NoError(t, err)
	require.Greater(t, len(threads), 1)
	return threads
}

func requirePolicy(t *testing.T, threads Threads, expected uint32) {
	for _, threadID := range threads {
		attributes, err := unix.SchedGetAttr(threadID, 0)
		require.NoError(t, err)
		require.Equal(t, expected, attributes.Policy)
	}
}

func TestRaiseAndLowerApplyToEveryThread(t *testing.T) {
	threads := listTestThreads(t)
	if err := threads.Raise(); !errors.Is(err, unix.EPERM) {
		require.NoError(t, err)
		requirePolicy(t, threads, unix.SCHED_RR)
	}
	threads.Lower()
	requirePolicy(t, threads, unix.SCHED_NORMAL)
}
