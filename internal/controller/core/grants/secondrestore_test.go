package grants_test

import (
	"testing"
	"time"

	"drainless/internal/controller/core/coretest"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestStopWithoutAQuorumEndsNoLaterBootAfterASecondRestore(t *testing.T) {
	coretest.RunWithBothRestores(t, 2, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		c.CreateVM("vm", "host-0")
		c.StopAndWait("vm")
		earlierBackup := takeBackup()
		c.SwitchStores(c.Stores, nil)
		c.Hosts[0].FailsLaunches = true
		coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-0"})
		c.Sleep(2 * time.Second)
		c.StopAndWait("vm")
		laterBackup := takeBackup()

		c.RestoreEtcd(earlierBackup)
		c.SwitchStores(nil, c.Stores)
		c.Sleep(2 * time.Second)
		c.StartVM("vm", "host-1")
		c.RestoreEtcd(laterBackup)
		c.Sleep(20 * time.Second)
		require.Equal(t, coretest.StateRunning, c.GetVM("vm").State)
	})
}
