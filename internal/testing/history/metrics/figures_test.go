package metrics

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/stats"
	"drainless/internal/testing/history"
	"drainless/internal/testing/history/historytest"
)

const (
	millisecond = time.Millisecond
	second      = time.Second
)

type guest = historytest.Guest

// getWallTime converts a time of the default clock.
func getWallTime(now time.Duration) time.Time { return toWallTime(historytest.WallOffset + now) }

func bootGuest(t *testing.T) (*guest, string) {
	directory := t.TempDir()
	return historytest.Boot(t, directory, historytest.NewHeader(1), 0), directory
}

func newAttempt(grantNumber uint32, start, end time.Duration) Attempt {
	return Attempt{VMID: historytest.VMID, GrantNumber: grantNumber, Start: getWallTime(start), End: getWallTime(end)}
}

func computeFigures(t *testing.T, directory string, attempts ...Attempt) *Result {
	result, err := Compute(directory, Options{Start: getWallTime(0), End: getWallTime(100 * second), Attempts: attempts})
	require.NoError(t, err)
	return result
}

// runRequest records a write from start to end.
func runRequest(g *guest, start, end time.Duration) {
	g.Now = start
	id := g.Submit(history.OperationWrite, 0, 1)
	g.Now = end
	g.Complete(id)
}

func rollBack(g *guest, start, pause time.Duration) {
	g.Now = start
	g.Pause(0)
	g.Now += pause
	g.Resume()
}

func TestPausesMatchTheirAttempts(t *testing.T) {
	g, directory := bootGuest(t)
	rollBack(g, 2*second, 80*millisecond)
	rollBack(g, 2200*millisecond, 500*millisecond)
	rollBack(g, 10*second, 70*millisecond)
	rollBack(g, 20*second, 60*millisecond)
	g.Now = 30 * second
	g.Pause(900)
	g = g.MigrateTo(historytest.NewHeader(7), g.Now+3*millisecond)
	g.Now = 40 * second
	g.Pause(5)

	exempt := newAttempt(4, 2100*millisecond, 3*second)
	exempt.IsExempt = func(pause Pause) bool { return pause.HasResumed }
	result := computeFigures(t, directory,
		Attempt{VMID: historytest.VMID, GrantNumber: 7},
		exempt,
		newAttempt(2, second, 1990*millisecond),
		newAttempt(3, 1990*millisecond, 2100*millisecond),
		Attempt{VMID: historytest.VMID, GrantNumber: 5, PauseStart: getWallTime(10*second - millisecond)},
		Attempt{VMID: historytest.VMID, GrantNumber: 8, Start: getWallTime(39 * second)})

	var attemptIndexes []int
	for _, pause := range result.Pauses {
		attemptIndexes = append(attemptIndexes, pause.AttemptIndex)
	}
	require.Equal(t, []int{3, 1, 4, -1, 0, 5}, attemptIndexes)
	require.Equal(t, Pause{VMID: historytest.VMID, VMName: "vm", SourceHost: "host-a", Start: getWallTime(30 * second),
		CarriedCount: 900, HasResumed: true, ResumeHost: "host-a", Duration: 3 * millisecond}, result.Pauses[4])
	require.False(t, result.Pauses[5].HasResumed)
	require.Equal(t, stats.Distribution{Count: 4, P50: 60, P99: 80, P999: 80, Max: 80}, result.Overall.Pause)
	require.Equal(t, stats.Distribution{Count: 5, P50: 70, P99: 500, P999: 500, Max: 500}, result.Overall.PauseAll)
	require.Equal(t, stats.Distribution{Count: 5, P99: 900, P999: 900, Max: 900}, result.Overall.CarriedRequests)
}

func TestSkewedClocksAddNoLatency(t *testing.T) {
	g, directory := bootGuest(t)
	g.Now = 10 * second
	carried := g.Submit(history.OperationWrite, 0, 1)
	g.Now += 5 * millisecond
	g.Pause(1)
	header := historytest.NewHeader(2)
	header.Clock = history.Clock{Domain: 2, WallOffset: historytest.WallOffset + time.Minute}
	g = g.MigrateTo(header, time.Hour)
	g.Now += 3 * millisecond
	g.Complete(carried)
	runRequest(g, time.Hour+4*second, time.Hour+4*second+40*millisecond)
	rollBack(g, time.Hour+6*second, millisecond)

	first := newAttempt(2, 9*second, 11*second)
	first.SourcePause = 2 * millisecond
	skewed := newAttempt(3, time.Hour+time.Minute+3*second, time.Hour+time.Minute+7*second)
	result := computeFigures(t, directory, first, skewed)
	require.Equal(t, 2*millisecond, result.Pauses[0].Duration)
	require.Equal(t, 10*millisecond, result.Pauses[0].IOStall)
	require.Equal(t, stats.Distribution{Count: 1, P50: 10, P99: 10, P999: 10, Max: 10}, result.Overall.CarriedLatency)
	require.Equal(t, 40*millisecond, result.Pauses[1].BrownoutStall)
}

func TestIOStall(t *testing.T) {
	// The attempt starts at 5 s, and the pause lasts from 10 s to 10.01 s.
	migrate := func(g *guest) *guest {
		g.Now = 10 * second
		return g.Migrate(2, 10*millisecond)
	}
	for _, testCase := range []struct {
		name            string
		play            func(g *guest)
		stall, brownout time.Duration
	}{
		{"an idle disk", func(g *guest) { migrate(g) }, 0, 0},
		{"outside the windows", func(g *guest) {
			runRequest(g, second, 5*second)
			g = migrate(g)
			runRequest(g, 11*second, 11*second+millisecond)
			runRequest(g, 13*second, 20*second)
		}, millisecond, 0},
		{"clipped at both ends", func(g *guest) {
			runRequest(g, 8*second, 9200*millisecond)
			g = migrate(g)
			runRequest(g, 11*second, 11*second)
			runRequest(g, 11710*millisecond, 20*second)
		}, 300 * millisecond, second},
		{"until the first completion", func(g *guest) {
			g.Now = 9900 * millisecond
			carried := g.Submit(history.OperationRead, 0, 1)
			g = migrate(g)
			g.Now = 20 * second
			g.Complete(carried, 0)
		}, 10100 * millisecond, 0},
		{"due from the scheduled time", func(g *guest) {
			g = migrate(g)
			g.Complete(g.SubmitScheduled(history.OperationWrite, 0, 1, 10*second+millisecond))
		}, 9 * millisecond, 0},
		{"a completion ends the stall of a slower request", func(g *guest) {
			g = migrate(g)
			slow := g.Submit(history.OperationWrite, 0, 1)
			runRequest(g, 10100*millisecond, 10410*millisecond)
			g.Now = 10710 * millisecond
			g.Complete(slow)
		}, 400 * millisecond, 0},
		{"a flush or another disk ends nothing", func(g *guest) {
			g = migrate(g)
			slow := g.Submit(history.OperationWrite, 0, 1)
			g.Now += 100 * millisecond
			g.Complete(g.Submit(history.OperationFlush, 0, 0))
			g.DiskIndex = 1
			runRequest(g, g.Now, g.Now+100*millisecond)
			g.Now += 100 * millisecond
			g.Complete(slow)
		}, 300 * millisecond, 0},
		{"a request never completes", func(g *guest) {
			g = migrate(g)
			g.Submit(history.OperationWrite, 0, 1)
			g.Now += 5 * second
			g.TakeSteps(1)
		}, 5 * second, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			g, directory := bootGuest(t)
			testCase.play(g)
			pause := computeFigures(t, directory, newAttempt(2, 5*second, 11*second)).Pauses[0]
			require.Equal(t, testCase.stall, pause.IOStall)
			require.Equal(t, testCase.brownout, pause.BrownoutStall)
		})
	}
}

func TestControlRunSamplesWindows(t *testing.T) {
	g, directory := bootGuest(t)
	runRequest(g, second, 1100*millisecond)
	runRequest(g, 5800*millisecond, 6300*millisecond)
	runRequest(g, 9*second, 10*second)
	result, err := Compute(directory, Options{Start: getWallTime(0), End: getWallTime(10 * second), IsControl: true})
	require.NoError(t, err)
	require.Equal(t, stats.Distribution{Count: 3, P50: 200, P99: 300, P999: 300, Max: 300}, result.Overall.IOStall)
}

func TestLatencyAndThroughput(t *testing.T) {
	g, directory := bootGuest(t)
	g.EnterPhase(history.PhasePrefill)
	runRequest(g, 0, second)
	g.EnterPhase(history.PhaseWorkload)
	runRequest(g, second, 1500*millisecond) // Before the measurement.
	runRequest(g, 2*second, 2*second+millisecond)
	runRequest(g, 3900*millisecond, 4200*millisecond) // Overlaps the attempt.
	g.Now = 5 * second
	g = g.Migrate(2, 0)
	runRequest(g, 7*second, 7*second+2*millisecond)
	g.EnterPhase(history.PhaseReadBack)
	runRequest(g, 8*second, 9*second)

	header := historytest.NewHeader(1)
	header.VMID, header.VMName = 1, "quiet"
	runRequest(historytest.Boot(t, directory, header, 0), 4*second, 4*second+millisecond)

	result, err := Compute(directory, Options{Start: getWallTime(2 * second), End: getWallTime(12 * second),
		GetGroup: func(name string) string { return name }, Attempts: []Attempt{newAttempt(2, 4*second, 6*second)}})
	require.NoError(t, err)
	require.Equal(t, stats.Distribution{Count: 4, P50: 1, P99: 300, P999: 300, Max: 300}, result.Overall.RequestLatency)
	require.Equal(t, stats.Distribution{Count: 3, P50: 1, P99: 2, P999: 2, Max: 2}, result.Overall.BystanderLatency)
	require.EqualValues(t, 1, result.Overall.SlowRequestCount)
	require.InDelta(t, 0.4, result.Overall.IOPS, 1e-9)
	require.InDelta(t, 0.1, result.Groups["quiet"].IOPS, 1e-9)
	require.EqualValues(t, 1, result.Groups["vm"].Pause.Count)
	require.Zero(t, result.Groups["quiet"].Pause.Count)
	require.InDelta(t, 1, result.GetIOPS(getWallTime(second), getWallTime(3*second)), 1e-9)
	recoveryTime, hasRecovered := result.GetRecoveryTime(10)
	require.True(t, hasRecovered)
	require.Equal(t, 2*second, recoveryTime)
	_, hasRecovered = result.GetRecoveryTime(11)
	require.False(t, hasRecovered)
}

func TestProgressRatio(t *testing.T) {
	g, directory := bootGuest(t)
	runSteps := func(duration time.Duration, stepsPerTick uint64) {
		for range duration / (10 * millisecond) {
			g.Now += 10 * millisecond
			g.TakeSteps(stepsPerTick)
		}
	}
	runSteps(2*second, 500)
	runSteps(3*second, 100)
	runSteps(second, 60)
	g = g.Migrate(2, second)
	runSteps(second, 100)
	require.InDelta(t, 0.3, computeFigures(t, directory, newAttempt(2, 5*second, 7*second)).Overall.ProgressRatio, 0.001)
}

func TestHistogramAgreesWithExactDistribution(t *testing.T) {
	for _, count := range []int{1, 7, 100, 12_345} {
		latencies, values := newHistogram(), []float64{}
		for index := range count {
			latency := time.Duration(index*index+1000) * time.Microsecond
			latencies.addLatency(latency)
			values = append(values, stats.ToMilliseconds(latency))
		}
		expected, actual := stats.NewDistribution(values), latencies.getDistribution()
		require.InEpsilonSlice(t, []float64{expected.P50, expected.P99, expected.P999}, []float64{actual.P50, actual.P99, actual.P999}, 0.001)
		require.Equal(t, expected.Max, actual.Max)
	}
}

func TestComputeRefusesBadInput(t *testing.T) {
	_, directory := bootGuest(t)
	_, err := Compute(directory, Options{})
	require.ErrorContains(t, err, "Start")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "guest-x.history"), []byte("something else"), 0o600))
	_, err = Compute(directory, Options{Start: getWallTime(0), End: getWallTime(second)})
	require.ErrorContains(t, err, "not a history file")
}
