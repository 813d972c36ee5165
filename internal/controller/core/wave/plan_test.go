package wave_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
)

func TestPlanUsesTheMaximumPauseOfEachVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	spec := newQEMUSpec("vm", "host")
	spec.Disks[0].QueueCount = 512
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-0", Wait: true})
	request := &apiv1.PlanWaveRequest{Wave: &apiv1.StartWaveRequest{Names: []string{"host-0"}}}
	require.Contains(t, coretest.Read(c, (*core.Core).PlanWave, request).Blockers[0].Reason, "--max-pause")
	coretest.MustCall(c, (*core.Core).UpdateVM, &apiv1.UpdateVmRequest{Name: "vm", MaxPauseNs: new(int64(time.Second))})
	require.Empty(t, coretest.Read(c, (*core.Core).PlanWave, request).Blockers)
}
