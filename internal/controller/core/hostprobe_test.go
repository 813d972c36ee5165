package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// Restored records can lack the VMs of a host, and so the store nodes to which it writes.
func TestHostWithoutRecordedVMsIsNotConfirmedDownWhileItWrites(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Stores[1].CanProbeHosts = true
	c.RestartController(0)
	c.Sleep(5 * time.Second)
	c.SetReachable(c.Hosts[0], false)
	c.Sleep(5 * time.Second)
	session := c.Term.Sessions["store-1"]
	receive := c.Term.Receivers[session]
	c.Term.Receivers[session] = func(command proto.Message) {
		if name := command.(*nodepb.StoreCommand).ProbedHost; name != "" {
			heartbeat := &nodepb.StoreHeartbeat{HostContacts: []*nodepb.HostContact{{Host: name, SilenceNs: new(int64(0))}}}
			c.World.Schedule(time.Millisecond, func() {
				c.Term.Apply(func(running *core.Core) {
					running.HandleStoreHeartbeat("store-1", heartbeat)
				})
			})
		}
		receive(command)
	}
	request := &apiv1.ConfirmHostDownRequest{Name: "host-0"}
	coretest.RequireRefusal(c, (*core.Core).CheckHostSilence, request, codes.FailedPrecondition, "store-1 has just had a request")

	// The requests can be those of a refused process only if it runs a VM.
	refuseProcess := func(copies ...*nodepb.CopyReport) {
		hello := &nodepb.HostHello{BootId: c.Hosts[0].GetBootID() + 1, HandoffAddress: "other:1", Origin: &nodepb.Origin{MachineId: "other"}, Copies: copies}
		_, err := c.Term.Core.Machines.AdmitHost("host-0", hello)
		require.Error(t, err)
		c.Term.Core.Features.RecordRefusal(pki.Identity{Name: "host-0", Role: pki.RoleHost}, err.Error())
	}
	refuseProcess()
	coretest.RequireRefusal(c, (*core.Core).CheckHostSilence, request, codes.FailedPrecondition, "store-1 has just had a request")
	refuseProcess(&nodepb.CopyReport{VmId: 1, State: nodepb.CopyState_COPY_STATE_RUNNING})
	require.Empty(t, coretest.MustCall(c, (*core.Core).CheckHostSilence, request).HandoffAddress)
}
