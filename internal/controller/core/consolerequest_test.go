package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func (c *cluster) createConsoleVM(host string) {
	spec := newSpec("vm")
	spec.Vmm = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{}}
	mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: host, Wait: true})
}

func newConsoleCluster(t *testing.T) (*cluster, *apiv1.ControlGuestRequest) {
	c := newCluster(t, 1, 2, 3)
	c.createConsoleVM("host-0")
	return c, &apiv1.ControlGuestRequest{RequestId: 7, Name: "vm", Action: apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE, ConsoleInput: []byte("ls")}
}

func TestRepeatedConsoleRequestReachesNoLaterBoot(t *testing.T) {
	c, request := newConsoleCluster(t)
	require.EqualValues(t, 2, mustCall(c, (*core.Core).ControlGuest, request).AcceptedInputBytes)
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	c.startVM("vm", "host-1")
	c.restartController(time.Second)

	require.EqualValues(t, 2, mustCall(c, (*core.Core).ControlGuest, request).AcceptedInputBytes)
	require.Empty(t, c.hosts[1].ConsoleInput)
	request.RequestId++
	mustCall(c, (*core.Core).ControlGuest, request)
	require.Equal(t, "ls", string(c.hosts[1].ConsoleInput))
}

func TestUnansweredConsoleRequestFollowsOnlyItsBoot(t *testing.T) {
	for name, isColdStart := range map[string]bool{"cold start": true, "migration": false} {
		t.Run(name, func(t *testing.T) {
			c, request := newConsoleCluster(t)
			c.sendUnansweredConsoleInput(request)

			if isColdStart {
				mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
				c.startVM("vm", "host-1")
				requireRefusal(c, (*core.Core).ControlGuest, request, codes.Aborted, "may or may not")
				require.Empty(t, c.hosts[1].ConsoleInput)
				return
			}
			// The destination's agent has the ids of the source, and so the result.
			c.startMigration("vm", "host-1")
			c.waitForMigrationState(apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
			require.EqualValues(t, 2, mustCall(c, (*core.Core).ControlGuest, request).AcceptedInputBytes)
		})
	}
}

func (c *cluster) sendUnansweredConsoleInput(request *apiv1.ControlGuestRequest) {
	c.term.apply(func(running *core.Core) {
		query, err := running.ControlGuest(request)
		require.NoError(c.t, err)
		_, isReady, _ := query.Poll()
		require.False(c.t, isReady)
	})
	c.waitUntil("the guest has the input", func() bool { return len(c.hosts[0].ConsoleInput) > 0 })
	c.restartController(time.Second)
}

func TestRepeatedConsoleRequestReachesNoRecreatedVM(t *testing.T) {
	for name, isAnswered := range map[string]bool{"answered": true, "unanswered": false} {
		t.Run(name, func(t *testing.T) {
			c, request := newConsoleCluster(t)
			if isAnswered {
				mustCall(c, (*core.Core).ControlGuest, request)
			} else {
				c.sendUnansweredConsoleInput(request)
			}
			mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
			c.createConsoleVM("host-1")
			if isAnswered {
				require.EqualValues(t, 2, mustCall(c, (*core.Core).ControlGuest, request).AcceptedInputBytes)
			} else {
				requireRefusal(c, (*core.Core).ControlGuest, request, codes.Aborted, "may or may not")
			}
			require.Empty(t, c.hosts[1].ConsoleInput)
		})
	}
}

func TestConsoleLogIDChangesOnlyWithAColdStart(t *testing.T) {
	c, _ := newConsoleCluster(t)
	readLogID := func() uint64 {
		return mustCall(c, (*core.Core).ControlGuest, &apiv1.ControlGuestRequest{Name: "vm", Action: apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE}).ConsoleLogId
	}
	firstID := readLogID()
	c.migrateVM("vm", "host-1")
	c.restartController(time.Second)
	require.Equal(t, firstID, readLogID())

	c.stopAndWait("vm")
	c.startVM("vm", "host-1")
	secondID := readLogID()
	require.NotEqual(t, firstID, secondID)

	mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
	c.createConsoleVM("host-0")
	require.NotContains(t, []uint64{0, firstID, secondID}, readLogID())
}
