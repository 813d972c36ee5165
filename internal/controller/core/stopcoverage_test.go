package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/vdisk"
)

// The grant appears after the boot, as when the only replica that has it returns or is the source of a rebuild.
func TestUnfencedGrantFromBeforeABootDoesNotEndIt(t *testing.T) {
	for name, grant := range map[string]vdisk.Grant{
		"stop mark": vdisk.NewStopMark(0, 4),
		"export":    {Number: 4, Host: vdisk.GetOperatorHolder("operator")},
	} {
		setUpCluster := func(t *testing.T) (*cluster, *apiv1.Vm) {
			c := newCluster(t, 1, 2, 3)
			created := c.createRestartingVM("vm", "host-0")
			grant.Disk = vdisk.ID(c.getFirstDisk().Id)
			c.world.RegisterGrant(grant)
			c.restartController(0)
			c.sleep(time.Minute)
			return c, created
		}
		t.Run(name+"/migration", func(t *testing.T) {
			c, created := setUpCluster(t)
			require.Greater(t, c.migrateVM("vm", "host-1").Vm.GrantNumber, grant.Number)
			c.requireRunningHosts(created, "host-1")
		})
		t.Run(name+"/automatic restart", func(t *testing.T) {
			c, created := setUpCluster(t)
			c.hosts[0].Reboot(0)
			c.sleep(time.Minute)
			require.Len(t, c.world.ListRunningHosts(created.Spec.Id), 1)
		})
	}
}

// restoreWithUnrecordedCopy leaves the VM on a disconnected host-1, under a grant that the records lack.
func (c *cluster) restoreWithUnrecordedCopy(recordedHost string, takeBackup func() map[string][]byte) *apiv1.Vm {
	created := c.createVM("vm", recordedHost)
	backup := takeBackup()
	c.migrateVM("vm", "host-2")
	c.migrateVM("vm", "host-1")
	c.setReachable(c.hosts[1], false)
	c.restoreEtcd(backup)
	c.sleep(time.Second)
	return created
}

func TestStopAfterARestoreSurvivesAChangeOfLeader(t *testing.T) {
	for _, recordedHost := range []string{"host-0", "host-1"} {
		t.Run(recordedHost, func(t *testing.T) {
			runWithBothRestores(t, 3, 3, func(_ *testing.T, c *cluster, takeBackup func() map[string][]byte) {
				created := c.restoreWithUnrecordedCopy(recordedHost, takeBackup)
				mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
				c.sleep(time.Second)
				c.restartController(0)
				c.reconnectHost(c.hosts[1])
				c.sleep(time.Minute)
				c.requireRunningHosts(created)
			})
		})
	}
}

func TestStopOnStaleRecordsWithoutStoreNodesSurvivesAChangeOfLeader(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	created := c.restoreWithUnrecordedCopy("host-1", c.takeMarkedBackup)
	for _, s := range c.stores {
		s.Kill()
	}
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
	c.restartController(0)
	c.reconnectHost(c.hosts[1])
	c.sleep(time.Minute)
	c.requireRunningHosts(created)
}

func TestStopBetweenTwoRestoresSparesALaterBoot(t *testing.T) {
	runWithBothRestores(t, 3, 3, func(_ *testing.T, c *cluster, takeBackup func() map[string][]byte) {
		created := c.restoreWithUnrecordedCopy("host-1", c.takeMarkedBackup)
		mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
		c.sleep(time.Second)
		backup := takeBackup()
		c.reconnectHost(c.hosts[1])
		c.waitForVMState("vm", stateStopped)
		c.startVM("vm", "host-2")
		c.restoreEtcd(backup)
		c.sleep(time.Minute)
		c.requireRunningHosts(created, "host-2")
	})
}

func TestRebootFailsIfItsStopIsDropped(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	created := c.restoreWithUnrecordedCopy("host-1", c.takeSnapshot)
	for _, s := range c.stores {
		s.Kill()
	}
	request := &apiv1.StopVmRequest{Name: "vm", Force: true, Restart: true}
	mustCall(c, (*core.Core).StopVM, request)
	c.restartController(0)
	c.reconnectHost(c.hosts[1])
	request.Wait = true // The request id stays, as when a client repeats its call.
	requireRefusal(c, (*core.Core).StopVM, request, codes.Aborted, "a stop was dropped")
	c.requireRunningHosts(created, "host-1")
}

func TestFirstStopAfterARestoreStaysRequestedPastItsTimeout(t *testing.T) {
	const timeout = 2 * time.Second
	for name, test := range map[string]struct{ beforeBackup, afterBackup func(*cluster) }{
		"migrated":              {func(*cluster) {}, func(c *cluster) { c.migrateVM("vm", "host-1") }},
		"migrated and rebooted": {func(*cluster) {}, func(c *cluster) { c.waitForDrain(c.drainHosts(1, "host-0")); c.hosts[0].Reboot(0) }},
		"started":               {func(c *cluster) { c.stopAndWait("vm") }, func(c *cluster) { c.startVM("vm", "host-1") }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 2, 3)
			created := c.createVM("vm", "host-0")
			test.beforeBackup(c)
			backup := c.takeMarkedBackup()
			test.afterBackup(c)
			c.hosts[1].Kill()
			c.restoreEtcd(backup)

			const reason = "host-1 has not reported since and might run the VM"
			requireRefusal(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm"}, codes.FailedPrecondition, reason)
			startTime := c.world.Now()
			requireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true, TimeoutNs: int64(timeout)}, codes.Aborted, "the stop stays requested")
			require.WithinRange(t, c.world.Now(), startTime.Add(timeout), startTime.Add(timeout+time.Second))
			require.Contains(t, c.waitForVMState("vm", apiv1.VmState_VM_STATE_STOPPING).Reason, reason)
			c.hosts[1].Start()
			c.waitForVMState("vm", stateStopped)
			c.requireRunningHosts(created)
		})
	}
}
