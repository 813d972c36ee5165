package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	apiv1 "drainless/api/v1"
	"drainless/internal/cli/htmlreport"
	"drainless/internal/platform/stats"
)

func buildWavePage(wave *apiv1.Wave, hosts []*apiv1.WaveHost, migrations []*apiv1.Migration, report *waveReport) *htmlreport.Page {
	pauses := listWavePauses(wave, migrations)
	measure := func(name string, getNanoseconds func(*apiv1.Migration) int64) htmlreport.NamedDistribution {
		var values []float64
		for _, migration := range migrations {
			if migration.State == apiv1.MigrationState_MIGRATION_STATE_COMPLETED && migration.Result.GetMetrics().GetPauseNs() > 0 {
				values = append(values, stats.ToMilliseconds(time.Duration(getNanoseconds(migration))))
			}
		}
		return htmlreport.NamedDistribution{Name: name, Distribution: stats.NewDistribution(values)}
	}
	phases := []htmlreport.NamedDistribution{
		{Name: "pause", Distribution: report.Pause},
		measure("stop", func(m *apiv1.Migration) int64 { return m.Result.Metrics.StopNs }),
		measure("transfer", func(m *apiv1.Migration) int64 { return m.Result.Metrics.TransferNs }),
		measure("load", func(m *apiv1.Migration) int64 { return m.Result.Metrics.LoadNs }),
		measure("commit", func(m *apiv1.Migration) int64 { return m.Result.Metrics.CommitNs }),
	}
	latencies := []htmlreport.NamedDistribution{
		{Name: "I/O stall", Distribution: report.IOStall},
		measure("time to hold", (*apiv1.Migration).GetHoldNs),
		measure("migration", func(m *apiv1.Migration) int64 { return m.EndUnixNs - m.StartUnixNs }),
		{Name: "cordon to safe", Distribution: report.Drain}, {Name: "safe to done", Distribution: report.Patch},
	}
	totals := htmlreport.Table{Title: "Totals"}
	for _, row := range buildWaveReportFields(wave, report) {
		totals.Rows = append(totals.Rows, []string{strings.TrimSuffix(row[0], ":"), row[1]})
	}
	verdict := describeWaveState(wave)
	if wave.Reason != "" {
		verdict += "; " + wave.Reason
	}
	pauseP99 := "no pause"
	if report.Pause.Count > 0 {
		pauseP99 = htmlreport.FormatMilliseconds(report.Pause.P99)
	}
	return &htmlreport.Page{
		Title: "Wave " + formatID(wave.Id), Subtitle: "started " + formatUnixTime(wave.Drain.StartUnixNs) + "; pauses are as their sources timed them",
		Verdict: verdict, HasFailed: len(wave.ListProblems()) > 0,
		Figures: []htmlreport.Figure{
			{Label: "Hosts done", Value: fmt.Sprintf("%d of %d", wave.DoneCount, wave.Drain.HostCount)},
			{Label: "VMs moved", Value: humanize.Comma(int64(report.MovedVMCount))},
			{Label: "VMs lost", Value: fmt.Sprint(wave.LostVmCount + wave.UntouchedLostVmCount)},
			{Label: "Failed attempts", Value: fmt.Sprint(wave.Drain.FailedCount)},
			{Label: "Pause, p99", Value: pauseP99},
			{Label: "Requests carried", Value: humanize.Comma(int64(report.CarriedRequestCount))},
		},
		Plots: []htmlreport.Plot{
			htmlreport.NewPausePlot(pauses), htmlreport.NewPercentilePlot("Pause by phase", phases...),
			buildHostProgressPlot(wave, hosts), htmlreport.NewPercentilePlot("Latency", latencies...),
		},
		Tables: []htmlreport.Table{
			{Title: "Failed and skipped hosts", Header: []string{"Host", "Phase", "Reason"}, Rows: listUnfinishedHosts(hosts)[1:]},
			htmlreport.NewDistributionTable("Times (ms)", slices.Concat(phases, latencies)...), htmlreport.NewLongestPauseTable(pauses), totals,
		},
	}
}

func listWavePauses(wave *apiv1.Wave, migrations []*apiv1.Migration) (pauses []htmlreport.Pause) {
	for _, migration := range migrations {
		resumeHost, hasResumed := map[apiv1.AttemptOutcome]string{
			apiv1.AttemptOutcome_ATTEMPT_OUTCOME_COMPLETED:   migration.Destination,
			apiv1.AttemptOutcome_ATTEMPT_OUTCOME_ROLLED_BACK: migration.Source,
			apiv1.AttemptOutcome_ATTEMPT_OUTCOME_CANCELLED:   migration.Source,
		}[migration.Result.GetOutcome()]
		if metrics := migration.Result.GetMetrics(); hasResumed && metrics.GetPauseStartUnixNs() != 0 {
			pauses = append(pauses, htmlreport.Pause{
				VMName: migration.VmName, Source: migration.Source, ResumeHost: resumeHost, CarriedCount: metrics.CarriedRequestCount,
				Start: time.Duration(metrics.PauseStartUnixNs - wave.Drain.StartUnixNs), Duration: time.Duration(metrics.PauseNs),
			})
		}
	}
	return pauses
}

func buildHostProgressPlot(wave *apiv1.Wave, hosts []*apiv1.WaveHost) htmlreport.Plot {
	// getTime returns zero for a host that has not reached the stage.
	countHosts := func(name string, getTime func(*apiv1.WaveHost) int64) htmlreport.Series {
		var times []int64
		for _, member := range hosts {
			if unixNanoseconds := getTime(member); unixNanoseconds != 0 {
				times = append(times, unixNanoseconds)
			}
		}
		slices.Sort(times)
		series := htmlreport.Series{Name: name, IsLine: true}
		for index, unixNanoseconds := range times {
			seconds := time.Duration(unixNanoseconds - wave.Drain.StartUnixNs).Seconds()
			series.Points = append(series.Points, htmlreport.Point{X: seconds, Y: float64(index)}, htmlreport.Point{X: seconds, Y: float64(index + 1)})
		}
		return series
	}
	return htmlreport.Plot{Title: "Hosts", HasIntegerY: true, XLabel: "seconds from the start", Series: []htmlreport.Series{
		countHosts("cordoned", (*apiv1.WaveHost).GetDrainUnixNs), countHosts("safe", (*apiv1.WaveHost).GetSafeUnixNs),
		countHosts("ended", (*apiv1.WaveHost).GetEndUnixNs),
	}}
}
