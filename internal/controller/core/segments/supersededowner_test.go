package segments_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/testing/knownissue"
)

// The grant of the open migration supersedes the owner's, with neither a start nor a restore.
func TestAdmissionCanBeCorrectedIfAWronglyConfirmedSourceKeepsItsVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.WaitForRedundancy()
	runningGrantNumber := c.GetVM("vm").GrantNumber
	c.SetTransferTime(time.Hour)
	c.StartMigration("vm", "host-1")
	c.Sleep(time.Second)
	c.ConfirmRunningHostDown(c.Hosts[0])
	admission := admitUnverifiedReplica(c)
	c.ReconnectHost(c.Hosts[0])
	require.Equal(t, runningGrantNumber, c.WaitForVMState("vm", apiv1.VmState_VM_STATE_RUNNING).GrantNumber)
	var violation error
	for _, superseded := range admission.SupersededGrants {
		if superseded.GrantNumber >= runningGrantNumber && !superseded.IsProvisional {
			violation = errors.New("the node refuses the owner's position until it restarts")
		}
	}
	knownissue.ExpectFailure(t, "forgotten-start-supersedes-running-owner", violation)
}
