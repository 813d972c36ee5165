package bench_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/bench/benchtest"
)

func TestUnattendedWaveRebootsEveryHostWithNoLostGuest(t *testing.T) {
	t.Parallel()
	report := runScenario(t, "cluster: {hosts: 3}\nwave: {max_pause: 1m, warmup: 1s, evacuate: [0, 1, 2], max_hosts: 1, reboot: 100ms}"+lightLoad)
	benchtest.RequireCorrect(t, report)
	require.Equal(t, 3, report.Hosts.Emptied)
	require.GreaterOrEqual(t, report.Handoffs.Completed, 3)
	require.Zero(t, report.LostGuestCount)
}
