package core_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/nodepb"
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
	coretest.RequireRefusal(c, (*core.Core).CheckHostSilence, &apiv1.ConfirmHostDownRequest{Name: "host-0"}, codes.FailedPrecondition, "store-1 has just had a request")
}
