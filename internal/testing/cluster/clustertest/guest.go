package clustertest

import (
	"fmt"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/history/check"
)

// ControlGuest applies action to a stand-in guest.
func (c *Fixture) ControlGuest(vmName string, action apiv1.GuestAction) *apiv1.GuestStatus {
	c.T.Helper()
	status, err := c.Operator.ControlGuest(c.Context, &apiv1.ControlGuestRequest{Name: vmName, Action: action})
	require.NoError(c.T, err)
	return status
}

// GetGuestStatus returns the status of a stand-in guest.
func (c *Fixture) GetGuestStatus(vmName string) *apiv1.GuestStatus {
	c.T.Helper()
	return c.ControlGuest(vmName, apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED)
}

// WaitForRequests waits until the guest has completed requestCount more requests, without an error.
func (c *Fixture) WaitForRequests(vmName string, requestCount uint64) {
	c.T.Helper()
	getCompletedCount := func() uint64 {
		status := c.GetGuestStatus(vmName)
		require.Zero(c.T, status.ErrorCount)
		return status.CompletedCount
	}
	expectedCount := getCompletedCount() + requestCount
	c.WaitUntil(vmName+" completes requests", func() bool { return getCompletedCount() >= expectedCount })
}

// WaitForGuestCount waits until expectedCount VMM processes exist.
func (c *Fixture) WaitForGuestCount(expectedCount int) {
	c.T.Helper()
	c.WaitUntil(fmt.Sprintf("%d VMM processes remain", expectedCount), func() bool {
		pids, err := c.ListGuestPIDs()
		require.NoError(c.T, err)
		return len(pids) == expectedCount
	})
}

// FinishAndCheck makes each guest read every written block back, stops the cluster and checks the whole history.
func (c *Fixture) FinishAndCheck(vmNames ...string) *check.Report {
	c.T.Helper()
	for _, name := range vmNames {
		c.WaitUntil(name+" has finished", func() bool {
			return c.ControlGuest(name, apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD).Phase == apiv1.GuestPhase_GUEST_PHASE_FINISHED
		})
		status := c.GetGuestStatus(name)
		require.Equal(c.T, status.SubmittedCount, status.CompletedCount)
		require.Zero(c.T, status.ErrorCount)
	}
	c.WaitForGuestCount(len(vmNames))
	for _, node := range c.Nodes {
		expectedCount := map[pki.Role]int{pki.RoleStore: c.ExpectedStoreCrashCount}[node.Role]
		require.Equal(c.T, expectedCount, node.GetCrashCount(), node.Name)
	}
	require.NoError(c.T, c.Stop())
	report, err := check.Run(c.HistoryDirectory)
	require.NoError(c.T, err)
	require.True(c.T, report.IsClean(), "%+v", report)
	require.Zero(c.T, report.UnreadBlockCount)
	return report
}
