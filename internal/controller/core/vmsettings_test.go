package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

func createVMOnHost(c *coretest.Cluster, name, group, host string) {
	spec := coretest.NewSpec(name)
	spec.Group = group
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: host, Wait: true, Labels: map[string]string{"tenant": name}})
}

func TestUpdatedPoolGroupLabelsAndPauseApplyToTheNextDrain(t *testing.T) {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.Hosts[2].Labels, c.Hosts[3].Labels = map[string]string{"pool": "fast"}, map[string]string{"pool": "fast"}
	c.Hosts[2].MemoryBytes *= 4
	c.ReconnectHosts()
	createVMOnHost(c, "vm", "old", "host-0")
	createVMOnHost(c, "peer", "new", "host-2")
	coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{
		Name: "vm", Pool: new("fast"), Group: new("new"), MaxPauseNs: new(int64(time.Second)), Labels: map[string]string{"tier": "gold"}, RemovedLabels: []string{"tenant"},
	})
	c.WaitForDrain(c.DrainHosts(0, "host-0"))
	c.RestartController(0)
	c.WaitForAgreement()
	listed := coretest.Read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{Labels: map[string]string{"tier": "gold"}}).Vms
	require.Len(t, listed, 1)
	require.Equal(t, map[string]string{"tier": "gold"}, listed[0].Labels)
	require.Equal(t, "host-3", listed[0].Host)
	require.EqualValues(t, time.Second, c.ListMigrations(&apiv1.ListMigrationsRequest{})[0].Options.MaxPauseNs)

	coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "peer", Group: new("")})
	moved := coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-2", Wait: true, Options: &apiv1.HandoffOptions{MaxPauseNs: int64(time.Minute)}})
	require.EqualValues(t, time.Minute, moved.Attempts[0].Options.MaxPauseNs)
}

func TestRefusedUpdateChangesNothing(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	createVMOnHost(c, "vm", "", "host-0")
	createVMOnHost(c, "peer", "database", "host-0")
	for cause, test := range map[string]struct {
		code    codes.Code
		request *apiv1.UpdateVmRequest
	}{
		"vm stop":           {codes.FailedPrecondition, &apiv1.UpdateVmRequest{MemoryBytes: new(uint64(2 * coretest.VMMemoryBytes))}},
		"of group database": {codes.FailedPrecondition, &apiv1.UpdateVmRequest{Group: new("database")}},
		"no host is in":     {codes.NotFound, &apiv1.UpdateVmRequest{Pool: new("absent")}},
		"vcpu_count is 0":   {codes.InvalidArgument, &apiv1.UpdateVmRequest{VcpuCount: new(uint32(0))}},
		"max_pause_ns":      {codes.InvalidArgument, &apiv1.UpdateVmRequest{MaxPauseNs: new(int64(-1))}},
		"has 257 bytes":     {codes.InvalidArgument, &apiv1.UpdateVmRequest{Labels: map[string]string{"a": strings.Repeat("x", 257)}}},
	} {
		test.request.Name, test.request.RemovedLabels = "vm", []string{"tenant"}
		coretest.RequireRefusal(c, (*core.Core).UpdateVM, test.request, test.code, cause)
		require.Contains(t, c.GetVM("vm").Labels, "tenant")
	}
}

func TestStoppedVMStartsWithItsNewSize(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	createVMOnHost(c, "vm", "", "host-0")
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", MemoryBytes: new(uint64(3 * coretest.VMMemoryBytes)), VcpuCount: new(uint32(4))})
	require.EqualValues(t, 4, c.StartVM("vm", "").Spec.VcpuCount)
	require.EqualValues(t, 3*coretest.VMMemoryBytes, c.GetHost("host-0").UsedMemoryBytes)
}
