package agent

import (
	"strconv"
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

func TestOutgoingMigrationDescriptorsStayReservedForTheLifeOfAnInstance(t *testing.T) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	const instanceCount, freeCount = 100, 600
	smallSpec := &apiv1.VmSpec{Disks: []*apiv1.DiskSpec{{QueueCount: 1}}}
	// largeSpec leaves enough for the kicks of all small instances, but not for their migrations.
	largeSpec := &apiv1.VmSpec{Disks: []*apiv1.DiskSpec{{QueueCount: uint32((limit.Cur - freeCount) / descriptorsPerQueue)}}}
	require.NoError(t, new(descriptorBudget).addReservation("large", largeSpec))
	var launched, adopted descriptorBudget
	for index := range instanceCount {
		directory := strconv.Itoa(index)
		_ = launched.addReservation(directory, smallSpec) // A low limit refuses some of them.
		launched.shrinkReservation(directory)
		adopted.addAdoptedReservation(directory, smallSpec)
	}
	require.ErrorIs(t, launched.addReservation("large", largeSpec), unix.EMFILE)
	require.ErrorIs(t, adopted.addReservation("large", largeSpec), unix.EMFILE)
}

func TestAdoptedInstanceCanBootAgainAboveTheMigrationBudget(t *testing.T) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	spec := &apiv1.VmSpec{Nics: make([]*apiv1.NicSpec, 100)}
	var budget descriptorBudget
	for index := range int(limit.Cur)/countMigrationDescriptors(spec) + 2 {
		budget.addAdoptedReservation(strconv.Itoa(index), spec)
	}
	budget.releaseReservation("0")
	require.NoError(t, budget.addReservation("rebooted", spec))
	require.ErrorIs(t, budget.addReservation("new", spec), unix.EMFILE)
}

func TestReservationFollowsAttachedAndDetachedDisks(t *testing.T) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	// largeDisk needs 80% of the limit at first, and half of that for its kicks.
	rootDisk, largeDisk := &apiv1.DiskSpec{QueueCount: 1}, &apiv1.DiskSpec{QueueCount: uint32(limit.Cur * 2 / 5)}
	smallSpec, largeSpec := &apiv1.VmSpec{Disks: []*apiv1.DiskSpec{rootDisk}}, &apiv1.VmSpec{Disks: []*apiv1.DiskSpec{rootDisk, largeDisk}}
	var budget descriptorBudget
	require.NoError(t, budget.addReservation("launched", smallSpec))
	budget.addAdoptedReservation("adopted", smallSpec)

	require.NoError(t, budget.updateReservation("launched", largeSpec))
	budget.shrinkReservation("launched")
	require.ErrorIs(t, budget.updateReservation("adopted", largeSpec), unix.EMFILE)
	require.ErrorIs(t, budget.addReservation("new", largeSpec), unix.EMFILE)

	require.NoError(t, budget.updateReservation("launched", smallSpec))
	budget.shrinkReservation("launched")
	require.NoError(t, budget.updateReservation("adopted", largeSpec))
}
