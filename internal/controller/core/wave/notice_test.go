package wave_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

const (
	noticePeriod  = 5 * time.Second
	noticeTimeout = 30 * time.Second
)

// startNoticeWave starts a wave over host-0 and host-1, which each have one VM of a group.
func startNoticeWave(t *testing.T) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, 4, 3)
	c.CreateGroupVM("primary", "host-0", "database")
	c.CreateGroupVM("replica", "host-1", "database")
	policy := coretest.NewQuickPolicy(2)
	policy.SendsNotices, policy.NoticePeriodNs, policy.NoticeTimeoutNs = true, int64(noticePeriod), int64(noticeTimeout)
	policy.FirstStageHostCount, policy.StallTimeoutNs = 2, int64(20*time.Second)
	c.StartWave(policy, "host-0", "host-1")
	c.Sleep(time.Second)
	return c
}

func exchangeNotices(c *coretest.Cluster, runningIDs, finishedIDs []uint64) []*apiv1.WaveNotice {
	request := &apiv1.ExchangeWaveNoticesRequest{RunningIds: runningIDs, FinishedIds: finishedIDs, MaxCount: 10}
	return coretest.MustCall(c, coretest.AsQuery((*core.Core).ExchangeWaveNotices), request).Notices
}

// takeNotice returns the only open notice.
func takeNotice(c *coretest.Cluster) *apiv1.WaveNotice {
	c.T.Helper()
	c.WaitUntil("a notice is open", func() bool { return len(exchangeNotices(c, nil, nil)) > 0 })
	notices := exchangeNotices(c, nil, nil)
	require.Len(c.T, notices, 1, "the VMs of a group get their notices one at a time")
	return notices[0]
}

func requireMoveAfter(c *coretest.Cluster, notice *apiv1.WaveNotice, delay time.Duration) {
	c.T.Helper()
	c.Sleep(delay - time.Second)
	require.Equal(c.T, notice.Host, c.GetVM(notice.VmName).Host)
	c.Sleep(2 * time.Second)
	require.NotEqual(c.T, notice.Host, c.GetVM(notice.VmName).Host)
}

func TestVMMovesAfterItsNoticePeriodOrAtTheTimeout(t *testing.T) {
	c := startNoticeWave(t)
	first := takeNotice(c)
	require.Equal(t, "database", first.Group)
	require.Empty(t, exchangeNotices(c, nil, []uint64{first.Id}))
	requireMoveAfter(c, first, noticePeriod)

	// The timeout exceeds the stall timeout.
	second := takeNotice(c)
	require.NotEqual(t, first.VmName, second.VmName)
	require.Empty(t, exchangeNotices(c, []uint64{second.Id}, nil))
	requireMoveAfter(c, second, noticeTimeout)
	require.Empty(t, c.ListWaveHosts(coretest.HostFailed))
}

func TestNewLeaderRepeatsANotice(t *testing.T) {
	c := startNoticeWave(t)
	exchangeNotices(c, nil, []uint64{takeNotice(c).Id})
	c.RestartController(0)
	c.Sleep(2 * noticePeriod)
	require.Empty(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}))
	repeated := takeNotice(c)
	exchangeNotices(c, nil, []uint64{repeated.Id})
	requireMoveAfter(c, repeated, noticePeriod)
}

func TestNoVMMovesWithoutARunner(t *testing.T) {
	c := startNoticeWave(t)
	c.Sleep(5 * noticeTimeout)
	require.Empty(t, c.ListMigrations(&apiv1.ListMigrationsRequest{}))
	require.Contains(t, c.ListWaveHosts(coretest.HostFailed)[0].Reason, "--notice-hook")
	// The notices have ended with the hosts' drains, and no longer use the group's budget.
	c.WaitForDrain(c.DrainHosts(0, "host-0", "host-1"))
}

func TestVMThatADrainHasLimitedGetsItsNoticeUnderALargerBudget(t *testing.T) {
	c := coretest.NewCluster(t, 1, 7, 3)
	for index := range 3 {
		c.CreateGroupVM(fmt.Sprint("replica-", index), c.Hosts[index].Name, "database")
	}
	c.SetTransferTime(time.Minute)
	c.StartMigration("replica-2", "host-6")
	c.DrainHosts(1, "host-0")
	c.UncordonHosts("host-0")
	policy := coretest.NewQuickPolicy(2)
	policy.FirstStageHostCount, policy.MaxPerGroup, policy.SendsNotices, policy.NoticePeriodNs = 2, 2, true, int64(5*time.Second)
	c.StartWave(policy, "host-0", "host-1")
	c.WaitUntil("replica-0 has moved", func() bool {
		exchange := coretest.AsQuery((*core.Core).ExchangeWaveNotices)
		for _, notice := range coretest.MustCall(c, exchange, &apiv1.ExchangeWaveNoticesRequest{MaxCount: 3}).Notices {
			coretest.MustCall(c, exchange, &apiv1.ExchangeWaveNoticesRequest{FinishedIds: []uint64{notice.Id}})
		}
		return c.GetVM("replica-0").Host != "host-0"
	})
}
