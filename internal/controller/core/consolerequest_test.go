package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func createConsoleVM(c *coretest.Cluster, host string) {
	spec := coretest.NewSpec("vm")
	spec.Vmm = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{}}
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: host, Wait: true})
}

func newConsoleCluster(t *testing.T) (*coretest.Cluster, *apiv1.ControlGuestRequest) {
	c := coretest.NewCluster(t, 1, 2, 3)
	createConsoleVM(c, "host-0")
	return c, &apiv1.ControlGuestRequest{RequestId: 7, Name: "vm", Action: apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE, ConsoleInput: []byte("ls")}
}

func TestRepeatedConsoleRequestReachesNoLaterBoot(t *testing.T) {
	c, request := newConsoleCluster(t)
	require.EqualValues(t, 2, coretest.MustCall(c, (*core.Core).ControlGuest, request).AcceptedInputBytes)
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	c.StartVM("vm", "host-1")
	c.RestartController(time.Second)

	require.EqualValues(t, 2, coretest.MustCall(c, (*core.Core).ControlGuest, request).AcceptedInputBytes)
	require.Empty(t, c.Hosts[1].ConsoleInput)
	request.RequestId++
	coretest.MustCall(c, (*core.Core).ControlGuest, request)
	require.Equal(t, "ls", string(c.Hosts[1].ConsoleInput))
}

func TestUnansweredConsoleRequestFollowsOnlyItsBoot(t *testing.T) {
	for name, isColdStart := range map[string]bool{"cold start": true, "migration": false} {
		t.Run(name, func(t *testing.T) {
			c, request := newConsoleCluster(t)
			sendUnansweredConsoleInput(c, request)

			if isColdStart {
				coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
				c.StartVM("vm", "host-1")
				coretest.RequireRefusal(c, (*core.Core).ControlGuest, request, codes.Aborted, "may or may not")
				require.Empty(t, c.Hosts[1].ConsoleInput)
				return
			}
			// The destination's agent has the ids of the source, and so the result.
			c.StartMigration("vm", "host-1")
			c.WaitForMigrationState(apiv1.MigrationState_MIGRATION_STATE_COMPLETED)
			require.EqualValues(t, 2, coretest.MustCall(c, (*core.Core).ControlGuest, request).AcceptedInputBytes)
		})
	}
}

func sendUnansweredConsoleInput(c *coretest.Cluster, request *apiv1.ControlGuestRequest) {
	c.Term.Apply(func(running *core.Core) {
		query, err := running.ControlGuest(request)
		require.NoError(c.T, err)
		_, isReady, _ := query.Poll()
		require.False(c.T, isReady)
	})
	c.WaitUntil("the guest has the input", func() bool { return len(c.Hosts[0].ConsoleInput) > 0 })
	c.RestartController(time.Second)
}

func TestRepeatedConsoleRequestReachesNoRecreatedVM(t *testing.T) {
	for name, isAnswered := range map[string]bool{"answered": true, "unanswered": false} {
		t.Run(name, func(t *testing.T) {
			c, request := newConsoleCluster(t)
			if isAnswered {
				coretest.MustCall(c, (*core.Core).ControlGuest, request)
			} else {
				sendUnansweredConsoleInput(c, request)
			}
			coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
			createConsoleVM(c, "host-1")
			if isAnswered {
				require.EqualValues(t, 2, coretest.MustCall(c, (*core.Core).ControlGuest, request).AcceptedInputBytes)
			} else {
				coretest.RequireRefusal(c, (*core.Core).ControlGuest, request, codes.Aborted, "may or may not")
			}
			require.Empty(t, c.Hosts[1].ConsoleInput)
		})
	}
}

func TestConsoleLogIDChangesOnlyWithAColdStart(t *testing.T) {
	c, _ := newConsoleCluster(t)
	readLogID := func() uint64 {
		return coretest.MustCall(c, (*core.Core).ControlGuest, &apiv1.ControlGuestRequest{Name: "vm", Action: apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE}).ConsoleLogId
	}
	firstID := readLogID()
	c.MigrateVM("vm", "host-1")
	c.RestartController(time.Second)
	require.Equal(t, firstID, readLogID())

	c.StopAndWait("vm")
	c.StartVM("vm", "host-1")
	secondID := readLogID()
	require.NotEqual(t, firstID, secondID)

	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true, DeleteDisks: true})
	createConsoleVM(c, "host-0")
	require.NotContains(t, []uint64{0, firstID, secondID}, readLogID())
}
