package wave_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

var (
	fleetCount      = flag.Int("fleets", 100, "random fleets with a passing plan that TestWaveFinishesIfItsPlanPasses runs")
	mixedFleetCount = flag.Int("mixed-fleets", 10, "the same for TestMixedWaveFinishesIfItsPlanPasses")
)

// newRandomFleet returns a cluster with uneven hosts and VMs, pools, groups and up to 85% of each pool's memory used.
// With hasNetworks, about half of the hosts have a network that half of their VMs need.
// With hasMixedVMMs, the hosts have up to three CPU and QEMU generations, and a third of the VMs have their host's CPU.
func newRandomFleet(t *testing.T, seed uint64, hasNetworks, hasMixedVMMs bool) *coretest.Cluster {
	random := rand.New(rand.NewPCG(seed, 1))
	c := coretest.NewCluster(t, seed, 6+random.IntN(25), 3)
	poolCount, capacityCount, rackCount := 1+random.IntN(len(c.Hosts)/8+1), 1+random.IntN(3), 2+random.IntN(6)
	share := min(0.85, 0.55+0.4*random.Float64())
	generations := rand.New(rand.NewPCG(seed, 2))
	cpuCount, qemuCount := 1+generations.IntN(3), 1+generations.IntN(3)
	remainingBytes := map[string]float64{}
	for index, h := range c.Hosts {
		h.MemoryBytes = []uint64{32, 48, 24}[random.IntN(capacityCount)] * coretest.VMMemoryBytes
		h.FailureDomain, h.Labels = fmt.Sprint("rack-", random.IntN(rackCount)), map[string]string{"pool": fmt.Sprint("pool-", index%poolCount)}
		remainingBytes[h.Labels["pool"]] += share * float64(h.MemoryBytes)
		if hasMixedVMMs {
			h.QEMU = newQEMUSupport(generations.IntN(cpuCount), generations.IntN(qemuCount))
			h.QEMU.Kvm.Cpu.TscFrequencyHz += generations.Uint64N(20) * 1000
		}
		if hasNetworks && random.IntN(2) == 0 {
			h.Networks = []string{"private"}
		}
	}
	c.ReconnectHosts()
	for index := range 12 * len(c.Hosts) {
		h, spec := c.Hosts[random.IntN(len(c.Hosts))], coretest.NewSpec(fmt.Sprint("vm-", index))
		spec.MemoryBytes = []uint64{1, 2, 3, 4, 4, 6, 8, 8, 12, 16, 22, 28}[random.IntN(12)] * coretest.VMMemoryBytes
		if random.IntN(3) == 0 {
			spec.Group = fmt.Sprint("group-", random.IntN(len(c.Hosts)/2))
		}
		if len(h.Networks) > 0 && random.IntN(2) == 0 {
			spec.Vmm, spec.Nics = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{}}, []*apiv1.NicSpec{{Network: "private"}}
		}
		if hasMixedVMMs {
			spec.Vmm = newQEMUSpec("", []string{"host", "Haswell", "Haswell"}[generations.IntN(3)]).Vmm
		}
		if pool := h.Labels["pool"]; float64(spec.MemoryBytes) <= remainingBytes[pool] {
			if _, err := coretest.Call(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: h.Name}); err == nil {
				remainingBytes[pool] -= float64(spec.MemoryBytes)
			}
		}
	}
	c.WaitForAgreement()
	return c
}

// With these seeds, a wave that ignores the classes of its hosts leaves a small host with the network no room.
func TestWaveOverHostsWithDifferentNetworksFinishesIfItsPlanPasses(t *testing.T) {
	for _, seed := range []uint64{9, 123, 155, 184, 193, 205, 278, 333, 474, 557, 582, 642} {
		_, err := runPlannedWave(t, newRandomFleet(t, seed, true, false))
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestWaveFinishesIfItsPlanPasses(t *testing.T) { testPlannedWaves(t, false, *fleetCount, 2) }

func TestMixedWaveFinishesIfItsPlanPasses(t *testing.T) {
	testPlannedWaves(t, true, *mixedFleetCount, 6)
}

// testPlannedWaves requires that the plan passes for one of every maxSeedsPerPlan fleets.
func testPlannedWaves(t *testing.T, isMixed bool, planCount, maxSeedsPerPlan int) {
	passedCount, seed := 0, uint64(0)
	for ; passedCount < planCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			isPlanned, err := runPlannedWave(t, newRandomFleet(t, seed, isMixed && seed%2 == 0, isMixed))
			if isPlanned {
				passedCount++
			}
			require.NoError(t, err)
		})
		require.Less(t, seed, uint64(maxSeedsPerPlan*planCount+10), "the plan rejects most fleets")
	}
	t.Logf("the plan passed for %d of %d fleets", passedCount, seed)
}

// runPlannedWave runs a random wave if its plan passes, and returns an error unless every host is then done.
func runPlannedWave(t *testing.T, c *coretest.Cluster) (isPlanned bool, err error) {
	random := c.World.Random
	request := &apiv1.StartWaveRequest{Policy: &apiv1.WavePolicy{
		MaxHosts: random.Uint32N(8), MaxHostsPerDomain: random.Uint32N(3), MaxPerDestination: random.Uint32N(3),
		NeedsAcknowledgement: true, HealthPeriodNs: int64(300 * time.Millisecond), StallTimeoutNs: int64(10 * time.Second),
	}}
	includesAll := random.IntN(3) > 0
	for index, h := range c.Hosts {
		if includesAll || index == 0 || random.IntN(2) == 0 {
			request.Names = append(request.Names, h.Name)
		}
	}
	if coretest.Read(c, (*core.Core).PlanWave, &apiv1.PlanWaveRequest{Wave: request}).BlockerCount > 0 {
		return false, nil
	}
	coretest.MustCall(c, (*core.Core).StartWave, request)
	wave := c.RebootClaimedHosts(2*time.Second, nil)
	if int(wave.DoneCount) != len(request.Names) {
		err = fmt.Errorf("%d of %d hosts are done; failed: %v", wave.DoneCount, len(request.Names), c.ListWaveHosts(coretest.HostFailed))
	}
	require.Empty(t, c.World.IncompatibleLaunches)
	groupHosts := map[[2]string]bool{}
	for _, v := range c.ListVMs() {
		require.Equal(t, apiv1.VmState_VM_STATE_RUNNING, v.State)
		require.False(t, groupHosts[[2]string{v.Spec.Group, v.Host}], "%s has two VMs of group %s", v.Host, v.Spec.Group)
		groupHosts[[2]string{v.Spec.Group, v.Host}] = v.Spec.Group != ""
		require.LessOrEqual(t, c.GetHost(v.Host).UsedMemoryBytes, c.GetHost(v.Host).MemoryBytes)
	}
	return true, err
}
