package clustertest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/poll"
)

// The limits of WaitUntil.
const (
	WaitTimeout  = 2 * time.Minute
	PollInterval = 10 * time.Millisecond
)

// WaitUntil polls condition on the test's goroutine, so that condition may fail the test.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	poll.UntilTimeout(t, WaitTimeout, PollInterval, description, condition)
}

// Fixture is a cluster of real processes whose methods fail its test on an error.
type Fixture struct {
	*cluster.Cluster
	T *testing.T
	// Context applies to the methods' API calls.
	Context context.Context
	// Timeout applies to each command and each wait.
	Timeout time.Duration
	// OperatorBinary is the drainless executable that commands run.
	OperatorBinary   string
	HistoryDirectory string
	// ExpectedStoreCrashCount applies to each store node in FinishAndCheck.
	ExpectedStoreCrashCount int

	// phaseHandlers are served by one subscription per host, which cancelSubscription ends.
	phaseHandlers      map[fault.Phase]func()
	cancelSubscription context.CancelFunc
}

// StartFixture is Start with a Fixture, which also logs the cluster's objects if the test has failed.
func StartFixture(t *testing.T, config cluster.Config) *Fixture {
	t.Helper()
	c := &Fixture{
		Cluster: Start(t, config), T: t, Context: t.Context(), Timeout: WaitTimeout,
		OperatorBinary: Build(t), HistoryDirectory: config.HistoryDirectory,
	}
	t.Cleanup(func() {
		for _, subject := range []string{"vm", "store", "disk"} {
			if t.Failed() {
				t.Log(c.TryCommand(subject, "list", "--timeout=5s"))
			}
		}
	})
	return c
}

// WaitUntil polls condition for at most c.Timeout.
func (c *Fixture) WaitUntil(description string, condition func() bool) {
	c.T.Helper()
	poll.UntilTimeout(c.T, c.Timeout, PollInterval, description, condition)
}

// WaitForSignal waits until signal is closed.
func (c *Fixture) WaitForSignal(description string, signal <-chan struct{}) {
	c.T.Helper()
	select {
	case <-signal:
	case <-time.After(c.Timeout):
		require.FailNow(c.T, "timed out waiting until "+description)
	}
}

// GetStatus returns the cluster's status.
func (c *Fixture) GetStatus() *apiv1.ClusterStatus {
	c.T.Helper()
	status, err := c.Operator.GetClusterStatus(c.Context, &apiv1.GetClusterStatusRequest{})
	require.NoError(c.T, err)
	return status
}

// GetVM returns a VM that must exist.
func (c *Fixture) GetVM(name string) *apiv1.Vm {
	c.T.Helper()
	vm, err := c.Operator.GetVm(c.Context, &apiv1.GetVmRequest{Name: name})
	require.NoError(c.T, err)
	return vm
}

// GetHost returns a host that must exist.
func (c *Fixture) GetHost(name string) *apiv1.Host {
	c.T.Helper()
	host, err := c.Operator.GetHost(c.Context, &apiv1.GetHostRequest{Name: name})
	require.NoError(c.T, err)
	return host
}

// GetStore returns an empty value for a node that the controller does not list.
func (c *Fixture) GetStore(node *cluster.Node) *apiv1.Store {
	c.T.Helper()
	response, err := c.Operator.ListStores(c.Context, &apiv1.ListStoresRequest{NamePrefix: node.Name})
	require.NoError(c.T, err)
	return append(response.Stores, &apiv1.Store{})[0]
}

// GetDisk returns an empty value for a disk that does not exist.
func (c *Fixture) GetDisk(name string) *apiv1.Disk {
	c.T.Helper()
	response, err := c.Operator.ListDisks(c.Context, &apiv1.ListDisksRequest{NamePrefix: name})
	require.NoError(c.T, err)
	return append(response.Disks, &apiv1.Disk{})[0]
}
