package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

func TestRebootDoesNotUndoAPendingStop(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createVM("vm", "host-0")
	c.setReachable(c.hosts[0], false)
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm"})
	requireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true}, codes.FailedPrecondition, "is stopping")
	c.setReachable(c.hosts[0], true)
	c.waitForVMState("vm", apiv1.VmState_VM_STATE_STOPPED)
	c.requireRunningHosts(created)
}

func TestPendingDeletionKeepsItsChoiceOfDisks(t *testing.T) {
	for deleteDisks, expectedDiskCount := range map[bool]int{false: 1, true: 0} {
		c := newCluster(t, 1, 1, 3)
		c.createVM("vm", "host-0")
		c.setReachable(c.hosts[0], false)
		requestDeletion := func(deleteDisks bool) (err error) {
			c.term.apply(func(leader *core.Core) {
				_, err = leader.DeleteVM(&apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: deleteDisks})
			})
			return err
		}
		require.NoError(t, requestDeletion(deleteDisks))
		require.ErrorContains(t, requestDeletion(!deleteDisks), "already being deleted")
		require.NoError(t, requestDeletion(deleteDisks))
		c.setReachable(c.hosts[0], true)
		c.waitForVMCount(0)
		c.sleep(time.Second)
		require.Len(t, read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks, expectedDiskCount)
	}
}

func TestRebootIsRefusedIfNoHostCouldStartTheVM(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	created := c.createVM("vm", "host-0")
	c.cordonHosts("host-0", "host-1")
	requireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true}, codes.ResourceExhausted, "could not start again")
	c.requireRunningHosts(created, "host-0")
	c.uncordonHosts("host-1")
	require.Equal(t, "host-1", mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true}).Host)
}

func TestVMWhoseRebootFailsIsLost(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createVM("vm", "host-0")
	c.setReachable(c.hosts[0], false)
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true})
	c.cordonHosts("host-0")
	c.setReachable(c.hosts[0], true)
	c.waitForVMState("vm", apiv1.VmState_VM_STATE_LOST)
	mustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", AutoRestart: new(true)})
	c.uncordonHosts("host-0")
	c.waitForVMState("vm", stateRunning)
}

// A client that repeats its call after a failover asks for the result at any later time.
func TestFailedStopStaysFailedThroughAMigration(t *testing.T) {
	for name, restart := range map[string]bool{"stop": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			c.createVM("vm", "host-0")
			c.hosts[0].ShutdownDelay = time.Hour
			request := &apiv1.StopVmRequest{Name: "vm", Restart: restart, Wait: true, TimeoutNs: int64(time.Second)}
			requireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "the last stop failed")

			c.injectAt(c.hosts[0], handoff.Kind_KIND_COMMIT, func() { c.setReachable(c.hosts[1], false) })
			c.startMigration("vm", "host-1")
			c.sleep(time.Second)
			requireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "the last stop failed")
			c.reconnectHost(c.hosts[1])
			require.Equal(t, "host-1", c.getVM("vm").LastHost)
			requireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "the last stop failed")
		})
	}
}
