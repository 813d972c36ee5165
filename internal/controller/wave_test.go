package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/etcd/etcdtest"
	"drainless/internal/testing/simhost"
)

// patchSafeHosts reboots hosts as they become safe, until count have been acknowledged.
func (c *cluster) patchSafeHosts(count int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("%d more hosts are patched", count), func() bool {
		claimed, err := c.client.ClaimWaveHosts(c.ctx, &apiv1.ClaimWaveHostsRequest{MaxCount: 1})
		require.NoError(c.t, err)
		for _, name := range claimed.Names {
			c.fleet.Update(func(world *simhost.World) {
				h := world.GetHost(name)
				err = h.FindDependent()
				h.PowerOff()
				h.Start()
			})
			require.NoError(c.t, err)
			require.NoError(c.t, getError(c.client.AcknowledgePatch(c.ctx, &apiv1.AcknowledgePatchRequest{Names: []string{name}})))
			count--
		}
		return count == 0
	})
}

func TestWaveSurvivesTheLossOfTheLeaderOfAllControllersAndOfEtcd(t *testing.T) {
	for _, isEtcdExternal := range []bool{false, true} {
		t.Run(fmt.Sprint("external=", isEtcdExternal), func(t *testing.T) {
			t.Parallel()
			const hostCount, vmCount, hostsPerStage = 60, 120, 3
			c := newCluster(t)
			faults := []func(){
				func() {
					leader := c.findLeader()
					leader.kill()
					require.NotEqual(t, leader.name, c.getStatus().Leader)
					leader.start()
				},
				func() {
					for _, process := range c.controllers {
						process.kill()
					}
					for _, process := range c.controllers {
						process.start()
					}
				},
			}
			if isEtcdExternal {
				c.etcd = etcdtest.Start(t, c.authority, reserveAddress(t))
				faults = append(faults, func() {
					// The outage ends the term, and the gateways drop every node.
					term := c.getStatus().Term
					c.etcd.Restart(func() { time.Sleep(13 * time.Second) })
					c.waitUntil("a new term begins", func() bool { return c.getStatus().Term > term })
				})
			}
			waveHostCount := hostsPerStage * (len(faults) + 1)
			c.startNodes(3, hostCount)
			for _, controller := range c.getStatus().Controllers {
				require.Less(t, int(controller.NodeCount), hostCount+storeCount, "%s has every stream", controller.Name)
			}
			c.createVMs(vmCount, waveHostCount)
			wave, err := c.client.StartWave(c.ctx, &apiv1.StartWaveRequest{
				Names: listHostNames(waveHostCount), Policy: &apiv1.WavePolicy{MaxHosts: 2, NeedsAcknowledgement: true, HealthPeriodNs: 1, PauseLimitNs: int64(time.Minute)},
			})
			require.NoError(t, err)
			for _, injectFault := range faults {
				c.patchSafeHosts(hostsPerStage)
				injectFault()
			}
			c.patchSafeHosts(hostsPerStage)

			wave, err = c.client.GetWave(c.ctx, &apiv1.GetWaveRequest{Id: wave.Id, TimeoutNs: int64(testTimeout)})
			require.NoError(t, err)
			require.Equal(t, apiv1.WaveState_WAVE_STATE_FINISHED, wave.State, wave.Reason)
			require.EqualValues(t, waveHostCount, wave.DoneCount)
			c.waitForNodes()
			c.requireAgreement(vmCount)
		})
	}
}
