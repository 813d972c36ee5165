package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/handoff"
)

const slowResumeDuration = 4 * handoff.VMMTimeout

// newClusterInSlowResume returns after the source has ended its attempt and before the guest's first step.
// With isIsolated it has used the fence, and otherwise the Running that follows the hold of the disks.
func newClusterInSlowResume(t *testing.T, isIsolated bool) *cluster {
	c := newCluster(t, 1, 2, 3)
	c.createVM("vm", "host-0")
	c.hosts[1].ResumeDelay = slowResumeDuration
	c.startMigration("vm", "host-1")
	c.waitUntil("host-1 holds the disks", func() bool { return c.getVM("vm").Host == "host-1" })
	c.hosts[1].IsIsolated = isIsolated
	c.sleep(slowResumeDuration / 2)
	require.Equal(t, isIsolated, strings.Contains(c.getLastMigration().Result.Reason, "lower bound"))
	return c
}

func TestReportedPauseIncludesAResumeThatTheSourceCannotSee(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster){
		"no further fault":   func(*cluster) {},
		"controller restart": func(c *cluster) { c.restartController(time.Second) },
		"destination is cut off": func(c *cluster) {
			c.setReachable(c.hosts[1], false)
			c.sleep(slowResumeDuration)
			c.setReachable(c.hosts[1], true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isIsolated := range []bool{false, true} {
				c := newClusterInSlowResume(t, isIsolated)
				injectFault(c)
				for range 2 {
					result := c.waitForMigrationState(migrationCompleted).Result
					require.GreaterOrEqual(t, time.Duration(result.Metrics.PauseNs), slowResumeDuration)
					require.Less(t, time.Duration(result.Metrics.PauseNs), slowResumeDuration+time.Second)
					require.NotContains(t, result.Reason, "lower bound")
					c.sleep(time.Second)
					c.restartController(time.Second)
				}
			}
		})
	}
}

func TestForcedStopEndsAnAttemptThatAwaitsTheFirstStep(t *testing.T) {
	c := newClusterInSlowResume(t, true)
	require.Contains(t, c.getLastMigration().Remedy, "vm stop vm --force")
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true})
	c.waitForVMState("vm", stateStopped)
	require.Contains(t, c.waitForMigrationState(migrationCompleted).Result.Reason, "lower bound")
}
