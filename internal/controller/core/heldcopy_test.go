package core_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
)

func TestHeldCopyOfAnUnknownVMEndsOnlyByAForcedStop(t *testing.T) {
	const vmName, session = "00000000000000ab", math.MaxUint32
	c := coretest.NewCluster(t, 1, 1, 3)
	held := &nodepb.CopyReport{VmId: 0xab, State: nodepb.CopyState_COPY_STATE_LOADED, GrantNumber: 2, HasDamagedRecord: true}
	c.Term.Apply(func(leader *core.Core) {
		leader.ConnectHost("holder", "", session, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{held}})
	})
	drainID := c.DrainHosts(1, "holder")
	c.Sleep(time.Second)
	require.Contains(t, c.GetDrain(drainID).Blockers[0].Reason, "`vm stop "+vmName+" --force`")
	coretest.RequireRefusal(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: vmName}, codes.NotFound, vmName)
	require.Equal(t, apiv1.VmState_VM_STATE_STOPPING, coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: vmName, Force: true}).State)

	var query core.Query[*apiv1.Vm]
	c.Term.Apply(func(leader *core.Core) {
		query, _ = leader.StopVM(&apiv1.StopVmRequest{Name: vmName, Force: true, Wait: true})
		_, isDone, _ := query.Poll()
		require.False(t, isDone)
		leader.DisconnectHost("holder")
		_, _, err := query.Poll()
		require.ErrorContains(t, err, "holder has disconnected")

		leader.ConnectHost("holder", "", session-1, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{held}})
		query, _ = leader.StopVM(&apiv1.StopVmRequest{Name: vmName, Force: true, Wait: true})
		ended := &nodepb.CopyReport{VmId: held.VmId, HasDamagedRecord: true}
		leader.HandleHostMessage("holder", &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: ended}})
	})
	c.Sleep(time.Second)
	_, isDone, _ := query.Poll()
	require.True(t, isDone)
	require.Equal(t, []string{"holder"}, c.ListSafeHosts())
}

func TestStopOfAHeldCopyFailsIfAnotherHostRunsTheVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	held := &nodepb.CopyReport{VmId: 0xab, State: nodepb.CopyState_COPY_STATE_LOADED, GrantNumber: 2, HasDamagedRecord: true}
	running := &nodepb.CopyReport{VmId: held.VmId, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: 1}
	c.Term.Apply(func(leader *core.Core) {
		leader.ConnectHost("holder", "", math.MaxUint32, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{held}})
		leader.ConnectHost("source", "", math.MaxUint32-1, &nodepb.HostHello{BootId: 2, Copies: []*nodepb.CopyReport{running}})
		query, err := leader.StopVM(&apiv1.StopVmRequest{Name: "00000000000000ab", Force: true, Wait: true})
		require.NoError(t, err)
		leader.HandleHostMessage("holder", &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: &nodepb.CopyReport{VmId: held.VmId, HasDamagedRecord: true}}})
		_, _, err = query.Poll()
		require.ErrorContains(t, err, "source still runs")
	})
}
