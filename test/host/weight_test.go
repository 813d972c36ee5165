package host

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/realtime"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

func requireNiceValue(t *testing.T, pid, expected int) {
	threads, err := realtime.ListThreads(pid)
	require.NoError(t, err)
	for _, threadID := range threads {
		if priority, err := unix.Getpriority(unix.PRIO_PROCESS, threadID); err == nil {
			require.Equal(t, expected, 20-priority, "thread %d of process %d", threadID, pid)
		}
	}
	if group, err := os.ReadFile(fmt.Sprintf("/proc/%d/autogroup", pid)); err == nil {
		require.Contains(t, string(group), fmt.Sprintf("nice %d\n", expected))
	}
}

func TestDaemonsHaveMoreCPUWeightThanGuests(t *testing.T) {
	if output, _ := exec.CommandContext(t.Context(), "nice", "-n", "-15", "nice").Output(); string(output) != "-15\n" {
		t.Skip("needs a nice value of 0, and CAP_SYS_NICE or an RLIMIT_NICE of 35")
	}
	c := clustertest.StartLoaded(t, cluster.Config{})
	guestPIDs, err := c.ListGuestPIDs()
	require.NoError(t, err)
	require.Len(t, guestPIDs, 1)
	requireNiceValue(t, guestPIDs[0], 0)

	c.MigrateAndWait("host-1") // A pause changes the agents' scheduling class.
	for role, expected := range map[pki.Role]int{pki.RoleHost: -10, pki.RoleStore: -15, pki.RoleController: -15} {
		for _, node := range c.GetNodes(role) {
			requireNiceValue(t, node.GetPID(), expected)
		}
	}
	c.FinishAndCheck()
}
