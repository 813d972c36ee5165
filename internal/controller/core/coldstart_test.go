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
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
)

// The start presumes the first host down. One of its eight tries boots the guest on
// a target that is confirmed down before it reports, and all the other tries fail.
func TestPresumedDownCopyStaysSupersededAfterTheLastFailedStart(t *testing.T) {
	for name, test := range map[string]struct {
		bootedGrantNumber uint32
		// hasSpareHost gives the later tries a target, so that they issue grants.
		hasSpareHost  bool
		expectedHosts []string
	}{
		"the first try boots and has the last grant": {bootedGrantNumber: 2, expectedHosts: []string{"host-1"}},
		"the last try boots":                         {bootedGrantNumber: 9, expectedHosts: []string{"host-1"}},
		"later tries presume the booted target down": {bootedGrantNumber: 2, hasSpareHost: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 3, 3)
			original, target, spare := c.Hosts[0], c.Hosts[1], c.Hosts[2]
			vmID := c.CreateVM("vm", original.Name).Spec.Id
			c.SetReachable(spare, false)
			c.ConfirmRunningHostDown(original)
			c.Sleep(time.Second)
			spare.FailsLaunches = true

			session := c.Term.Sessions[target.Name]
			receive := c.Term.Receivers[session]
			c.Term.Receivers[session] = func(command proto.Message) {
				target.FailsLaunches = command.(*nodepb.HostCommand).GetStart().GetAssignment().GetGrantNumber() != test.bootedGrantNumber
				if !target.FailsLaunches {
					c.SetReachable(target, false)
				}
				receive(command)
			}
			coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
			c.WaitUntil("both copies run", func() bool { return len(c.World.ListRunningHosts(vmID)) == 2 })
			c.SetReachable(spare, test.hasSpareHost)
			c.ConfirmRunningHostDown(target)
			c.WaitForVMState("vm", coretest.StateLost)
			c.Sleep(time.Second)
			c.RestartController(0)

			c.ReconnectHost(original)
			require.Equal(t, coretest.StateLost, c.GetVM("vm").State)
			require.Equal(t, []string{target.Name}, c.World.ListRunningHosts(vmID))
			c.ReconnectHost(target)
			require.Equal(t, test.expectedHosts, c.World.ListRunningHosts(vmID))
			c.WaitForAgreement()
		})
	}
}

// An import fences the copy. If it became the owner again, a handoff would give it a grant above that fence.
func TestOperatorGrantSupersedesTheCopyOfAHostThatIsConfirmedDown(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	vmID := c.CreateVM("vm", "host-0").Spec.Id
	c.ConfirmRunningHostDown(c.Hosts[0])
	c.GrantDisk("vm-0")
	c.RestartController(0)
	c.ReconnectHost(c.Hosts[0])
	require.Equal(t, coretest.StateLost, c.GetVM("vm").State)
	require.Empty(t, c.World.ListRunningHosts(vmID))
	require.EqualValues(t, 3, c.StartVM("vm", "").GrantNumber)
}

// The restored record names a host that is really down, while the VM runs on a disconnected one. An
// earlier release has raised the record's grant number to that host's, so no survey finds it outdated.
func TestFailedStartSupersedesOnlyTheHostsThatItPresumedDown(t *testing.T) {
	failStart := func(c *coretest.Cluster) {
		coretest.RequireRefusal(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true}, codes.Aborted, "could not be launched")
	}
	stopVM := func(c *coretest.Cluster) {
		coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	}
	removeScope := func(c *coretest.Cluster) {
		for _, value := range c.DecodeRecords() {
			if stored, ok := value.(*record.Vm); ok {
				stored.StopScope = nil
				c.Etcd[stored.GetKey()] = record.Encode(stored).Value
			}
		}
	}
	for name, test := range map[string]struct {
		laterOperations []func(*coretest.Cluster)
		expectedHosts   []string
	}{
		"one failed start":            {nil, []string{"host-1"}},
		"two failed starts":           {[]func(*coretest.Cluster){failStart}, []string{"host-1"}},
		"a stop applies to all hosts": {[]func(*coretest.Cluster){stopVM}, nil},
		"a failed start after a stop": {[]func(*coretest.Cluster){stopVM, failStart}, nil},
		"a record without stop_scope": {[]func(*coretest.Cluster){removeScope}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 3, 3)
			vmID := c.CreateVM("vm", "host-0").Spec.Id
			backup := c.EditRecords(func(value record.Record) {
				if stored, ok := value.(*record.Vm); ok {
					stored.LastGrantNumber++
				}
			})
			c.MigrateVM("vm", "host-1")
			c.SetReachable(c.Hosts[1], false)
			c.Hosts[0].PowerOff()
			c.RollBackUndetected(backup)
			c.ConfirmDown(c.Hosts[0])
			c.Hosts[2].FailsLaunches = true
			failStart(c)
			for _, runOperation := range test.laterOperations {
				runOperation(c)
			}
			c.RestartController(0)
			c.ReconnectHost(c.Hosts[1])
			require.Equal(t, test.expectedHosts, c.World.ListRunningHosts(vmID))
			c.WaitForAgreement()
		})
	}
}

// With an unedited backup, the replicas show the grant of host-1, so the start has no try that could fail.
func TestStartAfterARestoreSupersedesNoHostThatTheRecordsLack(t *testing.T) {
	for name, expectedHosts := range map[string][]string{"start": {"host-1"}, "start and stop": nil} {
		t.Run(name, func(t *testing.T) {
			coretest.RunWithBothRestores(t, 3, 3, func(t *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
				created := c.CreateVM("vm", "host-0")
				backup := takeBackup()
				grantNumber := c.MigrateVM("vm", "host-1").Vm.GrantNumber
				c.SetReachable(c.Hosts[1], false)
				c.Hosts[0].PowerOff()
				c.RestoreEtcd(backup)
				c.ConfirmDown(c.Hosts[0])
				c.Hosts[2].FailsLaunches = true
				for range 2 {
					coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
					c.Sleep(time.Minute)
					require.Contains(t, c.GetVM("vm").Reason, "host-1 has a grant of the disk")
				}
				if expectedHosts == nil {
					coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm"})
					c.Sleep(time.Second)
				}
				c.RestartController(0)
				c.ReconnectHost(c.Hosts[1])
				c.RequireRunningHosts(created, expectedHosts...)
				c.WaitForAgreement()
				require.Equal(t, grantNumber, c.GetVM("vm").GrantNumber)
			})
		})
	}
}
