package handoff

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestSecondMissedDeadlineIsPermanentOnlyForALargeVM(t *testing.T) {
	for vcpuCount, isLarge := range map[uint32]bool{4: false, 160: true} {
		n, a, b := newNetwork(t)
		n.spec = &apiv1.VmSpec{Id: testVMID, Name: "db", VcpuCount: vcpuCount, Vmm: &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{}}}
		missDeadline := func(grantNumber uint32) *apiv1.AttemptResult {
			n.loadAttempt(a, b, grantNumber)
			n.advanceTime(testMaxPause)
			n.deliverAll()
			n.requireRunningOn("a")
			waiters := a.getLastCopy().replayWaiters
			waiters[len(waiters)-1]()
			return a.requireOutcome(rolledBack)
		}
		require.False(t, missDeadline(2).IsFailurePermanent)
		result := missDeadline(3)
		require.Equal(t, isLarge, result.IsFailurePermanent)
		if isLarge {
			require.Contains(t, result.Reason, "vm migrate db --max-pause 300ms")
		}
	}
}
