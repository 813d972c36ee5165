package blk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
)

const (
	budgetRequestBytes     = 512 << 10
	budgetRequestCount     = 60
	guaranteedRequestCount = blk.GuaranteedBytes / budgetRequestBytes
)

// startBusyDisk returns a disk with 64 pending reads, which storage does not answer.
func startBusyDisk(t *testing.T, account *blk.Account) *fixture {
	f := newStoppedFixture(t, blktest.GuestConfig{QueueCount: 1, QueueSize: 64, MaxDataBytes: budgetRequestBytes})
	f.config.Account = account
	f.createDevice()
	f.startDevice()
	for range 64 {
		f.submitRead(0, 0, budgetRequestBytes)
	}
	return f
}

func (f *fixture) countBudgetedRequests() int { return len(f.getOperations()) - guaranteedRequestCount }

func TestDisksOfOneVMShareAThirdOfTheBudget(t *testing.T) {
	budget := blk.NewBudget(budgetRequestCount * budgetRequestBytes)
	account, budgetedCount := budget.NewAccount(), 0
	for range 4 {
		budgetedCount += startBusyDisk(t, account).countBudgetedRequests()
	}
	require.Equal(t, budgetRequestCount/3, budgetedCount)
	require.Equal(t, 14, startBusyDisk(t, budget.NewAccount()).countBudgetedRequests(), "a third of what the stalled VM leaves")
}

func TestDiskFinishesItsRequestsWithoutAnyBudget(t *testing.T) {
	f := startBusyDisk(t, blk.NewBudget(0).NewAccount())
	for range 64 / guaranteedRequestCount {
		require.Len(t, f.getOperations(), guaranteedRequestCount)
		f.storage.Complete(f.getOperations()...)
	}
	require.Zero(t, f.device.GetPendingCount())
}

func TestBusyVMsConvergeToEqualShares(t *testing.T) {
	budget := blk.NewBudget(budgetRequestCount * budgetRequestBytes)
	disks := []*fixture{startBusyDisk(t, budget.NewAccount()), startBusyDisk(t, budget.NewAccount())}
	for range 20 {
		for _, f := range disks {
			f.storage.Complete(f.getOperations()[0])
		}
	}
	for _, f := range disks {
		require.InDelta(t, budgetRequestCount/4, f.countBudgetedRequests(), 1)
	}
}

func TestStoppedDeviceReturnsItsBudget(t *testing.T) {
	for name, restart := range startKinds {
		t.Run(name, func(t *testing.T) {
			f := startBusyDisk(t, blk.NewBudget(budgetRequestCount*budgetRequestBytes).NewAccount())
			late := f.getOperations()
			restart(f)
			f.storage.Complete(late...)
			require.Equal(t, budgetRequestCount/3, f.countBudgetedRequests())
		})
	}
}
