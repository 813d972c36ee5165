package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

// The controller refuses such a name, but the page must not depend on that.
func TestWavePageShowsMarkupAsTextAndNamesFailedHosts(t *testing.T) {
	const markup = "<script>"
	wave := &apiv1.Wave{
		Id: 1, State: apiv1.WaveState_WAVE_STATE_FINISHED, FailedCount: 1, Policy: &apiv1.WavePolicy{}, Drain: &apiv1.Drain{HostCount: 1},
	}
	hosts := []*apiv1.WaveHost{{Name: "host-0", Phase: apiv1.WaveHostPhase_WAVE_HOST_PHASE_FAILED, Reason: markup, DrainUnixNs: 1, EndUnixNs: 3e9}}
	migrations := []*apiv1.Migration{{
		VmName: markup, Source: "host-0", Destination: "host-1", State: apiv1.MigrationState_MIGRATION_STATE_COMPLETED,
		Result: &apiv1.AttemptResult{
			Outcome: apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED, Metrics: &apiv1.AttemptMetrics{PauseStartUnixNs: 1e9, PauseNs: 2e6},
		},
	}}
	path := filepath.Join(t.TempDir(), "wave.html")
	require.NoError(t, buildWavePage(wave, hosts, migrations, buildWaveReport(wave, hosts, migrations)).WriteFile(path))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(contents), markup)
	require.Contains(t, string(contents), "<title>&lt;script&gt;: 2.00 ms</title>")
	require.Contains(t, string(contents), "finished; 1 of 1 hosts failed")
}

func TestWavePageFailsWithItsCommand(t *testing.T) {
	for _, wave := range []*apiv1.Wave{{}, {LostVmCount: 1}, {UntouchedLostVmCount: 1}, {Reason: "a host has crashed"}} {
		isSuccess := wave.LostVmCount+wave.UntouchedLostVmCount == 0 && wave.Reason == ""
		wave.State, wave.DoneCount, wave.Policy, wave.Drain = apiv1.WaveState_WAVE_STATE_FINISHED, 1, &apiv1.WavePolicy{}, &apiv1.Drain{HostCount: 1}
		page := buildWavePage(wave, nil, nil, buildWaveReport(wave, nil, nil))
		require.Equal(t, !isSuccess, page.HasFailed, wave)
		require.Equal(t, isSuccess, page.Verdict == "finished", page.Verdict)
	}
}
