package vhostuser

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainedStopLeavesNothingPending(t *testing.T) {
	vm, host, storage := newRunningVM(t)
	host.device.SetStopsDrained(true)
	write := vm.submitWrite(0, 0, 1)
	waitForOperations(t, storage, 1)
	stopErrors := make(chan error)
	go func() {
		_, err := vm.frontend.Stop(getContext(t))
		stopErrors <- err
	}()
	select {
	case err := <-stopErrors:
		require.FailNow(t, "the stop has not waited for the write", "its error is %v", err)
	case <-time.After(20 * time.Millisecond):
	}
	storage.Release()
	require.NoError(t, <-stopErrors)
	vm.waitForRequests(write)
	require.Zero(t, host.device.GetPendingCount())
	require.False(t, host.device.GetStopTime().IsZero())
}
