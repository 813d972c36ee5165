package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestStopStartAndDelete(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateVM("vm", "")
	require.Equal(t, created.GrantNumber, c.StartVM("vm", "").GrantNumber)
	require.Equal(t, apiv1.GuestPhase_GUEST_PHASE_RUNNING, coretest.MustCall(c, (*core.Core).ControlGuest, &apiv1.ControlGuestRequest{Name: "vm"}).Phase)
	coretest.RequireRefusal(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm"}, codes.FailedPrecondition, "not stopped")

	require.Equal(t, coretest.StateStopped, coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true}).State)
	require.Empty(t, c.World.ListRunningHosts(created.Spec.Id))
	coretest.RequireRefusal(c, (*core.Core).ControlGuest, &apiv1.ControlGuestRequest{Name: "vm"}, codes.FailedPrecondition, "not running")
	require.Equal(t, "host-1", c.StartVM("vm", "host-1").Host)

	c.StartMigration("vm", "")
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
	c.Sleep(time.Second)
	require.Empty(t, c.World.ListRunningHosts(created.Spec.Id))
	require.Zero(t, c.Stores[0].GetReplicaCount())
	status := c.Term.Core.GetClusterStatus()
	require.Zero(t, status.VmCount+status.DiskCount+status.SegmentCount+status.RunningVmCount+status.OpenMigrationCount)
	require.Zero(t, c.GetHost("host-0").UsedMemoryBytes+c.GetHost("host-1").UsedMemoryBytes)
}

func TestGrantNumbersRiseWhenADiskChangesVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("first", "")
	c.MigrateVM("first", "")
	coretest.RequireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "first-0"}, codes.FailedPrecondition, "attached")
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "first", Force: true})
	c.RestartController(0)

	spec := coretest.NewSpec("second")
	spec.Disks = append(spec.Disks, &apiv1.DiskSpec{Name: "first-0"})
	second := coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-0", Wait: true})
	require.EqualValues(t, 3, second.GrantNumber)
	require.EqualValues(t, 64*coretest.Mebibyte, second.Spec.Disks[1].SizeBytes)
}

func TestRebootedHostLosesItsVMsUntilAnOperatorStartsThem(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateVM("vm", "host-0")
	c.Hosts[0].Kill()
	c.Sleep(time.Minute)
	c.Hosts[0].Start()
	c.WaitForAgreement()
	require.Equal(t, created.GrantNumber, c.GetVM("vm").GrantNumber)

	c.Hosts[0].PowerOff()
	c.Hosts[0].Start()
	require.Contains(t, c.WaitForVMState("vm", coretest.StateLost).Reason, "rebooted")
	c.RestartController(0)
	c.Sleep(time.Minute)
	require.Equal(t, coretest.StateLost, c.GetVM("vm").State)
	require.EqualValues(t, 2, c.StartVM("vm", "").GrantNumber)

	c.World.GetHost(c.GetVM("vm").Host).ExitGuest(created.Spec.Id)
	require.Contains(t, c.WaitForVMState("vm", coretest.StateLost).Reason, "exited")
}

func TestNoTimeoutPermitsAColdStart(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateVM("vm", "host-0")
	coretest.RequireRefusal(c, (*core.Core).ConfirmHostDown, &apiv1.ConfirmHostDownRequest{Name: "host-0"}, codes.FailedPrecondition, "is connected")
	c.SetReachable(c.Hosts[0], false)
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.Sleep(time.Hour)
	require.Contains(t, c.GetVM("vm").Remedy, "confirm-down host-0")

	c.SetReachable(c.Hosts[0], true)
	require.Equal(t, created.GrantNumber, c.WaitForVMState("vm", coretest.StateRunning).GrantNumber)
}

func TestWronglyConfirmedHost(t *testing.T) {
	for name, test := range map[string]struct {
		operate       func(*coretest.Cluster)
		expectedHosts []string
	}{
		"keeps a copy that nothing replaced": {func(*coretest.Cluster) {}, []string{"host-0"}},
		"stops a superseded copy":            {func(c *coretest.Cluster) { c.StartVM("vm", "") }, []string{"host-1"}},
		"stops the copy of a deleted VM": {func(c *coretest.Cluster) {
			coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm"})
		}, nil},
		"stops the copy of a VM that an operator stopped": {func(c *coretest.Cluster) {
			coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			created := c.CreateVM("vm", "host-0")
			c.Hosts[0].MayBeSuperseded = true
			c.SetReachable(c.Hosts[0], false)
			c.ConfirmDown(c.Hosts[0])
			c.WaitForVMState("vm", coretest.StateLost)
			test.operate(c)
			c.RestartController(0)
			c.SetReachable(c.Hosts[0], true)
			c.Sleep(time.Second)
			require.Equal(t, test.expectedHosts, c.World.ListRunningHosts(created.Spec.Id))
			require.False(t, c.GetHost("host-0").IsConfirmedDown)
			c.WaitForAgreement()
		})
	}
}

func TestStartFailsAfterBoundedRetries(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.Hosts[0].FailsLaunches = true
	require.Equal(t, "host-1", c.CreateVM("elsewhere", "").Host)
	request := &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm"), Host: "host-0", Wait: true}
	coretest.RequireRefusal(c, (*core.Core).CreateVM, request, codes.Aborted, "could not be launched")
	require.Equal(t, coretest.StateStopped, c.GetVM("vm").State)
	require.Zero(t, c.GetHost("host-0").VmCount)
}

func TestRepeatedRequestHasNoSecondEffect(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	create := &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm"), Wait: true}
	migrate := &apiv1.MigrateVmRequest{Name: "vm", Wait: true}
	remove := &apiv1.DeleteVmRequest{Name: "vm", Force: true}
	for range 2 {
		coretest.MustCall(c, (*core.Core).CreateVM, create)
		require.Len(t, coretest.MustCall(c, (*core.Core).MigrateVM, migrate).Attempts, 1)
		c.RestartController(0)
	}
	require.Len(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}), 1)
	coretest.MustCall(c, (*core.Core).DeleteVM, remove)
	spec := coretest.NewSpec("vm")
	spec.Disks[0].SizeBytes = 0
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	coretest.MustCall(c, (*core.Core).DeleteVM, remove)
	require.Equal(t, coretest.StateRunning, c.GetVM("vm").State)
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("existing", "host-0")
	coretest.MustCall(c, coretest.AsQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-1"}})
	c.Sleep(time.Second)
	before := c.Term.Core.GetClusterStatus()
	type request = apiv1.CreateVmRequest
	for _, test := range []struct {
		change func(*request)
		code   codes.Code
		text   string
	}{
		{func(r *request) { r.Spec = nil }, codes.InvalidArgument, "VM name"},
		{func(r *request) { r.Spec.Name = "<script>" }, codes.InvalidArgument, "<script>"},
		{func(r *request) { r.Spec.Name = strings.Repeat("a", 64) }, codes.InvalidArgument, "1 to 63"},
		{func(r *request) { r.Spec.Name = "existing" }, codes.AlreadyExists, "existing"},
		{func(r *request) { r.Spec.MemoryBytes = 0 }, codes.InvalidArgument, "memory_bytes"},
		{func(r *request) { r.Spec.MemoryBytes = 1 << 40 }, codes.ResourceExhausted, "1.0 TiB"},
		{func(r *request) { r.Spec.Disks = nil }, codes.InvalidArgument, "0 disks"},
		{func(r *request) { r.Spec.Disks[0].SizeBytes = 1000 }, codes.InvalidArgument, "size_bytes 1000"},
		{func(r *request) { r.Spec.Disks = append(r.Spec.Disks, &apiv1.DiskSpec{Name: "vm-0"}) }, codes.InvalidArgument, "twice"},
		{func(r *request) { r.Spec.Disks = append(r.Spec.Disks, &apiv1.DiskSpec{Name: "absent"}) }, codes.NotFound, "absent"},
		{func(r *request) { r.Spec.Disks[0] = &apiv1.DiskSpec{Name: "existing-0"} }, codes.FailedPrecondition, "attached"},
		{func(r *request) { r.Host = "absent" }, codes.NotFound, "absent"},
		{func(r *request) { r.Host = "host-1" }, codes.FailedPrecondition, "cordoned"},
	} {
		changed := &request{Spec: coretest.NewSpec("vm")}
		test.change(changed)
		coretest.RequireRefusal(c, (*core.Core).CreateVM, changed, test.code, test.text)
	}
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "existing"}, codes.ResourceExhausted, "no other")
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "existing", Destination: "host-0"}, codes.FailedPrecondition, "already on")
	coretest.RequireRefusal(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{}, codes.InvalidArgument, "empty")
	coretest.RequireRefusal(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: []string{"host-0", "absent"}}, codes.NotFound, "absent")
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).ListVMs), &apiv1.ListVmsRequest{Page: &apiv1.Page{Size: 5001}}, codes.InvalidArgument, "5001")
	require.Equal(t, before.String(), c.Term.Core.GetClusterStatus().String())
}

func TestPlacementIsEvenAndListsAreFiltered(t *testing.T) {
	c := coretest.NewCluster(t, 1, 6, 3)
	c.Hosts[5].Kill()
	coretest.MustCall(c, coretest.AsQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-4"}})
	c.CreateVMs(20, "")
	for index, expectedCount := range []int{5, 5, 5, 5, 0, 0} {
		require.Len(t, coretest.Read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{Host: c.Hosts[index].Name}).Vms, expectedCount)
	}
	first := coretest.Read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{NamePrefix: "vm-1", Page: &apiv1.Page{Size: 6}})
	second := coretest.Read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{NamePrefix: "vm-1", Page: &apiv1.Page{Size: 6, Token: first.NextPageToken}})
	require.Len(t, second.Vms, 5)
	require.Equal(t, "vm-15", second.Vms[0].Spec.Name)
	require.Empty(t, second.NextPageToken)
	require.Empty(t, coretest.Read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{States: []apiv1.VmState{coretest.StateLost}}).Vms)
	require.Len(t, coretest.Read(c, (*core.Core).ListHosts, &apiv1.ListHostsRequest{OnlyDisconnected: true}).Hosts, 1)
	require.Empty(t, coretest.Read(c, (*core.Core).ListHosts, &apiv1.ListHostsRequest{Labels: map[string]string{"rack": "1"}}).Hosts)
}

func TestVMWithoutAPoolIsRefusedForThatCauseOnPooledHosts(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.Hosts[0].Labels = map[string]string{"pool": "general"}
	c.ReconnectHosts()
	coretest.RequireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm")}, codes.ResourceExhausted, "the VM names no pool")
}
