package vhostuser

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStopRecordsItsTimeAndTheRingsAndWaitsForNoRequest(t *testing.T) {
	vm, host, storage := newRunningVM(t)
	host.device.EnableSaves(func() {})
	vm.submitWrite(0, 0, 1)
	waitForOperations(t, storage, 1)
	vm.stopQueues()
	require.Equal(t, 1, host.device.GetPendingCount())
	require.False(t, host.device.GetStopTime().IsZero())
	require.False(t, slices.Equal(make([]byte, 4), host.device.ExportSavedState()[:4]), "the state has the checksums of the stop")
}

func TestAnInertConnectionStartsNoDevice(t *testing.T) {
	vm, host, storage := newRunningVM(t)
	write := vm.submitWrite(0, 0, 1)
	waitForOperations(t, storage, 1)
	host.restartAgent()
	var isInert atomic.Bool
	isInert.Store(true)
	host.device.SetConnectionCheck(isInert.Load)
	vm.connect(host)
	isInert.Store(false)
	vm.startQueues(vm.getUsedIndexes())
	require.Equal(t, vm.getUsedIndexes(), vm.stopQueues())
	require.Len(t, storage.GetSessions(), 1)
	pause, err := host.backend.Pause(getContext(t))
	require.NoError(t, err)
	state, _ := pause.Export()
	pause.Resume()
	require.Nil(t, state, "another agent would not know that the connection is inert")

	require.NoError(t, vm.frontend.Close())
	vm.connect(host)
	vm.startQueues(vm.getUsedIndexes())
	storage.Release()
	vm.waitForRequests(write)
}
