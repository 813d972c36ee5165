package grants_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/handoff"
)

func TestHostThatWasSafeToRebootBlocksNoColdStart(t *testing.T) {
	stopOnHost := func(c *coretest.Cluster) {
		c.CreateVM("vm", "host-0")
		coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	}
	cancelMigrationToHost := func(c *coretest.Cluster) {
		coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: coretest.NewSpec("vm"), Host: "host-1", AutoRestart: true, Wait: true})
		c.InjectAt(c.Hosts[0], handoff.Kind_KIND_READY, func() {
			c.Term.Apply(func(leader *core.Core) {
				open, err := leader.GetVM(&apiv1.GetVmRequest{Name: "vm"})
				require.NoError(c.T, err)
				_, err = leader.CancelMigration(&apiv1.CancelMigrationRequest{Id: open.MigrationId})
				require.NoError(c.T, err)
			})
		})
		c.StartMigration("vm", "host-0")
		c.WaitForMigrationState(apiv1.MigrationState_MIGRATION_STATE_CANCELLED)
	}
	restartAgentInPreCopy := func(c *coretest.Cluster) {
		c.CreateVM("vm", "host-1")
		c.InjectAt(c.Hosts[0], handoff.Kind_KIND_READY, func() {
			c.Hosts[0].Kill()
			c.Hosts[0].Start()
		})
		coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-0", MaxAttemptCount: 1})
		c.WaitUntil("the attempt has ended", func() bool { return c.GetLastMigration().EndUnixNs != 0 })
	}
	rebootVM := func(c *coretest.Cluster) {
		coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Restart: true, Wait: true})
	}
	for name, test := range map[string]struct{ endCopy, startAgain func(*coretest.Cluster) }{
		"start": {stopOnHost, func(c *coretest.Cluster) { c.StartVM("vm", "") }},
		"new VM on the disk": {stopOnHost, func(c *coretest.Cluster) {
			coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm"})
			spec := coretest.NewSpec("vm")
			spec.Disks = []*apiv1.DiskSpec{{Name: "vm-0"}}
			coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
		}},
		"reboot":                        {cancelMigrationToHost, rebootVM},
		"reboot after an agent restart": {restartAgentInPreCopy, rebootVM},
		"automatic restart": {cancelMigrationToHost, func(c *coretest.Cluster) {
			c.Hosts[1].ExitGuest(c.GetVM("vm").Spec.Id)
			c.WaitUntil("the VM has restarted", func() bool { return c.GetVM("vm").GrantNumber > 1 })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 3, 3)
			test.endCopy(c)
			c.WaitForDrain(c.DrainHosts(1, "host-0"))
			require.Equal(t, []string{"host-0"}, c.ListSafeHosts())
			c.Hosts[0].PowerOff()
			c.RestartController(0)
			test.startAgain(c)
			c.WaitForVMState("vm", apiv1.VmState_VM_STATE_RUNNING)
		})
	}
}

// The backup has the later grant numbers, so no survey finds it outdated and only the start's registration shows the copy.
func TestReportedEndCoversNoLaterGrant(t *testing.T) {
	for name, hostIndex := range map[string]int{"started again": 0, "started again and handed on": 1} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 3, 3)
			created, holder := c.CreateVM("vm", "host-0"), c.Hosts[hostIndex]
			coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
			backup := c.EditRecords(func(value record.Record) {
				if stored, ok := value.(*record.Vm); ok {
					stored.LastGrantNumber += 2
				}
			})
			if c.StartVM("vm", "host-0"); hostIndex != 0 {
				c.MigrateVM("vm", holder.Name)
			}
			c.SetReachable(c.Hosts[0], false)
			c.SetReachable(holder, false)
			c.RollBackUndetected(backup)
			coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-2"})
			c.Sleep(time.Minute)
			require.Contains(t, c.GetVM("vm").Reason, "might run the VM")
			c.RequireRunningHosts(created, holder.Name)
		})
	}
}
