package vhostuser

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/knownissue"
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

func TestQEMUResetBeforeAMigrationSurvivesACrashInTheNextStart(t *testing.T) {
	source, storage := newRunningQEMU(t, testGuestConfig)
	source.submitWrite(0, 0, 1)
	waitForOperations(t, storage, 1)
	source.stopDevice(getVringBase)
	host := newHost(t, testGuestConfig, storage)
	require.NoError(t, host.device.ImportLog(source.host.device.ExportLog()))

	vm := newVM(t, testGuestConfig)
	vm.submitWrite(0, 1, 2)
	interrupted := newQEMUScript(vm, host)
	requests := interrupted.getStartMessages(vm.getUsedIndexes())
	interrupted.sendMessages(requests[:len(requests)-1])
	host.restartAgent()
	destination := newQEMUScript(vm, host)
	destination.hasRegion = true
	destination.startDevice(vm.getUsedIndexes())
	var violation error
	if storage.GetSessions()[1].Mode != vdisk.StartRecovery {
		violation = errors.New("the device has replayed an abandoned request")
	}
	knownissue.ExpectFailure(t, "reset-before-migration-is-missed", violation)
}
