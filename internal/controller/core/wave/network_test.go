package wave_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

const (
	networkVerified = apiv1.NetworkState_NETWORK_STATE_VERIFIED
	networkBroken   = apiv1.NetworkState_NETWORK_STATE_BROKEN
)

// newNetworkCluster has a host for each of statuses, and a VM with a NIC on the first.
func newNetworkCluster(t *testing.T, statuses ...*apiv1.NetworkStatus) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, len(statuses), 3)
	names := c.ListHostNames(len(statuses))
	for index, status := range statuses {
		h := c.World.GetHost(names[index])
		status.Name = "public"
		h.Networks, h.NetworkStatuses = []string{status.Name}, []*apiv1.NetworkStatus{status}
	}
	c.ReconnectHosts()
	spec := coretest.NewSpec("vm")
	spec.Vmm, spec.Nics = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{}}, []*apiv1.NicSpec{{Network: "public"}}
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: names[0], Wait: true})
	return c
}

func TestDrainSkipsBrokenNetworksAndSmallerMTUs(t *testing.T) {
	c := newNetworkCluster(t, &apiv1.NetworkStatus{Mtu: 9000}, &apiv1.NetworkStatus{Mtu: 1500}, &apiv1.NetworkStatus{State: networkBroken}, &apiv1.NetworkStatus{})
	names := c.ListHostNames(4)
	coretest.RequireRefusal(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: names[1]}, codes.ResourceExhausted, "MTU of 1500, and the guest may use 9000")
	drain := c.WaitForDrain(c.DrainHosts(0, names[0]))
	require.Equal(t, names[3], c.GetVM("vm").Host)
	require.Zero(t, drain.FailedCount)
	require.EqualValues(t, 1, drain.UnverifiedNetworkCount)
	require.Equal(t, networkBroken, c.GetHost(names[2]).NetworkStatuses[0].State)
}

func TestWaveHaltsForLostFrames(t *testing.T) {
	for expectedReason, metrics := range map[string]*apiv1.AttemptMetrics{
		"kept reaching":     {NetworkState: networkBroken},
		"pause budget of 0": {NetworkState: networkVerified, DroppedFrameCount: 7},
	} {
		c := newNetworkCluster(t, &apiv1.NetworkStatus{}, &apiv1.NetworkStatus{})
		for _, name := range c.ListHostNames(2) {
			c.World.GetHost(name).AddedMetrics = metrics
		}
		policy := coretest.NewHookPolicy(1)
		policy.PauseBudget = new(uint32(0))
		c.StartWave(policy, c.ListHostNames(2)...)
		wave := c.RebootClaimedHosts(time.Second, nil)
		require.Contains(t, wave.Reason, expectedReason)
		require.Equal(t, metrics.DroppedFrameCount, wave.Drain.DroppedFrameCount)
		require.Equal(t, metrics.NetworkState == networkBroken, wave.Drain.BrokenNetworkCount == 1)
		require.Zero(t, wave.Drain.UnverifiedNetworkCount)
	}
}
