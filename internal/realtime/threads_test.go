package realtime

import (
	"errors"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// getPolicies returns the set of policies that the threads of a process have.
func getPolicies(t require.TestingT, pid int) map[uint32]bool {
	threads, err := ListThreads(pid)
	require.NoError(t, err)
	policies := map[uint32]bool{}
	for _, threadID := range threads {
		if attributes, err := unix.SchedGetAttr(threadID, 0); !errors.Is(err, unix.ESRCH) {
			require.NoError(t, err)
			policies[attributes.Policy] = true
		}
	}
	return policies
}

func requireRaised(t testing.TB, err error) {
	if errors.Is(err, unix.EPERM) {
		t.Skip("needs CAP_SYS_NICE or an RLIMIT_RTPRIO of 2")
	}
	require.NoError(t, err)
}

func TestGuestIsRaisedAndLowered(t *testing.T) {
	guest := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, guest.Start())
	t.Cleanup(func() { _ = guest.Wait() }) // It is killed.
	threads, err := ListThreads(guest.Process.Pid)
	require.NoError(t, err)
	requireRaised(t, threads.Raise())
	require.Equal(t, map[uint32]bool{unix.SCHED_RR: true}, getPolicies(t, guest.Process.Pid))
	threads.Lower()
	require.Equal(t, map[uint32]bool{unix.SCHED_NORMAL: true}, getPolicies(t, guest.Process.Pid))
}
