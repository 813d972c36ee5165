package vhostuser

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/blk"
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

func TestAGuardWithholdsTheRepliesToAStart(t *testing.T) {
	vm, host, storage := newRunningVM(t)
	write := vm.submitWrite(0, 0, 1)
	waitForOperations(t, storage, 1)
	host.restartAgent()
	var isAdmitted atomic.Bool
	isWaiting, permission := make(chan struct{}), make(chan struct{})
	host.device.SetFrontEndGuard(blk.FrontEndGuard{
		AdmitConnection: func(*net.UnixConn) bool { return isAdmitted.Load() },
		WaitForStart: func(context.Context) error {
			close(isWaiting)
			<-permission
			return nil
		},
	})
	_, err := host.dial().Configure(getContext(t), vm.setup)
	require.Error(t, err, "the guard has refused the connection")

	isAdmitted.Store(true)
	go func() {
		<-isWaiting
		assert.Len(t, storage.GetSessions(), 1)
		close(permission)
	}()
	vm.connect(host)
	vm.startQueues(vm.getUsedIndexes())
	<-permission
	storage.Release()
	vm.waitForRequests(write)
}

func TestOnlyAFrontEndThatKeepsItsRegionHasNotResetTheDevice(t *testing.T) {
	vm, host, _ := newRunningVM(t)
	for _, isReset := range []bool{false, true, false} {
		host.restartAgent()
		host.device.SetFrontEndGuard(blk.FrontEndGuard{AdmitConnection: func(*net.UnixConn) bool { return true }, WaitForStart: func(context.Context) error { return nil }})
		require.True(t, host.device.MayBeReset())
		vm.connect(host)
		vm.startQueues(vm.getUsedIndexes())
		vm.stopQueues()
		if isReset {
			require.NoError(t, vm.setup.Inflight.File.Close())
			vm.setup.Inflight = nil
		}
		require.Equal(t, isReset, host.device.MayBeReset())
	}
}
