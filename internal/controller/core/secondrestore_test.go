package core_test

import (
	"fmt"
	"testing"
	"time"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/testing/knownissue"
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
		var violation error
		if state := c.GetVM("vm").State; state != coretest.StateRunning {
			violation = fmt.Errorf("the VM is in state %s after the second restore, expected %s", state, coretest.StateRunning)
		}
		knownissue.ExpectFailure(t, "second-restore-applies-old-stop", violation)
	})
}
