package wave_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

func TestLargePlanIsPreparedInSteps(t *testing.T) {
	t.Parallel()
	const hostCount = 600
	c := coretest.NewCluster(t, 1, hostCount, 3)
	c.CreateVM("first", "host-0")
	c.CreateVM("last", "host-99")
	request := &apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: c.ListHostNames(hostCount)}}
	_, isReady, err := coretest.Read(c, (*core.Core).PreparePlanInSteps, request).Poll()
	require.NoError(t, err)
	require.False(t, isReady, "one step has examined every host")

	plan := coretest.MustCall(c, (*core.Core).PreparePlanInSteps, request).Run()
	require.EqualValues(t, 2, plan.VmCount)
	require.True(t, proto.Equal(coretest.Read(c, (*core.Core).PlanWave, request), plan), plan)
}

func TestLargeStageStartsItsAttemptsInSteps(t *testing.T) {
	t.Parallel()
	const hostCount, vmCount = 20, 300
	c := coretest.NewCluster(t, 1, 2*hostCount, 3)
	for index := range vmCount {
		request := &apiv1.CreateVmRequest{Spec: coretest.NewSpec(fmt.Sprint("vm-", index)), Host: c.Hosts[index%hostCount].Name, Wait: index == vmCount-1}
		coretest.MustCall(c, (*core.Core).CreateVM, request)
	}
	c.World.SetTransferTime(func(*rand.Rand, *apiv1.VmSpec) time.Duration { return time.Minute })
	c.StartWave(&apiv1.WavePolicy{
		MaxHosts: hostCount, FirstStageHostCount: hostCount, Concurrency: vmCount, MaxPerSource: 15, MaxPerDestination: 32,
	}, c.ListHostNames(hostCount)...)
	c.WaitUntil("every attempt is open", func() bool { return c.GetWave().Drain.OpenCount == vmCount })
	countsByTime := map[int64]int{}
	for _, migration := range c.ListMigrations(&apiv1.ListMigrationsRequest{}) {
		countsByTime[migration.StartUnixNs]++
	}
	require.Equal(t, 256, slices.Max(slices.Collect(maps.Values(countsByTime))))
}
