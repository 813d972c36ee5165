package ownership

import (
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/cluster"
)

func TestStopFailsAfterItsTimeoutAndOnlyForceKills(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	guests := c.listGuestPIDs()
	require.NoError(t, syscall.Kill(guests[0], syscall.SIGSTOP))
	c.requireFailure("vm stop db --timeout 4s", "still runs|has not stopped|--timeout 4s has passed")
	require.Contains(t, c.waitForState("db", stateRunning).Reason, "the last stop failed")
	require.Equal(t, guests, c.listGuestPIDs())

	c.runLine("vm stop db --no-wait --timeout 1h")
	c.runLine("vm stop db --force")
	require.Empty(t, c.listGuestPIDs())
}

// deposedLeader sends command to the host that runs a VM, and passes on the reply.
type deposedLeader struct {
	nodepb.UnimplementedHostServiceServer
	command *nodepb.HostCommand
	reply   atomic.Pointer[nodepb.CommandReply]
}

func (l *deposedLeader) ConnectHost(stream nodepb.HostService_ConnectHostServer) error {
	for {
		message, err := stream.Recv()
		if copies := message.GetHello().GetCopies(); len(copies) > 0 && copies[0].State == nodepb.CopyState_COPY_STATE_RUNNING {
			err = stream.Send(l.command)
		}
		if err != nil {
			return err
		}
		l.reply.CompareAndSwap(nil, message.GetReply())
	}
}

func TestHostRefusesTheCommandOfAnEarlierLeader(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	earlierTerm := c.GetStatus().Term
	c.restartController()
	c.runLine("vm migrate db --no-wait --bandwidth 64KiB")
	c.WaitUntil("the destination has a copy", func() bool { return len(c.listGuestPIDs()) == 2 })
	vm := c.GetVM("db")
	deposed := &deposedLeader{command: &nodepb.HostCommand{CommandId: 1, Term: earlierTerm, Body: &nodepb.HostCommand_Stop{
		Stop: &nodepb.StopCopy{VmId: vm.Spec.Id, GrantNumber: vm.GrantNumber, Force: true},
	}}}

	controller := c.GetNode("controller-0")
	controller.Kill()
	credentials, err := pki.Load(controller.CredentialsDirectory)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", controller.Address)
	require.NoError(t, err)
	server := grpc.NewServer(transport.New(credentials, nil).GetServerOptions(pki.RoleHost)...)
	defer server.Stop()
	nodepb.RegisterHostServiceServer(server, deposed)
	go server.Serve(listener) //nolint:errcheck // It ends with Stop.
	c.WaitUntil("the host replies", func() bool { return deposed.reply.Load() != nil })
	require.Contains(t, deposed.reply.Load().Error, "term")

	server.Stop()
	c.startNode(controller.Name)
	c.runLine(fmt.Sprintf("migration cancel %016x", vm.MigrationId))
	c.requireProgress("db")
	require.Equal(t, vm.GrantNumber, c.GetVM("db").GrantNumber)
}

func TestStopOutlastsRestartsOfTheAgentAndTheController(t *testing.T) {
	c := startCluster(t, cluster.Config{EnableFaults: true})
	guests := c.listGuestPIDs()
	// The stand-in shuts down only once its pending requests have completed.
	c.PartitionNode("host-0", storeNames...)
	require.Regexp(t, "store-", c.waitForState("db", apiv1.VmState_VM_STATE_STALLED).Reason)
	require.Regexp(t, `State: +stalled\nReason: .*db-0`, c.runLine("vm show db"))
	require.EqualValues(t, 1, c.GetStatus().StalledVmCount)

	c.runLine("vm stop db --no-wait --timeout 1h")
	c.GetNode("host-0").Kill()
	c.restartController()
	c.startNode("host-0")
	c.waitForConnection("host-0", true)
	c.requireFailure("vm stop db --timeout 2s", "has not stopped|--timeout 2s has passed")
	require.Equal(t, guests, c.listGuestPIDs())

	c.PartitionNode("host-0")
	c.waitForState("db", apiv1.VmState_VM_STATE_STOPPED)
	require.Empty(t, c.listGuestPIDs())
}

func TestStoreNodeFencesADiskThatLeavesAfterAConfirmation(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	for _, line := range []string{"disk create logs --size 64MiB", "vm stop db", "vm attach db logs --overwrite", "vm start db --host host-0"} {
		c.runLine(line)
	}
	c.powerOffHost("host-0")
	c.runLine("host confirm-down host-0")
	c.runLine("vm stop db")
	stopped := c.waitForState("db", apiv1.VmState_VM_STATE_STOPPED)
	c.runLine("vm detach db logs")
	// The task has released its grant, so the disk can get a user at once.
	c.runLine("vm attach db logs --overwrite")
	c.runLine("vm start db")
	require.Equal(t, stopped.GrantNumber+2, c.waitForState("db", apiv1.VmState_VM_STATE_RUNNING).GrantNumber, "the fence takes one grant")
	c.requireProgress("db")
}
