package grants_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

func TestNewGenerationAbortsADrainAndReleasesNoHost(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	created := c.CreateVM("vm", "host-0")
	c.SetReachable(c.Hosts[0], false)
	c.SetReachable(c.Hosts[1], false)
	drainID := coretest.MustCall(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: []string{"host-0", "host-1"}}).Id
	snapshot := c.TakeSnapshot()
	clear(c.Unreachable)
	c.RestoreEtcd(snapshot)
	c.Sleep(time.Minute)

	drain := c.GetDrain(drainID)
	require.NotZero(t, drain.EndUnixNs)
	require.Zero(t, drain.EmptiedHostCount)
	c.RequireRunningHosts(created, "host-0")
	for _, name := range []string{"host-0", "host-1"} {
		require.True(t, c.GetHost(name).IsCordoned, name)
		require.False(t, c.GetHost(name).IsSafeToReboot, name)
	}
	c.DrainHosts(1, "host-0")
	c.WaitUntil("a new drain releases host-0", func() bool { return c.GetHost("host-0").IsSafeToReboot })
}

func TestNewGenerationAbortsAWaveAndKeepsItsRecordedRelease(t *testing.T) {
	c := coretest.NewSharedCluster(t, 1, 4, 3)
	c.CreateVM("vm", "host-3")
	c.StartWave(coretest.NewHookPolicy(1), "host-0", "host-1")
	c.WaitForPhase(coretest.HostSafe)
	snapshot := c.TakeSnapshot()
	require.Equal(t, []string{"host-0"}, c.ClaimHosts(7))
	c.Sleep(time.Second)
	c.RestoreEtcd(snapshot)
	for range 2 {
		c.Sleep(5 * time.Second)
		require.Equal(t, apiv1.WaveState_WAVE_STATE_ABORTED, coretest.MustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{}).State)
		require.True(t, c.GetHost("host-0").IsCordoned)
		c.RestartController(0)
	}
	c.StartWave(coretest.NewHookPolicy(1), "host-0", "host-1")
	c.Sleep(time.Minute)
	require.Empty(t, c.ClaimHosts(8))
}
