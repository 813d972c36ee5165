package vhostuser

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
)

func TestQEMUResetBeforeAMigrationAbandonsTheImportedRequests(t *testing.T) {
	for name, testCase := range map[string]struct{ abandonedQueue, newQueueCount int }{
		"same queues":  {0, testGuestConfig.QueueCount},
		"fewer queues": {2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			source, storage := newRunningQEMU(t, testGuestConfig)
			source.submitWrite(testCase.abandonedQueue, 0, 1)
			waitForOperations(t, storage, 1)
			source.stopDevice(getVringBase)
			host := newHost(t, testGuestConfig, storage)
			require.NoError(t, host.device.ImportLog(source.host.device.ExportLog()))

			// The new driver has its rings at the same addresses, and publishes before DRIVER_OK.
			vm := newVM(t, testGuestConfig)
			vm.setup.Queues = vm.setup.Queues[:testCase.newQueueCount]
			write := vm.submitWrite(0, 1, 2)
			newQEMUScript(vm, host).startDevice(vm.getUsedIndexes())
			sessions := storage.GetSessions()
			require.Len(t, sessions, 2)
			require.Equal(t, vdisk.StartRecovery, sessions[1].Mode)
			storage.Release()
			vm.waitForRequests(write)
			require.Equal(t, append(make([]byte, blockBytes), write.Data...), storage.ReadBytes(0, 2*blockBytes))
		})
	}
}

func TestRingsThatStartOneAtATimeKeepTheImportedRequests(t *testing.T) {
	source, storage := newRunningQEMU(t, testGuestConfig)
	write := source.submitWrite(3, 0, 1)
	waitForOperations(t, storage, 1)
	bases := source.stopDevice(getVringBase)
	host := newHost(t, testGuestConfig, storage)
	require.NoError(t, host.device.ImportLog(source.host.device.ExportLog()))
	source.moveToNewProcess()

	destination := newQEMUScript(source.testVM, host)
	destination.sendMessages(destination.getEnableMessages(1))
	destination.startDevice(bases)
	storage.Release()
	destination.waitForRequests(write)
	require.Equal(t, vdisk.StartReplay, storage.GetSessions()[1].Mode)
}

func TestPostponedStartIsAcknowledgedAndKeepsTheBases(t *testing.T) {
	vm, _, storage := newRunningVM(t)
	write := vm.submitRequest(blktest.NewWrite(2, 0, make([]byte, blockBytes)))
	waitForOperations(t, storage, 1)
	bases := vm.stopQueues()
	storage.SetStartError(fmt.Errorf("not the owner: %w", blk.ErrStartPostponed))
	vm.startQueues(bases)
	require.Len(t, storage.GetSessions(), 1)

	storage.SetStartError(nil)
	require.Equal(t, bases, vm.stopQueues())
	vm.startQueues(bases)
	storage.Release()
	vm.waitForRequests(write)
}

// startAfterCrash kills the agent before the last message of a first start. QEMU then offers used.idx as each base.
func startAfterCrash(vm *testVM, host *testHost, bases []uint16) {
	interrupted := newQEMUScript(vm, host)
	requests := interrupted.getStartMessages(bases)
	interrupted.sendMessages(requests[:len(requests)-host.config.QueueCount])
	host.restartAgent()
	destination := newQEMUScript(vm, host)
	destination.hasRegion = true
	destination.startDevice(vm.getUsedIndexes())
}

// newWrappedQEMU submits two writes to one queue and completes one, which advances used.idx from 65,535 to 0.
func newWrappedQEMU(t *testing.T, queueIndex, completedHead int) (q *qemuScript, storage *blktest.Storage, pending *blktest.Request) {
	vm := newVM(t, testGuestConfig)
	vm.Drivers[queueIndex].SetIndexes(math.MaxUint16)
	storage = blktest.NewHeldStorage()
	q = newQEMUScript(vm, newHost(t, testGuestConfig, storage))
	q.startDevice(q.getUsedIndexes())
	writes := []*blktest.Request{q.submitWrite(queueIndex, 0, 1), q.submitWrite(queueIndex, 1, 2)}
	storage.Complete(waitForOperations(t, storage, 2)[completedHead])
	q.waitForRequests(writes[completedHead])
	return q, storage, writes[1-completedHead]
}

func TestQEMUResetBeforeAMigrationSurvivesACrashInTheNextStart(t *testing.T) {
	for name, testCase := range map[string]struct{ abandonedQueue, abandonedHead, newQueueCount int }{
		"same head":            {0, 0, testGuestConfig.QueueCount},
		"another head":         {0, 1, testGuestConfig.QueueCount},
		"fewer queues":         {0, 1, 1},
		"a queue that is gone": {2, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			source, storage, _ := newWrappedQEMU(t, testCase.abandonedQueue, 1-testCase.abandonedHead)
			source.stopDevice(getVringBase)
			host := newHost(t, testGuestConfig, storage)
			require.NoError(t, host.device.ImportLog(source.host.device.ExportLog()))

			vm := newVM(t, testGuestConfig)
			vm.setup.Queues = vm.setup.Queues[:testCase.newQueueCount]
			write := vm.submitWrite(0, 8, 3)
			startAfterCrash(vm, host, vm.getUsedIndexes())
			sessions := storage.GetSessions()
			require.Len(t, sessions, 2)
			require.Equal(t, vdisk.StartRecovery, sessions[1].Mode)
			storage.Release()
			vm.waitForRequests(write)
			require.Equal(t, write.Data, storage.ReadBytes(8*blockBytes, blockBytes))
			require.False(t, host.device.IsFirstStartPending())
		})
	}
}

func TestCrashInTheFirstStartAtUsedIndexZeroCompletesEachRequestOnce(t *testing.T) {
	for name, testCase := range map[string]struct {
		completedHead int
		expectedMode  vdisk.StartMode
	}{
		"completion in ring order":     {0, vdisk.StartRecovery},
		"completion out of ring order": {1, vdisk.StartReplay},
	} {
		t.Run(name, func(t *testing.T) {
			source, storage, write := newWrappedQEMU(t, 1, testCase.completedHead)
			bases := source.stopDevice(getVringBase)
			host := newHost(t, testGuestConfig, storage)
			require.NoError(t, host.device.ImportLog(source.host.device.ExportLog()))
			source.moveToNewProcess()

			startAfterCrash(source.testVM, host, bases)
			require.Equal(t, testCase.expectedMode, storage.GetSessions()[1].Mode)
			storage.Release()
			source.waitForRequests(write)
			require.Equal(t, []uint16{0, 1, 0, 0}, source.getUsedIndexes())
			require.Zero(t, host.device.GetPendingCount())
		})
	}
}

func TestQEMUResetOfUnwrappedRingsSurvivesACrashBeforeTheLastMessage(t *testing.T) {
	source, storage := newRunningQEMU(t, testGuestConfig)
	source.submitWrite(0, 0, 1)
	waitForOperations(t, storage, 1)
	source.stopDevice(getVringBase)
	host := newHost(t, testGuestConfig, storage)
	require.NoError(t, host.device.ImportLog(source.host.device.ExportLog()))

	vm := newVM(t, testGuestConfig)
	write := vm.submitWrite(0, 1, 2)
	interrupted := newQEMUScript(vm, host)
	requests := interrupted.getStartMessages(vm.getUsedIndexes())
	interrupted.sendMessages(requests[:len(requests)-1])
	host.restartAgent()
	destination := newQEMUScript(vm, host)
	destination.hasRegion = true
	destination.startDevice(vm.getUsedIndexes())
	require.Equal(t, vdisk.StartRecovery, storage.GetSessions()[1].Mode)
	storage.Release()
	vm.waitForRequests(write)
	require.Equal(t, append(make([]byte, blockBytes), write.Data...), storage.ReadBytes(0, 2*blockBytes))
}
