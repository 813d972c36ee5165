package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func (c *cluster) startVM(name, host string) *apiv1.Vm {
	c.t.Helper()
	return mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: name, Host: host, Wait: true})
}

func TestStopStartAndDelete(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	created := c.createVM("vm", "")
	require.Equal(t, created.GrantNumber, c.startVM("vm", "").GrantNumber)
	require.Equal(t, apiv1.GuestPhase_GUEST_PHASE_RUNNING, mustCall(c, (*core.Core).ControlGuest, &apiv1.ControlGuestRequest{Name: "vm"}).Phase)
	requireRefusal(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm"}, codes.FailedPrecondition, "not stopped")

	require.Equal(t, stateStopped, mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true}).State)
	require.Empty(t, c.world.ListRunningHosts(created.Spec.Id))
	requireRefusal(c, (*core.Core).ControlGuest, &apiv1.ControlGuestRequest{Name: "vm"}, codes.FailedPrecondition, "not running")
	require.Equal(t, "host-1", c.startVM("vm", "host-1").Host)

	c.startMigration("vm", "")
	mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
	c.sleep(time.Second)
	require.Empty(t, c.world.ListRunningHosts(created.Spec.Id))
	require.Zero(t, c.stores[0].GetReplicaCount())
	status := c.term.core.GetClusterStatus()
	require.Zero(t, status.VmCount+status.DiskCount+status.SegmentCount+status.RunningVmCount+status.OpenMigrationCount)
	require.Zero(t, c.getHost("host-0").UsedMemoryBytes+c.getHost("host-1").UsedMemoryBytes)
}

func TestGrantNumbersRiseWhenADiskChangesVM(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("first", "")
	c.migrateVM("first", "")
	requireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "first-0"}, codes.FailedPrecondition, "attached")
	mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "first", Force: true})
	c.restartController(0)

	spec := newSpec("second")
	spec.Disks = append(spec.Disks, &apiv1.DiskSpec{Name: "first-0"})
	second := mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-0", Wait: true})
	require.EqualValues(t, 4, second.GrantNumber, "the mark of the deletion has grant 3")
	require.EqualValues(t, 64*mebibyte, second.Spec.Disks[1].SizeBytes)
}

func TestRebootedHostLosesItsVMsUntilAnOperatorStartsThem(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	created := c.createVM("vm", "host-0")
	c.hosts[0].Kill()
	c.sleep(time.Minute)
	c.hosts[0].Start()
	c.waitForAgreement()
	require.Equal(t, created.GrantNumber, c.getVM("vm").GrantNumber)

	c.hosts[0].PowerOff()
	c.hosts[0].Start()
	require.Contains(t, c.waitForVMState("vm", stateLost).Reason, "rebooted")
	c.restartController(0)
	c.sleep(time.Minute)
	require.Equal(t, stateLost, c.getVM("vm").State)
	require.EqualValues(t, 2, c.startVM("vm", "").GrantNumber)

	c.world.GetHost(c.getVM("vm").Host).ExitGuest(created.Spec.Id)
	require.Contains(t, c.waitForVMState("vm", stateLost).Reason, "exited")
}

func TestNoTimeoutPermitsAColdStart(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	created := c.createVM("vm", "host-0")
	requireRefusal(c, (*core.Core).ConfirmHostDown, &apiv1.ConfirmHostDownRequest{Name: "host-0"}, codes.FailedPrecondition, "is connected")
	c.setReachable(c.hosts[0], false)
	mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.sleep(time.Hour)
	require.Contains(t, c.getVM("vm").Remedy, "confirm-down host-0")

	c.setReachable(c.hosts[0], true)
	require.Equal(t, created.GrantNumber, c.waitForVMState("vm", stateRunning).GrantNumber)
}

func TestWronglyConfirmedHost(t *testing.T) {
	for name, test := range map[string]struct {
		operate       func(*cluster)
		expectedHosts []string
	}{
		"keeps a copy that nothing replaced": {func(*cluster) {}, []string{"host-0"}},
		"stops a superseded copy":            {func(c *cluster) { c.startVM("vm", "") }, []string{"host-1"}},
		"stops the copy of a deleted VM": {func(c *cluster) {
			mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm"})
		}, nil},
		"stops the copy of a VM that an operator stopped": {func(c *cluster) {
			mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			created := c.createVM("vm", "host-0")
			c.hosts[0].MayBeSuperseded = true
			c.setReachable(c.hosts[0], false)
			c.confirmDown(c.hosts[0])
			c.waitForVMState("vm", stateLost)
			test.operate(c)
			c.restartController(0)
			c.setReachable(c.hosts[0], true)
			c.sleep(time.Second)
			require.Equal(t, test.expectedHosts, c.world.ListRunningHosts(created.Spec.Id))
			require.False(t, c.getHost("host-0").IsConfirmedDown)
			c.waitForAgreement()
		})
	}
}

func TestStartFailsAfterBoundedRetries(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.hosts[0].FailsLaunches = true
	require.Equal(t, "host-1", c.createVM("elsewhere", "").Host)
	request := &apiv1.CreateVmRequest{Spec: newSpec("vm"), Host: "host-0", Wait: true}
	requireRefusal(c, (*core.Core).CreateVM, request, codes.Aborted, "could not be launched")
	require.Equal(t, stateStopped, c.getVM("vm").State)
	require.Zero(t, c.getHost("host-0").VmCount)
}

func TestRepeatedRequestHasNoSecondEffect(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	create := &apiv1.CreateVmRequest{Spec: newSpec("vm"), Wait: true}
	migrate := &apiv1.MigrateVmRequest{Name: "vm", Wait: true}
	remove := &apiv1.DeleteVmRequest{Name: "vm", Force: true}
	for range 2 {
		mustCall(c, (*core.Core).CreateVM, create)
		require.Len(t, mustCall(c, (*core.Core).MigrateVM, migrate).Attempts, 1)
		c.restartController(0)
	}
	require.Len(t, c.listMigrations(&apiv1.ListMigrationsRequest{}), 1)
	mustCall(c, (*core.Core).DeleteVM, remove)
	spec := newSpec("vm")
	spec.Disks[0].SizeBytes = 0
	mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	mustCall(c, (*core.Core).DeleteVM, remove)
	require.Equal(t, stateRunning, c.getVM("vm").State)
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	c := newCluster(t, 1, 2, 3)
	c.createVM("existing", "host-0")
	mustCall(c, asQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-1"}})
	c.sleep(time.Second)
	before := c.term.core.GetClusterStatus()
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
		changed := &request{Spec: newSpec("vm")}
		test.change(changed)
		requireRefusal(c, (*core.Core).CreateVM, changed, test.code, test.text)
	}
	requireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "existing"}, codes.ResourceExhausted, "no other")
	requireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "existing", Destination: "host-0"}, codes.FailedPrecondition, "already on")
	requireRefusal(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{}, codes.InvalidArgument, "empty")
	requireRefusal(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: []string{"host-0", "absent"}}, codes.NotFound, "absent")
	requireRefusal(c, asQuery((*core.Core).ListVMs), &apiv1.ListVmsRequest{Page: &apiv1.Page{Size: 5001}}, codes.InvalidArgument, "5001")
	require.Equal(t, before.String(), c.term.core.GetClusterStatus().String())
}

func TestPlacementIsEvenAndListsAreFiltered(t *testing.T) {
	c := newCluster(t, 1, 6, 3)
	c.hosts[5].Kill()
	mustCall(c, asQuery((*core.Core).CordonHosts), &apiv1.CordonHostsRequest{Names: []string{"host-4"}})
	c.createVMs(20, "")
	for index, expectedCount := range []int{5, 5, 5, 5, 0, 0} {
		require.Len(t, read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{Host: c.hosts[index].Name}).Vms, expectedCount)
	}
	first := read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{NamePrefix: "vm-1", Page: &apiv1.Page{Size: 6}})
	second := read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{NamePrefix: "vm-1", Page: &apiv1.Page{Size: 6, Token: first.NextPageToken}})
	require.Len(t, second.Vms, 5)
	require.Equal(t, "vm-15", second.Vms[0].Spec.Name)
	require.Empty(t, second.NextPageToken)
	require.Empty(t, read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{States: []apiv1.VmState{stateLost}}).Vms)
	require.Len(t, read(c, (*core.Core).ListHosts, &apiv1.ListHostsRequest{OnlyDisconnected: true}).Hosts, 1)
	require.Empty(t, read(c, (*core.Core).ListHosts, &apiv1.ListHostsRequest{Labels: map[string]string{"rack": "1"}}).Hosts)
}

func TestVMWithoutAPoolIsRefusedForThatCauseOnPooledHosts(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.hosts[0].Labels = map[string]string{"pool": "general"}
	c.reconnectHosts()
	requireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newSpec("vm")}, codes.ResourceExhausted, "the VM names no pool")
}
