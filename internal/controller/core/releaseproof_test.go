package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/simhost"
)

// claimFalsely makes h report from its next Hello on that it runs the copy of assignment, and show that when it is asked.
func claimFalsely(h *simhost.Host, assignment *nodepb.Assignment) {
	h.EditMessage = func(message *nodepb.HostMessage) {
		if hello := message.GetHello(); hello != nil {
			hello.Copies = []*nodepb.CopyReport{{
				VmId: assignment.Spec.Id, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: assignment.GrantNumber, AttemptId: assignment.AttemptId, IsHeld: true,
			}}
		}
		if reply := message.GetReply(); reply != nil {
			reply.Error, reply.Assignment = "", assignment
		}
	}
}

func TestTheGrantOfAFailedAttemptTakesNoVMAfterARestore(t *testing.T) {
	for backupIndex, backupTime := range []string{"the creation", "the first migration", "the failed attempt", "the restore"} {
		for _, isOwnerLate := range []bool{false, true} {
			t.Run(fmt.Sprintf("backup before %s, late owner %t", backupTime, isOwnerLate), func(t *testing.T) {
				c := coretest.NewCluster(t, 1, 3, 3)
				owner, claimant := c.Hosts[1], c.Hosts[2]
				backups := []map[string][]byte{c.TakeSnapshot()}
				created := c.CreateVM("vm", "host-0")
				backups = append(backups, c.TakeSnapshot())
				c.MigrateVM("vm", owner.Name)
				backups = append(backups, c.TakeSnapshot())
				coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: claimant.Name, MaxAttemptCount: 1})
				c.WaitUntil("the destination has its grant", func() bool { return claimant.GetAssignment(created.Spec.Id) != nil })
				assignment := claimant.GetAssignment(created.Spec.Id)
				claimant.ExitGuest(created.Spec.Id)
				c.Sleep(2 * time.Second)
				backups = append(backups, c.TakeSnapshot())

				claimFalsely(claimant, assignment)
				c.Unreachable[owner.Name] = isOwnerLate
				c.RestoreEtcd(backups[backupIndex])
				c.Sleep(20 * time.Second)
				c.ReconnectHost(owner)
				c.Sleep(20 * time.Second)
				c.RequireRunningHosts(created, owner.Name)
				require.Equal(t, owner.Name, c.GetVM("vm").Host)
			})
		}
	}
}

func TestTheFenceOfAnUnrecordedMigrationReplacesItsAbsentSource(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	backup := c.TakeSnapshot()
	c.MigrateVM("vm", "host-1")
	c.Hosts[0].PowerOff()
	c.RestoreEtcd(backup)
	c.WaitUntil("the destination is the owner", func() bool { return c.GetVM("vm").Host == "host-1" })
}

func TestTheFenceOfAnUnrecordedBootStopsTheRecordedOwner(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateVM("vm", "host-0")
	backup := c.TakeSnapshot()
	c.ConfirmRunningHostDown(c.Hosts[0])
	c.StartVM("vm", "host-1")
	c.Sleep(time.Second)
	c.Unreachable["host-0"] = false
	c.RestoreEtcd(backup)
	c.Sleep(20 * time.Second)
	c.RequireRunningHosts(created, "host-1")
	require.Equal(t, "host-1", c.GetVM("vm").Host)
}
