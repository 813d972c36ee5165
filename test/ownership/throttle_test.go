package ownership

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/cluster"
)

// writerVMFlags dirty 7 MiB far faster than slowLinkFlags send them.
const (
	writerVMFlags = smallVMFlags + " --dirty-rate 256MiB --queues 1 --queue-depth 4"
	slowLinkFlags = " --bandwidth 8MiB --max-pause 200ms"
)

func TestVMThatNeedsMoreThanItsMaxThrottleKeepsRunning(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.runLine("vm delete db --force")
	c.runLine("vm create writer --host host-0 --max-throttle 10%" + writerVMFlags)
	require.Regexp(t, `Will need throttling: +writer`, c.runLine(strings.Replace(buildWaveLine(t, slowLinkFlags), "start", "plan", 1)))
	c.requireFailure("host drain host-0 --max-throttle 50%"+slowLinkFlags, "too fast to migrate within a --max-throttle of 10%")
	c.runLine("host uncordon host-0")

	c.runLine("vm update writer --max-throttle 99%")
	c.requireFailure("vm migrate writer --to host-1 --max-throttle 0"+slowLinkFlags, "too fast to migrate within a --max-throttle of 0%")
	migrations, err := c.Operator.ListAllMigrations(t.Context(), &apiv1.ListMigrationsRequest{})
	require.NoError(t, err)
	require.Len(t, migrations, 2)
	for index, expectedThrottle := range []float64{0.1, 0} {
		require.InDelta(t, expectedThrottle, migrations[index].Result.Metrics.MaxThrottle, 1e-9)
		require.Zero(t, migrations[index].Result.Metrics.PauseStartUnixNs)
	}
	c.requireProgress("writer")
	c.requireFailure("vm update writer --max-throttle 0.5", "no percentage")
}

func TestOpenMigrationShowsItsProgress(t *testing.T) {
	c := startCluster(t, cluster.Config{})
	c.runLine("vm create large --host host-0 --vmm standin --memory 128MiB --disk-size 8MiB --iops 1")
	c.runLine("vm migrate large --to host-1 --bandwidth 1MiB --no-wait")
	var id string
	c.WaitUntil("the attempt is listed", func() bool {
		id = regexp.MustCompile(`[0-9a-f]{16}`).FindString(c.runLine("migration list"))
		return id != ""
	})
	pattern := regexp.MustCompile(`Progress: +round 1, \S+MiB left at \S+iB/s, throttle 0%, about \S+s left`)
	c.WaitUntil("the progress is shown", func() bool { return pattern.MatchString(c.runLine("migration show " + id)) })
	c.runLine("migration cancel " + id)
}
