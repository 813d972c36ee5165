package core_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
	"drainless/internal/testing/simhost"
)

var seedCount = flag.Uint64("seeds", 40, "number of seeds of the tests with random faults")

// runEveryOperation takes a VM through each kind of operation.
func runEveryOperation(c *cluster) {
	c.createVMs(2, "host-0")
	c.migrateVM("vm-0", "host-1")
	request := &apiv1.DrainHostsRequest{Names: []string{"host-0", "host-1"}, Synchronized: true}
	drainID := mustCall(c, (*core.Core).DrainHosts, request).Id
	safe := mustCall(c, (*core.Core).WaitForSafeHosts, &apiv1.WaitForSafeHostsRequest{Names: request.Names})
	require.NoError(c.t, c.world.GetHost(safe.SafeNames[0]).FindDependent())
	require.EqualValues(c.t, 2, c.waitForDrain(drainID).CompletedCount)
	c.uncordonHosts("host-0", "host-1")

	c.stores[0].Wipe()
	c.stores[0].Start()
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm-0", Wait: true})
	c.startVM("vm-0", "host-0")
	c.injectAt(c.hosts[0], handoff.Kind_KIND_COMMIT, func() {
		c.hosts[1].PowerOff()
		c.hosts[1].Start()
	})
	c.startMigration("vm-0", "host-1")
	migration := c.waitForMigrationState(migrationUnresolvable)
	mustCall(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true, Wait: true})
	mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm-1", Force: true, DeleteDisks: true})

	c.waitForRedundancy()
	c.waitForAgreement()
	require.Equal(c.t, stateRunning, c.getVM("vm-0").State)
	require.Len(c.t, c.listMigrations(&apiv1.ListMigrationsRequest{}), 4)
	c.waitUntil("the deleted disk is gone", func() bool { return c.stores[1].GetReplicaCount() == 1 })
}

func TestControllerCrashAtEveryStep(t *testing.T) {
	reference := newCluster(t, 1, 3, 3)
	firstStep := reference.stepCount + 1
	runEveryOperation(reference)
	require.Greater(t, reference.stepCount, 100)
	for step := firstStep; step <= reference.stepCount; step++ {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			c := newCluster(t, 1, 3, 3)
			c.crashStep = step
			runEveryOperation(c)
		})
	}
}

// injectRandomFault starts one fault on h, and schedules its end.
func (c *cluster) injectRandomFault(h *simhost.Host, poweredOffCount *int, mayPowerOff bool) {
	random := c.world.Random
	duration := time.Duration(random.Int64N(int64(4 * time.Second)))
	switch random.IntN(6) {
	case 0:
		h.Kill()
		c.world.Schedule(duration, h.Start)
	case 1:
		if mayPowerOff {
			*poweredOffCount++
			h.PowerOff()
			c.world.Schedule(duration, h.Start)
		}
	case 2:
		h.IsIsolated = true
		c.world.Schedule(duration, func() { h.IsIsolated = false })
	case 3:
		c.setReachable(h, false)
		c.world.Schedule(duration, func() { c.setReachable(h, true) })
	case 4:
		c.restartController(duration / 4)
	case 5:
		h.FailsLaunches = true
		c.world.Schedule(duration, func() { h.FailsLaunches = false })
	}
}

// restartLostVMs acts as the operator, and returns how many VMs needed it.
func (c *cluster) restartLostVMs() (restartCount int) {
	for _, migration := range c.listMigrations(&apiv1.ListMigrationsRequest{States: []apiv1.MigrationState{migrationUnresolvable}}) {
		if c.getVM(migration.VmName).State == statePaused {
			restartCount++
			_, _ = call(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true})
		}
	}
	for _, v := range read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{States: []apiv1.VmState{stateLost}}).Vms {
		restartCount++
		_, _ = call(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: v.Spec.Name})
	}
	return restartCount
}

// runRandomFaults drains each host in turn and powers it off once it is reported safe.
func runRandomFaults(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed, 5, 3)
	c.createVMs(15, "")
	random := c.world.Random
	mayPowerOff, isInjecting := seed%2 == 0, true
	var poweredOffCount, restartCount int
	for _, h := range c.hosts {
		h.OnPhase = func(handoff.Kind) {
			if isInjecting && random.IntN(25) == 0 {
				target := c.hosts[random.IntN(len(c.hosts))]
				if random.IntN(2) == 0 {
					target = h
				}
				c.world.Schedule(time.Duration(random.Int64N(int64(2*networkLatency))), func() { c.injectRandomFault(target, &poweredOffCount, mayPowerOff) })
			}
		}
	}
	for round := range 10 {
		h := c.hosts[round%len(c.hosts)]
		mustCall(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: []string{h.Name}, Concurrency: 3, Synchronized: round%3 == 0})
		c.waitUntil(h.Name+" is safe to reboot", func() bool {
			c.sleep(10 * time.Millisecond)
			restartCount += c.restartLostVMs()
			return c.getHost(h.Name).IsSafeToReboot
		})
		require.NoError(t, h.FindDependent())
		h.PowerOff()
		c.world.Schedule(200*time.Millisecond, h.Start)
		c.uncordonHosts(h.Name)
	}
	isInjecting = false
	c.sleep(10 * time.Second)
	c.waitUntil("every VM runs", func() bool {
		c.sleep(10 * time.Millisecond)
		restartCount += c.restartLostVMs()
		return read(c, func(running *core.Core, _ struct{}) (uint32, error) {
			return running.GetClusterStatus().RunningVmCount, nil
		}, struct{}{}) == 15
	})
	c.waitForAgreement()
	if poweredOffCount == 0 {
		require.Zero(t, restartCount, "only a power loss may need an operator")
	}
	var boundCount uint32
	for _, h := range c.hosts {
		boundCount += c.getHost(h.Name).VmCount
	}
	require.EqualValues(t, 15, boundCount)
	return c
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestCoreIsDeterministic(t *testing.T) {
	require.Equal(t, runRandomFaults(t, 2).etcd, runRandomFaults(t, 2).etcd)
}
