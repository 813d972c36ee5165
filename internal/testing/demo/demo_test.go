package demo_test

import (
	"encoding/json"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/bench/benchtest"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/demo"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestDemoComparesBothModes(t *testing.T) {
	t.Parallel()
	process := benchtest.Start(t, clustertest.Build(t), nil, "demo", "--output", "json")
	exitCode := process.Wait()
	var result demo.Result
	require.NoError(t, json.Unmarshal([]byte(process.Stdout.String()), &result))
	require.Equal(t, result.HasPassed(), exitCode == 0)
	benchtest.RequireCorrect(t, result.Drain)
	// The demo has the default pause deadline. On a busy machine it causes rollbacks, and nothing else may.
	benchtest.RequirePromisesKept(t, result.Drainless)
	require.Zero(t, result.Drainless.Handoffs.Refused)
	for reason := range result.Drainless.FailureReasons {
		require.Contains(t, reason, "pause deadline")
	}
	require.Len(t, result.Drainless.InvalidReasons, map[bool]int{false: 0, true: 1}[result.Drainless.Handoffs.RolledBack > 1])
	require.Zero(t, result.Drain.CarriedRequests.Max)
	require.Positive(t, result.Drainless.CarriedRequests.P50)
	require.Positive(t, result.Drainless.RejectedWriteCount)

	var text strings.Builder
	require.NoError(t, result.WriteComparison(&text))
	require.Regexp(t, `VMs moved +4 +4\n`, text.String())
	require.Regexp(t, `Verdict .*no violation .*no violation\n`, text.String())
}

func TestInterruptedDemoLeavesNothing(t *testing.T) {
	t.Parallel()
	process := benchtest.Start(t, clustertest.Build(t), nil, "demo")
	process.WaitForProgress("warming up")
	process.Signal(syscall.SIGINT)
	require.NotZero(t, process.Wait())
	entries, err := os.ReadDir(process.TemporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
