package ownership

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
)

func TestDrainFailsAndNamesALostVM(t *testing.T) {
	c := startCluster(t, cluster.Config{EnableFaults: true})
	pid := c.listGuestPIDs()[0]
	c.OnPhase(fault.PhasePrecopy, func() {
		assert.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	})
	c.requireFailure("host drain host-0"+longPauseFlag, `1 VM was lost during the drain: db on host-0.*vm start`)
	require.Equal(t, stateLost, c.GetVM("db").State)
	require.Contains(t, c.runLine("host drain host-0"), "Safe to reboot")
}
