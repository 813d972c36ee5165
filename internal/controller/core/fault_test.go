package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
	"drainless/internal/testing/simhost"
)

// runEveryOperation takes a VM through each kind of operation.
func runEveryOperation(c *coretest.Cluster) {
	c.CreateVMs(2, "host-0")
	c.MigrateVM("vm-0", "host-1")
	request := &apiv1.DrainHostsRequest{Names: []string{"host-0", "host-1"}, Synchronized: true}
	drainID := coretest.MustCall(c, (*core.Core).DrainHosts, request).Id
	safe := coretest.MustCall(c, (*core.Core).WaitForSafeHosts, &apiv1.WaitForSafeHostsRequest{Names: request.Names})
	require.NoError(c.T, c.World.GetHost(safe.SafeNames[0]).FindDependent())
	require.EqualValues(c.T, 2, c.WaitForDrain(drainID).CompletedCount)
	c.UncordonHosts("host-0", "host-1")

	c.Stores[0].Wipe()
	c.Stores[0].Start()
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm-0", Wait: true})
	c.StartVM("vm-0", "host-0")
	c.InjectAt(c.Hosts[0], handoff.Kind_KIND_COMMIT, func() {
		c.Hosts[1].PowerOff()
		c.Hosts[1].Start()
	})
	c.StartMigration("vm-0", "host-1")
	migration := c.WaitForMigrationState(coretest.MigrationUnresolvable)
	coretest.MustCall(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true, Wait: true})
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm-1", Force: true, DeleteDisks: true})

	c.WaitForRedundancy()
	c.WaitForAgreement()
	require.Equal(c.T, coretest.StateRunning, c.GetVM("vm-0").State)
	require.Len(c.T, c.ListMigrations(&apiv1.ListMigrationsRequest{}), 4)
	c.WaitUntil("the deleted disk is gone", func() bool { return c.Stores[1].GetReplicaCount() == 1 })
}

func TestControllerCrashAtEveryStep(t *testing.T) {
	reference := coretest.NewCluster(t, 1, 3, 3)
	firstStep := reference.StepCount + 1
	runEveryOperation(reference)
	require.Greater(t, reference.StepCount, 100)
	for step := firstStep; step <= reference.StepCount; step++ {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 3, 3)
			c.CrashStep = step
			runEveryOperation(c)
		})
	}
}

// injectRandomFault starts one fault on h, and schedules its end.
func injectRandomFault(c *coretest.Cluster, h *simhost.Host, poweredOffCount *int, mayPowerOff bool) {
	random := c.World.Random
	duration := time.Duration(random.Int64N(int64(4 * time.Second)))
	switch random.IntN(6) {
	case 0:
		h.Kill()
		c.World.Schedule(duration, h.Start)
	case 1:
		if mayPowerOff {
			*poweredOffCount++
			h.PowerOff()
			c.World.Schedule(duration, h.Start)
		}
	case 2:
		h.IsIsolated = true
		c.World.Schedule(duration, func() { h.IsIsolated = false })
	case 3:
		c.SetReachable(h, false)
		c.World.Schedule(duration, func() { c.SetReachable(h, true) })
	case 4:
		c.RestartController(duration / 4)
	case 5:
		h.FailsLaunches = true
		c.World.Schedule(duration, func() { h.FailsLaunches = false })
	}
}

// restartLostVMs acts as the operator, and returns how many VMs needed it.
func restartLostVMs(c *coretest.Cluster) (restartCount int) {
	for _, migration := range c.ListMigrations(&apiv1.ListMigrationsRequest{States: []apiv1.MigrationState{coretest.MigrationUnresolvable}}) {
		if c.GetVM(migration.VmName).State == coretest.StatePaused {
			restartCount++
			_, _ = coretest.Call(c, (*core.Core).ResolveMigration, &apiv1.ResolveMigrationRequest{Id: migration.Id, Restart: true})
		}
	}
	for _, v := range coretest.Read(c, (*core.Core).ListVMs, &apiv1.ListVmsRequest{States: []apiv1.VmState{coretest.StateLost}}).Vms {
		if v.MigrationId != 0 && !c.GetHost(v.LastHost).IsConnected {
			continue // Overlapping faults can hide a source for long. It reports the outcome when it reconnects.
		}
		restartCount++
		_, _ = coretest.Call(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: v.Spec.Name})
	}
	return restartCount
}

// runRandomFaults drains each host in turn and powers it off once it is reported safe.
func runRandomFaults(t *testing.T, seed uint64) *coretest.Cluster {
	c := coretest.NewCluster(t, seed, 5, 3)
	c.CreateVMs(15, "")
	random := c.World.Random
	mayPowerOff, isInjecting := seed%2 == 0, true
	var poweredOffCount, restartCount int
	for _, h := range c.Hosts {
		h.OnPhase = func(handoff.Kind) {
			if isInjecting && random.IntN(25) == 0 {
				target := c.Hosts[random.IntN(len(c.Hosts))]
				if random.IntN(2) == 0 {
					target = h
				}
				c.World.Schedule(time.Duration(random.Int64N(int64(2*coretest.NetworkLatency))), func() { injectRandomFault(c, target, &poweredOffCount, mayPowerOff) })
			}
		}
	}
	for round := range 10 {
		h := c.Hosts[round%len(c.Hosts)]
		coretest.MustCall(c, (*core.Core).DrainHosts, &apiv1.DrainHostsRequest{Names: []string{h.Name}, Concurrency: 3, Synchronized: round%3 == 0})
		c.WaitUntil(h.Name+" is safe to reboot", func() bool {
			c.Sleep(10 * time.Millisecond)
			restartCount += restartLostVMs(c)
			return c.GetHost(h.Name).IsSafeToReboot
		})
		require.NoError(t, h.FindDependent())
		h.PowerOff()
		c.World.Schedule(200*time.Millisecond, h.Start)
		c.UncordonHosts(h.Name)
	}
	isInjecting = false
	c.Sleep(10 * time.Second)
	c.WaitUntil("every VM runs", func() bool {
		c.Sleep(10 * time.Millisecond)
		restartCount += restartLostVMs(c)
		return coretest.Read(c, func(running *core.Core, _ struct{}) (uint32, error) {
			return running.GetClusterStatus().RunningVmCount, nil
		}, struct{}{}) == 15
	})
	c.WaitForAgreement()
	if poweredOffCount == 0 {
		require.Zero(t, restartCount, "only a power loss may need an operator")
	}
	var boundCount uint32
	for _, h := range c.Hosts {
		boundCount += c.GetHost(h.Name).VmCount
	}
	require.EqualValues(t, 15, boundCount)
	return c
}

func TestRandomFaults(t *testing.T) {
	for seed := range *coretest.SeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestCoreIsDeterministic(t *testing.T) {
	require.Equal(t, runRandomFaults(t, 2).Etcd, runRandomFaults(t, 2).Etcd)
}
