package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/testing/simhost"
)

func TestDeclaredCapacityOfANewHostAttractsNoVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	added := c.World.AddHost("host-2", 1<<20*coretest.VMMemoryBytes, 1<<16)
	c.Hosts = append(c.Hosts, added)
	c.Sleep(time.Second)
	c.WaitForDrain(c.DrainHosts(1, "host-0"))
	require.Equal(t, "host-1", c.GetVM("vm").Host)
	c.ApproveHosts(added.Name)
	require.Equal(t, added.Name, c.CreateVM("other", "").Host)
}

func TestChangedDeclarationCordonsAHostUntilItsApproval(t *testing.T) {
	for name, change := range map[string]func(*simhost.Host){
		"pool":           func(h *simhost.Host) { h.Labels = map[string]string{"pool": "other"} },
		"failure domain": func(h *simhost.Host) { h.FailureDomain = "other" },
		"memory":         func(h *simhost.Host) { h.MemoryBytes += h.MemoryBytes / 16 },
		"CPUs":           func(h *simhost.Host) { h.CPUCount++ },
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 1, 3)
			change(c.Hosts[0])
			for range 2 {
				c.RestartController(0)
				c.Sleep(time.Second)
				require.Contains(t, c.GetHost("host-0").MaintenanceReason, "`host approve host-0`")
				require.EqualValues(t, 1, c.Term.Core.GetClusterStatus().CordonedHostCount)
				require.NotContains(t, c.GetHost("host-0").UnsafeReason, "not cordoned")
				coretest.RequireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm"), Host: "host-0"}, codes.FailedPrecondition, "cordoned")
				coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).UncordonHosts), &apiv1.UncordonHostsRequest{Names: []string{"host-0"}}, codes.FailedPrecondition, "`host approve host-0`")
			}
			c.ApproveHosts("host-0")
			c.RestartController(0)
			c.Sleep(time.Second)
			require.Zero(t, c.Term.Core.GetClusterStatus().CordonedHostCount)
			c.CreateVM("vm", "host-0")
		})
	}
}

func TestApprovedMemoryNeitherShrinksNorGrowsWithoutAnOperator(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 0)
	h := c.Hosts[0]
	approvedBytes := h.MemoryBytes
	for _, percentage := range []uint64{50, 100, 102, 104, 100} {
		h.MemoryBytes = approvedBytes * percentage / 100
		c.RestartController(0)
		c.Sleep(time.Second)
		require.Equal(t, min(h.MemoryBytes, approvedBytes), c.GetHost(h.Name).MemoryBytes)
		require.Equal(t, percentage == 104, c.GetHost(h.Name).IsCordoned)
	}
}
