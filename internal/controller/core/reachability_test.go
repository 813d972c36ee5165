package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

func TestVMIsUnreachableOnceItsHostStaysDisconnected(t *testing.T) {
	leader := coretest.LoadLeader(t, coretest.VerifyInsecurely, []record.Record{&record.Host{Name: "source", BootId: 1}, newActiveVMRecord()})
	leader.Start(time.Unix(1, 0))
	requireStateAt := func(second int64, expected apiv1.VmState) {
		t.Helper()
		leader.SetTime(time.Unix(second, 0))
		require.Equal(t, expected, leader.GetVM(t).State)
	}
	requireStateAt(2, coretest.StateRunning)
	requireStateAt(5, apiv1.VmState_VM_STATE_UNREACHABLE)
	require.Zero(t, leader.GetClusterStatus().RunningVmCount)
	require.EqualValues(t, 1, leader.GetClusterStatus().UnreachableVmCount)

	leader.ConnectAndDescribe("source", 1, coretest.NewRunningHello(coretest.StaleVMID, vdisk.Grant{BootID: 1, Number: 4, Attempt: 40}))
	requireStateAt(6, coretest.StateRunning)
	leader.DisconnectHost("source")
	requireStateAt(8, coretest.StateRunning)
	requireStateAt(9, apiv1.VmState_VM_STATE_UNREACHABLE)
}
