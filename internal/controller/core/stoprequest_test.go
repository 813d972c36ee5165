package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

func TestRebootDoesNotUndoAPendingStop(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	created := c.CreateVM("vm", "host-0")
	c.SetReachable(c.Hosts[0], false)
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm"})
	coretest.RequireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true}, codes.FailedPrecondition, "is stopping")
	c.SetReachable(c.Hosts[0], true)
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_STOPPED)
	c.RequireRunningHosts(created)
}

func TestPendingDeletionKeepsItsChoiceOfDisks(t *testing.T) {
	for deleteDisks, expectedDiskCount := range map[bool]int{false: 1, true: 0} {
		c := coretest.NewCluster(t, 1, 1, 3)
		c.CreateVM("vm", "host-0")
		c.SetReachable(c.Hosts[0], false)
		requestDeletion := func(deleteDisks bool) (err error) {
			c.Term.Apply(func(leader *core.Core) {
				_, err = leader.DeleteVM(&apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: deleteDisks})
			})
			return err
		}
		require.NoError(t, requestDeletion(deleteDisks))
		require.ErrorContains(t, requestDeletion(!deleteDisks), "already being deleted")
		require.NoError(t, requestDeletion(deleteDisks))
		c.SetReachable(c.Hosts[0], true)
		c.WaitForVMCount(0)
		c.Sleep(time.Second)
		require.Len(t, coretest.Read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{}).Disks, expectedDiskCount)
	}
}

func TestRebootIsRefusedIfNoHostCouldStartTheVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateVM("vm", "host-0")
	c.CordonHosts("host-0", "host-1")
	coretest.RequireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true}, codes.ResourceExhausted, "could not start again")
	c.RequireRunningHosts(created, "host-0")
	c.UncordonHosts("host-1")
	require.Equal(t, "host-1", coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true}).Host)
}

func TestVMWhoseRebootFailsIsLost(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "host-0")
	c.SetReachable(c.Hosts[0], false)
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true})
	c.CordonHosts("host-0")
	c.SetReachable(c.Hosts[0], true)
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_LOST)
	coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", AutoRestart: new(true)})
	c.UncordonHosts("host-0")
	c.WaitForVMState("vm", coretest.StateRunning)
}

// A client that repeats its call after a failover asks for the result at any later time.
func TestFailedStopStaysFailedThroughAMigration(t *testing.T) {
	for name, restart := range map[string]bool{"stop": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			c.CreateVM("vm", "host-0")
			c.Hosts[0].ShutdownDelay = time.Hour
			request := &apiv1.StopVmRequest{Name: "vm", Restart: restart, Wait: true, TimeoutNs: int64(time.Second)}
			coretest.RequireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "the last stop failed")

			c.InjectAt(c.Hosts[0], handoff.Kind_KIND_COMMIT, func() { c.SetReachable(c.Hosts[1], false) })
			c.StartMigration("vm", "host-1")
			c.Sleep(time.Second)
			coretest.RequireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "the last stop failed")
			c.ReconnectHost(c.Hosts[1])
			require.Equal(t, "host-1", c.GetVM("vm").LastHost)
			coretest.RequireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "the last stop failed")
		})
	}
}

func TestStopOfALostVMWaitsForThePositionsOfItsReplicas(t *testing.T) {
	for name, answerDelay := range map[string]time.Duration{"slow answers": 3 * time.Second, "no answers": time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 1, 3)
			c.CreateVM("vm", "host-0")
			c.Hosts[0].Reboot(0)
			c.WaitForVMState("vm", coretest.StateLost)
			for _, s := range c.Stores {
				session := c.Term.Sessions[s.Name]
				receive := c.Term.Receivers[session]
				c.Term.Receivers[session] = func(command proto.Message) { c.World.Schedule(answerDelay, func() { receive(command) }) }
			}
			startTime := c.World.Now()
			c.StopAndWait("vm")
			require.InDelta(t, min(answerDelay, 10*time.Second), c.World.Now().Sub(startTime), float64(time.Second))
		})
	}
}
