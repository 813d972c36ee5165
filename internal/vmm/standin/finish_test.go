package standin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/history"
	"drainless/internal/virtio/blk/blktest"
)

// The storage is held, so that the migrations are certain to fall inside the
// drain and inside the read-back, with no completion between them.
func TestBackToBackMigrationsDuringDrainAndReadBack(t *testing.T) {
	t.Parallel()
	vm := newTestVM(t, newTestSpec())
	current := vm.bootCopy()
	current.waitForCompletions(200)
	migrateRepeatedly := func() {
		current.waitForPending(1)
		for range 3 {
			current = current.migrate()
		}
		require.Equal(t, apiv1.GuestPhase_GUEST_PHASE_FINISHING, current.getStatus().Phase)
	}
	isReadingBack := func() bool {
		return slices.ContainsFunc(vm.readRecords(current.config.GrantNumber, history.KindPhase),
			func(record history.GuestRecord) bool { return record.Phase == history.PhaseReadBack })
	}

	vm.holdStorage()
	current.waitForPending(100)
	current.controlGuest(apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD)
	migrateRepeatedly()
	vm.waitUntil("this copy has entered the read-back", func() bool {
		var pending [][]*blktest.Operation
		for _, storage := range vm.storages {
			pending = append(pending, storage.GetPending())
		}
		if isReadingBack() {
			return true
		}
		for index, storage := range vm.storages {
			storage.Complete(pending[index]...)
		}
		return false
	})
	migrateRepeatedly()
	vm.shuffleCompletions()
	current.waitForPhase(apiv1.GuestPhase_GUEST_PHASE_FINISHED)
	vm.requireCleanHistory()
}
