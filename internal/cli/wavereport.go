package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/stats"
	"drainless/internal/rpc/apiclient"
)

// waveReport summarizes the attempts of a wave that the controller still has.
type waveReport struct {
	impactReport
	Wave  map[string]any   `json:"wave"`
	Hosts []map[string]any `json:"hosts"`
	// AttemptCounts is keyed by migration state.
	AttemptCounts map[string]int `json:"attempt_counts"`
	// ProofCounts has the hosts that are done, by their proof.
	ProofCounts         map[string]int     `json:"proof_counts"`
	MovedVMCount        int                `json:"moved_vm_count"`
	MovedAgainVMCount   int                `json:"moved_again_vm_count"`
	CarriedRequestCount uint64             `json:"carried_request_count"`
	SentBytes           uint64             `json:"sent_bytes"`
	Pause               stats.Distribution `json:"pause_ms"`
	Drain               stats.Distribution `json:"host_drain_ms"`
	Patch               stats.Distribution `json:"host_patch_ms"`
	WorstVMs            []*vmImpact        `json:"worst_vms"`
}

func buildWaveReport(wave *apiv1.Wave, hosts []*apiv1.WaveHost, migrations []*apiv1.Migration) *waveReport {
	report := &waveReport{Wave: convertMessage(wave), AttemptCounts: map[string]int{}, ProofCounts: map[string]int{}}
	var pauses, drains, patches []float64
	moveCounts := map[uint64]int{}
	for _, migration := range migrations {
		report.AttemptCounts[formatEnum(migration.State)]++
		report.SentBytes += migration.SentBytes
		measured := migration.Result.GetMetrics()
		if measured.GetPauseStartUnixNs() != 0 {
			pauses = append(pauses, stats.ToMilliseconds(time.Duration(measured.PauseNs)))
		}
		if migration.State == apiv1.MigrationState_MIGRATION_STATE_COMPLETED {
			report.CarriedRequestCount += uint64(measured.GetCarriedRequestCount())
			if moveCounts[migration.VmId]++; moveCounts[migration.VmId] == 2 {
				report.MovedAgainVMCount++
			}
		}
	}
	for _, member := range hosts {
		report.Hosts = append(report.Hosts, convertMessage(member))
		if member.SafeUnixNs != 0 {
			drains = append(drains, stats.ToMilliseconds(time.Duration(member.SafeUnixNs-member.DrainUnixNs)))
		}
		if member.Phase == apiv1.WaveHostPhase_WAVE_HOST_PHASE_DONE {
			report.ProofCounts[formatEnum(member.Proof)]++
			patches = append(patches, stats.ToMilliseconds(time.Duration(member.EndUnixNs-member.SafeUnixNs)))
		}
	}
	report.MovedVMCount, report.impactReport = len(moveCounts), buildImpactReport(migrations...)
	report.Pause, report.Drain, report.Patch = stats.NewDistribution(pauses), stats.NewDistribution(drains), stats.NewDistribution(patches)
	return report
}

func newWaveReportCommand() *cobra.Command {
	request := &apiv1.GetWaveRequest{}
	command, setRun := newWaveIDCommand("report", "Summarize a wave's pauses, retries and failed hosts", &request.Id)
	htmlPath := command.Flags().String("html", "", "also write the report with plots to this HTML file")
	worstCount := command.Flags().Uint16("worst", 5, "VMs to list for each of pause, slow requests, throttling and dropped frames")
	var labels labelsValue
	command.Flags().Var(&labels, "label", "count only the attempts of the VMs with this label; repeatable")
	return setRun(func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		ctx, page := command.Context(), &apiv1.Page{Size: apiv1.MaxPageSize}
		wave, err := client.GetWave(ctx, request)
		if err != nil {
			return err
		}
		hosts, err := client.ListAllWaveHosts(ctx, &apiv1.ListWaveHostsRequest{Page: page, Id: wave.Id})
		if err != nil {
			return err
		}
		migrations, err := client.ListAllMigrations(ctx, &apiv1.ListMigrationsRequest{Page: page, DrainId: wave.Id})
		if err != nil {
			return err
		}
		if missingCount := int(wave.Drain.CompletedCount+wave.Drain.FailedCount) - len(migrations); missingCount > 0 {
			PrintProgress(command, "The figures omit %d attempts that are beyond the controller's --migration-history.", missingCount)
		}
		filterByLabels, err := newLabelFilter(ctx, client, labels)
		if err != nil {
			return err
		}
		if migrations = filterByLabels(migrations); len(labels) > 0 {
			PrintProgress(command, "--label selects %d attempts. The counts of hosts, migrations, long pauses and long I/O stalls are of the whole wave.", len(migrations))
		}
		report := buildWaveReport(wave, hosts, migrations)
		report.WorstVMs = append([]*vmImpact{}, selectWorstVMs(migrations, int(*worstCount))...)
		if err := addCurrentLabels(ctx, client, report.WorstVMs); err != nil {
			return err
		}
		if *htmlPath != "" {
			if err := buildWavePage(wave, hosts, migrations, report).WriteFile(*htmlPath); err != nil {
				return fmt.Errorf("--html: %w", err)
			}
		}
		if IsJSONOutput(command) {
			return PrintJSON(command, report)
		}
		return printWaveReport(command, wave, hosts, report)
	})
}

func listUnfinishedHosts(hosts []*apiv1.WaveHost) table {
	unfinished := newTable("HOST", "PHASE", "REASON", "LOST VMS")
	for _, member := range hosts {
		if member.Phase > apiv1.WaveHostPhase_WAVE_HOST_PHASE_DONE || len(member.LostVmNames) > 0 {
			unfinished.addRow(member.Name, formatEnum(member.Phase), member.Reason, strings.Join(member.LostVmNames, ", "))
		}
	}
	return unfinished
}

func buildWaveReportFields(wave *apiv1.Wave, report *waveReport) table {
	fields := buildWaveFields(wave)
	for _, state := range slices.Sorted(maps.Keys(report.AttemptCounts)) {
		fields.addField("Attempts "+state, report.AttemptCounts[state])
	}
	fields.addField("VMs moved", fmt.Sprintf("%d, of which %d more than once", report.MovedVMCount, report.MovedAgainVMCount))
	proofs := report.ProofCounts
	fields.addField("Hosts proven by a VM", fmt.Sprintf("%d, and %d pending", proofs["proven"], proofs["pending"]))
	fields.addField("Health check only", fmt.Sprintf("%d in the final stage, %d that no VM could reach", proofs["final_stage"], proofs["no_vm"]))
	fields.addField("Requests carried", report.CarriedRequestCount)
	report.addWaveFields(&fields)
	fields.addField("Memory sent", formatBytes(report.SentBytes))
	return fields
}

func printWaveReport(command *cobra.Command, wave *apiv1.Wave, hosts []*apiv1.WaveHost, report *waveReport) error {
	fields := buildWaveReportFields(wave, report)
	times := newTable("TIME", "COUNT", "P50", "P99", "MAX")
	addTimes := func(label string, distribution stats.Distribution, unit time.Duration) {
		round := func(milliseconds float64) time.Duration {
			return time.Duration(milliseconds * float64(time.Millisecond)).Round(unit)
		}
		times.addRow(label, distribution.Count, round(distribution.P50), round(distribution.P99), round(distribution.Max))
	}
	addTimes("pause", report.Pause, 10*time.Microsecond)
	addTimes("I/O stall", report.IOStall, 10*time.Microsecond)
	addTimes("cordon to safe", report.Drain, time.Millisecond)
	addTimes("safe to done", report.Patch, time.Millisecond)
	tables := []table{fields, times}
	for _, optional := range []table{buildWorstVMTable(report.WorstVMs), listUnfinishedHosts(hosts)} {
		if len(optional) > 1 {
			tables = append(tables, optional)
		}
	}
	return PrintTables(command, tables...)
}
