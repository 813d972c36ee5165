package wave_test

import (
	"testing"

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
