package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

const slowResumeDuration = 4 * handoff.VMMTimeout

// newClusterInSlowResume returns after the source has ended its attempt and before the guest's first step.
// With isIsolated it has used the fence, and otherwise the Running that follows the hold of the disks.
func newClusterInSlowResume(t *testing.T, isIsolated bool) *coretest.Cluster {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.Hosts[1].ResumeDelay = slowResumeDuration
	c.StartMigration("vm", "host-1")
	c.WaitUntil("host-1 holds the disks", func() bool { return c.GetVM("vm").Host == "host-1" })
	c.Hosts[1].IsIsolated = isIsolated
	c.Sleep(slowResumeDuration / 2)
	require.Equal(t, isIsolated, strings.Contains(c.GetLastMigration().Result.Reason, "lower bound"))
	return c
}

func TestReportedPauseIncludesAResumeThatTheSourceCannotSee(t *testing.T) {
	for name, injectFault := range map[string]func(*coretest.Cluster){
		"no further fault":   func(*coretest.Cluster) {},
		"controller restart": func(c *coretest.Cluster) { c.RestartController(time.Second) },
		"destination is cut off": func(c *coretest.Cluster) {
			c.SetReachable(c.Hosts[1], false)
			c.Sleep(slowResumeDuration)
			c.SetReachable(c.Hosts[1], true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isIsolated := range []bool{false, true} {
				c := newClusterInSlowResume(t, isIsolated)
				injectFault(c)
				for range 2 {
					result := c.WaitForMigrationState(coretest.MigrationCompleted).Result
					require.GreaterOrEqual(t, time.Duration(result.Metrics.PauseNs), slowResumeDuration)
					require.Less(t, time.Duration(result.Metrics.PauseNs), slowResumeDuration+time.Second)
					require.NotContains(t, result.Reason, "lower bound")
					c.Sleep(time.Second)
					c.RestartController(time.Second)
				}
			}
		})
	}
}

func TestForcedStopEndsAnAttemptThatAwaitsTheFirstStep(t *testing.T) {
	c := newClusterInSlowResume(t, true)
	require.Contains(t, c.GetLastMigration().Remedy, "vm stop vm --force")
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
	c.WaitForVMState("vm", coretest.StateStopped)
	require.Contains(t, c.WaitForMigrationState(coretest.MigrationCompleted).Result.Reason, "lower bound")
}

// After `migration resolve --restart`, the source abandons an attempt whose Commit can still arrive.
func TestReportedPauseIncludesAResumeAfterTheSourceHasAbandonedTheAttempt(t *testing.T) {
	const sourceReason = "the operator has discarded the released copy"
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.Hosts[0].EditResult = func(result *apiv1.AttemptResult) {
		result.Outcome, result.Reason, result.WasInDoubt = apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ABANDONED, sourceReason, true
	}
	c.Hosts[1].ResumeDelay = slowResumeDuration
	c.StartMigration("vm", "host-1")
	result := c.WaitForMigrationState(coretest.MigrationCompleted).Result
	require.GreaterOrEqual(t, time.Duration(result.Metrics.PauseNs), slowResumeDuration)
	require.Less(t, time.Duration(result.Metrics.PauseNs), slowResumeDuration+time.Second)
	require.Equal(t, sourceReason, result.Reason)
}
