package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/handoff"
)

func TestHostThatWasSafeToRebootBlocksNoColdStart(t *testing.T) {
	stopOnHost := func(c *cluster) {
		c.createVM("vm", "host-0")
		mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	}
	cancelMigrationToHost := func(c *cluster) {
		mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: newSpec("vm"), Host: "host-1", AutoRestart: true, Wait: true})
		c.injectAt(c.hosts[0], handoff.Kind_KIND_READY, func() {
			c.term.apply(func(leader *core.Core) {
				open, err := leader.GetVM(&apiv1.GetVmRequest{Name: "vm"})
				require.NoError(c.t, err)
				_, err = leader.CancelMigration(&apiv1.CancelMigrationRequest{Id: open.MigrationId})
				require.NoError(c.t, err)
			})
		})
		c.startMigration("vm", "host-0")
		c.waitForMigrationState(apiv1.MigrationState_MIGRATION_STATE_CANCELLED)
	}
	restartAgentInPreCopy := func(c *cluster) {
		c.createVM("vm", "host-1")
		c.injectAt(c.hosts[0], handoff.Kind_KIND_READY, func() {
			c.hosts[0].Kill()
			c.hosts[0].Start()
		})
		mustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-0", MaxAttemptCount: 1})
		c.waitUntil("the attempt has ended", func() bool { return c.getLastMigration().EndUnixNs != 0 })
	}
	rebootVM := func(c *cluster) {
		mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true})
	}
	for name, test := range map[string]struct{ endCopy, startAgain func(*cluster) }{
		"start": {stopOnHost, func(c *cluster) { c.startVM("vm", "") }},
		"new VM on the disk": {stopOnHost, func(c *cluster) {
			mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm"})
			spec := newSpec("vm")
			spec.Disks = []*apiv1.DiskSpec{{Name: "vm-0"}}
			mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
		}},
		"reboot":                        {cancelMigrationToHost, rebootVM},
		"reboot after an agent restart": {restartAgentInPreCopy, rebootVM},
		"automatic restart": {cancelMigrationToHost, func(c *cluster) {
			c.hosts[1].ExitGuest(c.getVM("vm").Spec.Id)
			c.waitUntil("the VM has restarted", func() bool { return c.getVM("vm").GrantNumber > 1 })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3, 3)
			test.endCopy(c)
			c.waitForDrain(c.drainHosts(1, "host-0"))
			require.Equal(t, []string{"host-0"}, c.listSafeHosts())
			c.hosts[0].PowerOff()
			c.restartController(0)
			test.startAgain(c)
			c.waitForVMState("vm", apiv1.VmState_VM_STATE_RUNNING)
		})
	}
}

// The backup has the later grant numbers, so no survey finds it outdated and only the start's registration shows the copy.
func TestReportedEndCoversNoLaterGrant(t *testing.T) {
	for name, hostIndex := range map[string]int{"started again": 0, "started again and handed on": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3, 3)
			created, holder := c.createVM("vm", "host-0"), c.hosts[hostIndex]
			mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
			backup := c.editRecords(func(value record.Record) {
				if stored, ok := value.(*record.Vm); ok {
					stored.LastGrantNumber += 2
				}
			})
			if c.startVM("vm", "host-0"); hostIndex != 0 {
				c.migrateVM("vm", holder.Name)
			}
			c.setReachable(c.hosts[0], false)
			c.setReachable(holder, false)
			c.restoreEtcd(backup)
			mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-2"})
			c.sleep(time.Minute)
			require.Contains(t, c.getVM("vm").Reason, "might run the VM")
			c.requireRunningHosts(created, holder.Name)
		})
	}
}
