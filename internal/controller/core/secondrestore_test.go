package core_test

import (
	"fmt"
	"testing"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/testing/knownissue"
)

func TestStopWithoutAQuorumEndsNoLaterBootAfterASecondRestore(t *testing.T) {
	runWithBothRestores(t, 2, 3, func(t *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		c.createVM("vm", "host-0")
		c.stopAndWait("vm")
		earlierBackup := takeBackup()
		c.switchStores(c.stores, nil)
		c.hosts[0].FailsLaunches = true
		mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-0"})
		c.sleep(2 * time.Second)
		c.stopAndWait("vm")
		laterBackup := takeBackup()

		c.restoreEtcd(earlierBackup)
		c.switchStores(nil, c.stores)
		c.sleep(2 * time.Second)
		c.startVM("vm", "host-1")
		c.restoreEtcd(laterBackup)
		c.sleep(20 * time.Second)
		var violation error
		if state := c.getVM("vm").State; state != stateRunning {
			violation = fmt.Errorf("the VM is in state %s after the second restore, expected %s", state, stateRunning)
		}
		knownissue.ExpectFailure(t, "second-restore-applies-old-stop", violation)
	})
}
