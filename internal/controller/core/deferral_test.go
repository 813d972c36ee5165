package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func (c *cluster) deferHellos(duration time.Duration) {
	for range duration / time.Second {
		c.term.apply((*core.Core).NoteDeferredHellos)
		c.sleep(time.Second)
	}
}

func TestPatchedHostHaltsNoWaveWhileHellosAreDeferred(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.startWave(newHookPolicy(1), "host-0", "host-1")
	patched := c.world.GetHost(c.waitForPhase(hostSafe).Name)
	names := c.claimHosts(1)
	patched.Reboot(time.Second)
	c.acknowledgePatch(names...)
	c.waitForPhase(hostDone)
	c.waitForPhase(hostSafe)
	c.setReachable(patched, false)
	c.restartController(0)
	c.deferHellos(2 * time.Minute)
	require.Equal(t, apiv1.WaveState_WAVE_STATE_RUNNING, mustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{}).State)
	require.Empty(t, c.claimHosts(2), "the host may have crashed")
	c.sleep(10 * time.Second)
	require.Equal(t, waveHalted, mustCall(c, (*core.Core).GetWave, &apiv1.GetWaveRequest{}).State)
}

func TestStoreIsNotReplacedWhileHellosAreDeferred(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	added := c.world.AddStore("added", "")
	c.stores = append(c.stores, added)
	c.stores[0].Kill()
	c.deferHellos(3 * storeDeadAfter)
	require.Zero(t, added.GetReplicaCount())
	c.sleep(storeDeadAfter)
	require.Equal(t, 1, added.GetReplicaCount())
}
