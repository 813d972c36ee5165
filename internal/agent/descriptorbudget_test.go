package agent

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
)

func TestKickDescriptorsStayReservedForTheLifeOfAnInstance(t *testing.T) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	// One instance needs 80% of the limit at its launch, and half of that for its kicks.
	spec := &apiv1.VmSpec{Disks: []*apiv1.DiskSpec{{QueueCount: uint32(limit.Cur * 2 / 5)}}}
	var budget descriptorBudget
	require.NoError(t, budget.addReservation("first", spec))
	budget.shrinkReservation("first")
	require.ErrorIs(t, budget.addReservation("second", spec), unix.EMFILE)
	require.NoError(t, budget.addReservation("half", &apiv1.VmSpec{Disks: []*apiv1.DiskSpec{{QueueCount: uint32(limit.Cur / 5)}}}))
	budget.releaseReservation("half")
	budget.releaseReservation("first")

	budget.addAdoptedReservation("adopted", spec)
	require.ErrorIs(t, budget.addReservation("second", spec), unix.EMFILE)
	budget.releaseReservation("adopted")
	require.NoError(t, budget.addReservation("second", spec))
}
