package grants_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/vdisk"
)

// The grant appears after the boot, as when the only replica that has it returns or is the source of a rebuild.
func TestUnfencedGrantFromBeforeABootDoesNotEndIt(t *testing.T) {
	for name, grant := range map[string]vdisk.Grant{
		"stop mark": {Number: 4, Host: vdisk.GetOperatorHolder("")},
		"export":    {Number: 4, Host: vdisk.GetOperatorHolder("operator")},
	} {
		setUpCluster := func(t *testing.T) (*coretest.Cluster, *apiv1.Vm) {
			c := coretest.NewCluster(t, 1, 2, 3)
			created := c.CreateRestartingVM("vm", "host-0")
			grant.Disk = vdisk.ID(c.GetFirstDisk().Id)
			c.World.RegisterGrant(grant)
			c.RestartController(0)
			c.Sleep(time.Minute)
			return c, created
		}
		t.Run(name+"/migration", func(t *testing.T) {
			c, created := setUpCluster(t)
			require.Greater(t, c.MigrateVM("vm", "host-1").Vm.GrantNumber, grant.Number)
			c.RequireRunningHosts(created, "host-1")
		})
		t.Run(name+"/automatic restart", func(t *testing.T) {
			c, created := setUpCluster(t)
			c.Hosts[0].Reboot(0)
			c.Sleep(time.Minute)
			require.Len(t, c.World.ListRunningHosts(created.Spec.Id), 1)
		})
	}
}

// restoreWithUnrecordedCopy leaves the VM on a disconnected host-1, under a grant that the records lack.
func restoreWithUnrecordedCopy(c *coretest.Cluster, recordedHost string, takeBackup func() map[string][]byte) *apiv1.Vm {
	created := c.CreateVM("vm", recordedHost)
	backup := takeBackup()
	c.MigrateVM("vm", "host-2")
	c.MigrateVM("vm", "host-1")
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	c.Sleep(time.Second)
	return created
}

func TestStopAfterARestoreSurvivesAChangeOfLeader(t *testing.T) {
	for _, recordedHost := range []string{"host-0", "host-1"} {
		t.Run(recordedHost, func(t *testing.T) {
			coretest.RunWithBothRestores(t, 3, 3, func(_ *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
				created := restoreWithUnrecordedCopy(c, recordedHost, takeBackup)
				coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
				c.Sleep(time.Second)
				c.RestartController(0)
				c.ReconnectHost(c.Hosts[1])
				c.Sleep(time.Minute)
				c.RequireRunningHosts(created)
			})
		})
	}
}

func TestStopOnStaleRecordsWithoutStoreNodesSurvivesAChangeOfLeader(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	created := restoreWithUnrecordedCopy(c, "host-1", c.TakeMarkedBackup)
	for _, s := range c.Stores {
		s.Kill()
	}
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
	c.RestartController(0)
	c.ReconnectHost(c.Hosts[1])
	c.Sleep(time.Minute)
	c.RequireRunningHosts(created)
}

func TestStopBetweenTwoRestoresSparesALaterBoot(t *testing.T) {
	coretest.RunWithBothRestores(t, 3, 3, func(_ *testing.T, c *coretest.Cluster, takeBackup func() map[string][]byte) {
		created := restoreWithUnrecordedCopy(c, "host-1", c.TakeMarkedBackup)
		coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
		c.Sleep(time.Second)
		backup := takeBackup()
		c.ReconnectHost(c.Hosts[1])
		c.WaitForVMState("vm", coretest.StateStopped)
		c.StartVM("vm", "host-2")
		c.RestoreEtcd(backup)
		c.Sleep(time.Minute)
		c.RequireRunningHosts(created, "host-2")
	})
}

func TestRebootFailsIfItsStopIsDropped(t *testing.T) {
	c := coretest.NewCluster(t, 1, 3, 3)
	created := restoreWithUnrecordedCopy(c, "host-1", c.TakeSnapshot)
	for _, s := range c.Stores {
		s.Kill()
	}
	request := &apiv1.StopVmRequest{Name: "vm", Force: true, Restart: true}
	coretest.MustCall(c, (*core.Core).StopVM, request)
	c.Sleep(time.Second)
	c.RestoreEtcd(c.TakeSnapshot())
	c.ReconnectHost(c.Hosts[1])
	request.Wait = true // The request id stays, as when a client repeats its call.
	coretest.RequireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "a stop was dropped")
	c.RequireRunningHosts(created, "host-1")
}

func TestFirstStopAfterARestoreStaysRequestedPastItsTimeout(t *testing.T) {
	const timeout = 2 * time.Second
	for name, test := range map[string]struct{ beforeBackup, afterBackup func(*coretest.Cluster) }{
		"migrated":              {func(*coretest.Cluster) {}, func(c *coretest.Cluster) { c.MigrateVM("vm", "host-1") }},
		"migrated and rebooted": {func(*coretest.Cluster) {}, func(c *coretest.Cluster) { c.WaitForDrain(c.DrainHosts(1, "host-0")); c.Hosts[0].Reboot(0) }},
		"started":               {func(c *coretest.Cluster) { c.StopAndWait("vm") }, func(c *coretest.Cluster) { c.StartVM("vm", "host-1") }},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			created := c.CreateVM("vm", "host-0")
			test.beforeBackup(c)
			backup := c.TakeMarkedBackup()
			test.afterBackup(c)
			c.Hosts[1].Kill()
			c.RestoreEtcd(backup)

			const reason = "host-1 has not reported since and might run the VM"
			coretest.RequireRefusal(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm"}, codes.FailedPrecondition, reason)
			startTime := c.World.Now()
			coretest.RequireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true, TimeoutNs: int64(timeout)}, codes.Aborted, "the stop stays requested")
			require.WithinRange(t, c.World.Now(), startTime.Add(timeout), startTime.Add(timeout+time.Second))
			require.Contains(t, c.WaitForVMState("vm", apiv1.VmState_VM_STATE_STOPPING).Reason, reason)
			c.Hosts[1].Start()
			c.WaitForVMState("vm", coretest.StateStopped)
			c.RequireRunningHosts(created)
		})
	}
}
