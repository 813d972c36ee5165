package waves

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStallTimeoutFailsAHostWithAFrozenVMM(t *testing.T) {
	c := startCluster(t, 2)
	c.fillHosts(1, 1)
	guestPIDs, err := c.ListGuestPIDs()
	require.NoError(t, err)
	require.Len(t, guestPIDs, 1)
	require.NoError(t, syscall.Kill(guestPIDs[0], syscall.SIGSTOP))
	defer syscall.Kill(guestPIDs[0], syscall.SIGCONT) //nolint:errcheck // The cluster's end kills it anyway.
	c.startWave(1, "--stall-timeout 3s --attempts 5").waitForExit(1)
	require.Less(t, len(c.listMigrations()), 5, c.listWaveHosts()[0].Reason)
}

func TestDrainedHostHasNoVMMLeft(t *testing.T) {
	c := startCluster(t, 2)
	c.fillHosts(1, 4)
	for _, name := range []string{"host-0", "host-1", "host-0"} {
		c.runCommand(0, "host drain %s --max-pause 30s", name)
		require.True(t, c.GetHost(name).IsSafeToReboot)
		guestPIDs, err := c.ListGuestPIDs()
		require.NoError(t, err)
		require.Len(t, guestPIDs, 4)
		c.runCommand(0, "host uncordon %s", name)
	}
}
