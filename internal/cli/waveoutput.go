package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
)

var waveHostHeader = []string{"HOST", "PHASE", "REASON", "STAGE", "PROOF"}

func formatWaveHostRow(member *apiv1.WaveHost) []any {
	var stage, proof string
	if member.Stage != 0 {
		stage = fmt.Sprint(member.Stage)
	}
	if member.Proof != apiv1.WaveHostProof_WAVE_HOST_PROOF_UNSPECIFIED {
		proof = formatEnum(member.Proof)
	}
	return []any{member.Name, formatEnum(member.Phase), member.Reason, stage, proof}
}

func describeWave(wave *apiv1.Wave) string {
	return fmt.Sprintf("%s; stage %s; hosts: %s; migrations: %s", describeWaveState(wave), describeStage(wave.Stage), describeWaveHosts(wave), describeWaveMigrations(wave))
}

// describeWaveState adds the failure, without which "finished" would read as a success.
func describeWaveState(wave *apiv1.Wave) string {
	switch state := formatEnum(wave.State); {
	case wave.State != apiv1.WaveState_WAVE_STATE_FINISHED || len(wave.ListProblems()) == 0:
		return state
	case wave.FailedCount > 0:
		return fmt.Sprintf("%s; %d of %d hosts failed", state, wave.FailedCount, wave.Drain.HostCount)
	default:
		return state + "; failed"
	}
}

func describeStage(stage *apiv1.WaveStage) string {
	description := fmt.Sprintf("%d, with %s", stage.GetNumber(), english.Plural(int(stage.GetHostCount()), "host", ""))
	if stage.GetIsFinal() {
		description += ", final"
	}
	if stage.GetReason() != "" {
		description += ", " + stage.Reason
	}
	return description
}

func describeWaveHosts(wave *apiv1.Wave) string {
	return fmt.Sprintf("%d of %d done, %d queued, %d draining, %d safe, %d patching, %d checking, %d failed, %d skipped", wave.DoneCount, wave.Drain.HostCount,
		wave.QueuedCount, wave.DrainingCount, wave.SafeCount, wave.PatchingCount, wave.CheckingCount, wave.FailedCount, wave.SkippedCount)
}

func describeWaveMigrations(wave *apiv1.Wave) string {
	drain := wave.Drain
	description := fmt.Sprintf("%d completed, %d open, %d failed attempts", drain.CompletedCount, drain.OpenCount, drain.FailedCount)
	// RemainingVmCount omits the VMs that stay on failed and skipped hosts.
	if drain.RemainingVmCount > 0 {
		description += fmt.Sprintf(", %d VMs remaining", drain.RemainingVmCount)
	}
	return description
}

func buildWaveFields(wave *apiv1.Wave) table {
	var fields table
	fields.addField("Wave", formatID(wave.Id))
	fields.addField("State", describeWaveState(wave))
	fields.addField("Reason", wave.Reason)
	if wave.Drain.EndUnixNs != 0 {
		fields.addField("Problems", strings.Join(wave.ListProblems(), "; "))
	}
	fields.addField("Started", formatUnixTime(wave.Drain.StartUnixNs))
	if wave.Drain.EndUnixNs != 0 {
		fields.addField("Duration", time.Duration(wave.Drain.EndUnixNs-wave.Drain.StartUnixNs).Round(time.Millisecond))
	}
	fields.addField("Stage", describeStage(wave.Stage))
	fields.addField("Hosts", describeWaveHosts(wave))
	if wave.IsUnproven && wave.DoneCount > 0 {
		fields.addField("Proof", "none; no VM has run on a patched host for the health period")
	}
	fields.addField("Suspect hosts", strings.Join(wave.SuspectHosts, ", "))
	fields.addField("VMs lost", cmp.Or(wave.DescribeLostVMs(false), "0"))
	fields.addField("Lost on untouched hosts", wave.DescribeLostVMs(true))
	fields.addField("Migrations", describeWaveMigrations(wave))
	fields.addField("Guest networks", describeNetworkChecks(wave.Drain))
	fields.addField("Long pauses", fmt.Sprintf("%d in doubt or above %s, or with dropped frames or throttling above %s",
		wave.LongPauseCount, time.Duration(wave.Policy.PauseLimitNs), formatPercent(wave.Policy.GetThrottleLimitOrDefault())))
	if limit := time.Duration(wave.Policy.IoStallLimitNs); limit != 0 {
		fields.addField("Long I/O stalls", fmt.Sprintf("%d above %s, as a stall or a delayed request", wave.LongIoStallCount, limit))
	}
	return fields
}

// printWithBlockers prints fields, and a table of blockers if there are any.
func printWithBlockers(command *cobra.Command, fields table, blockers []*apiv1.DrainBlocker) error {
	if len(blockers) == 0 {
		return PrintTables(command, fields)
	}
	rows := newTable("HOST", "VM", "BLOCKED BY")
	for _, blocker := range blockers {
		rows.addRow(blocker.Host, blocker.VmName, blocker.Reason)
	}
	return PrintTables(command, fields, rows)
}

func printWave(command *cobra.Command, wave *apiv1.Wave) error {
	if IsJSONOutput(command) {
		return PrintJSON(command, wave)
	}
	return printWithBlockers(command, buildWaveFields(wave), wave.Drain.Blockers)
}

func printPlan(command *cobra.Command, plan *apiv1.WavePlan, patchTime time.Duration) error {
	if IsJSONOutput(command) {
		return PrintJSON(command, plan)
	}
	basis := "assumed"
	if plan.SampleCount > 0 {
		basis = fmt.Sprintf("from the last %d migrations", plan.SampleCount)
	}
	var fields table
	fields.addField("Hosts", fmt.Sprintf("%d, at most %d at once", plan.HostCount, plan.Policy.MaxHosts))
	fields.addField("Hosts per stage", strings.Trim(fmt.Sprint(plan.StageHostCounts), "[]"))
	fields.addField("VMs", fmt.Sprintf("%d (migrations: %d, at most %d at once)", plan.VmCount, plan.MigrationCount, plan.Policy.Concurrency))
	fields.addField("Capacity needed", fmt.Sprintf("%s of memory and %d vCPUs", formatBytes(plan.RequiredMemoryBytes), plan.RequiredVcpuCount))
	fields.addField("Free memory", formatBytes(plan.FreeMemoryBytes))
	fields.addField("Estimated duration", fmt.Sprintf("%s, at %s per patch and %s/s per migration (%s)",
		time.Duration(plan.EstimatedDurationNs).Round(time.Second), patchTime, formatBytes(plan.TransferBytesPerSecond), basis))
	if plan.HostBytesPerSecond > 0 {
		fields.addField("Rate per host", formatBytes(plan.HostBytesPerSecond)+"/s")
	}
	fields.addField("Will need throttling", describeThrottledVMs(plan))
	fields.addField("Blockers", plan.BlockerCount)
	return printWithBlockers(command, fields, plan.Blockers)
}
