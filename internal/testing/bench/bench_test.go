package bench_test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/testhook"
	"drainless/internal/testing/bench"
	"drainless/internal/testing/bench/benchtest"
	"drainless/internal/testing/bench/machine"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/scenario"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// lightLoad has requests pending at every pause, at a rate that two cores can serve.
const lightLoad = `
vms:
  - {name: closed, count: 2, hosts: [0], memory: 8MiB, dirty_rate: 256KiB, disk_size: 4MiB, queues: 2, queue_depth: 8}
  - {name: open, hosts: [0], memory: 8MiB, disks: 2, disk_size: 1MiB, prefill: true, queues: 1, queue_depth: 32, iops: 100,
     burst: {every: 1s, length: 100ms, factor: 3}, flush_ratio: 0.05, block_sizes: {4KiB: 3, 24KiB: 1}, access: {pattern: zipf, skew: 1.1}}
storage: {latency: 40ms, tail: {probability: 0.02, min: 50ms, max: 300ms}}
`

func writeScenario(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// waitForReport also checks the exit code of a command that has `--output json`.
func waitForReport(t *testing.T, process *benchtest.Process) *bench.Report {
	t.Helper()
	exitCode := process.Wait()
	var report bench.Report
	require.NoError(t, json.Unmarshal([]byte(process.Stdout.String()), &report))
	require.Equal(t, map[bool]int{true: 0, false: 1}[report.HasPassed()], exitCode)
	return &report
}

func runScenario(t *testing.T, text string, flags ...string) *bench.Report {
	t.Helper()
	arguments := append([]string{"bench", writeScenario(t, text), "--output", "json"}, flags...)
	return waitForReport(t, benchtest.Start(t, clustertest.Build(t), nil, arguments...))
}

func requireKeys(t *testing.T, object any, keys string) {
	t.Helper()
	for key := range strings.FieldsSeq(keys) {
		require.Contains(t, object, key)
	}
}

func TestWaveReportsEveryKey(t *testing.T) {
	t.Parallel()
	binary, directory := clustertest.Build(t), t.TempDir()
	reportPath, storeDirectory, historyDirectory := filepath.Join(directory, "report.json"), filepath.Join(directory, "store"), filepath.Join(directory, "history")
	path := writeScenario(t, "cluster: {hosts: 3}\nwave: {max_pause: 1m, warmup: 1s, rounds: 4, concurrency: 2, reboot: 100ms}"+lightLoad)
	process := benchtest.Start(t, binary, nil,
		"bench", path, "--report", reportPath, "--seed", "42", "--store-directory", storeDirectory, "--history", historyDirectory)
	exitCode := process.Wait()
	data, err := os.ReadFile(reportPath)
	require.NoError(t, err)

	var object map[string]any
	require.NoError(t, json.Unmarshal(data, &object))
	requireKeys(t, object, "valid invalid_reasons guest_io_errors stale_writes_rejected guests_lost requests_lost_with_guest requests_over_200ms iops guest_progress_ratio")
	requireKeys(t, object["violations"], "lost_write stale_read duplicate_completion missing_completion stale_write_accepted dual_run memory_mismatch")
	requireKeys(t, object["hosts"], "requested emptied")
	requireKeys(t, object["handoffs"], "attempted completed rolled_back refused in_doubt exempt peak_open peak_paused per_minute bytes_sent")
	requireKeys(t, object["groups"].(map[string]any)["open"], "pause_ms io_stall_ms carried_requests request_latency_ms iops")
	for key := range strings.FieldsSeq("pause_ms pause_all_ms io_stall_ms io_stall_brownout_ms carried_requests carried_latency_ms request_latency_ms bystander_latency_ms") {
		requireKeys(t, object[key], "count p50 p99 p999 max")
	}

	var report bench.Report
	require.NoError(t, json.Unmarshal(data, &report))
	benchtest.RequireCorrect(t, &report)
	require.Equal(t, report.IsValid, exitCode == 0)
	require.Contains(t, process.Stdout.String(), "4 of 4 emptied")
	require.EqualValues(t, 42, report.Seed)
	require.GreaterOrEqual(t, report.Handoffs.Completed, 3)
	require.EqualValues(t, report.Handoffs.Completed+report.Handoffs.RolledBack, report.Pause.Count)
	require.EqualValues(t, report.Handoffs.Completed, report.PausePhases.Total.Count)
	require.Equal(t, 2, report.Handoffs.PeakOpen)
	require.GreaterOrEqual(t, report.Handoffs.BytesSent, uint64(report.Handoffs.Completed)*4<<20)
	require.GreaterOrEqual(t, report.Handoffs.MaxSentRatio, 1.0)
	require.Less(t, report.Handoffs.MaxSentRatio, float64(report.Handoffs.BytesSent)/(4<<20))
	require.Positive(t, report.Groups["closed"].CarriedRequests.Max)
	require.GreaterOrEqual(t, report.Groups["closed"].RequestLatency.P50, 39.0)
	require.Positive(t, report.TimeToHold.Max)
	require.Positive(t, report.CPUSeconds["host"])
	for _, role := range []string{"host", "store", "controller"} {
		require.Positive(t, report.Resources[0].Roles[role].MemoryBytes, role)
		require.Positive(t, report.Resources[0].Roles[role].DescriptorCount, role)
		require.Positive(t, report.Resources[0].Roles[role].FileBytes, role)
	}
	require.NotEmpty(t, report.StoreFileSystem)
	require.True(t, report.Hardware[0].Settings["store"].IsTestBuild)
	require.Positive(t, report.CheckedReplicaWriteCount)

	entries, err := os.ReadDir(storeDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.Zero(t, benchtest.Start(t, binary, nil, "check", historyDirectory).Wait())
	rerun := benchtest.Start(t, binary, nil, "bench", path, "--history", historyDirectory)
	require.Equal(t, 2, rerun.Wait())
	require.Contains(t, rerun.Stderr.String(), "records of another run")
}

func TestDrainBaselineCarriesNothing(t *testing.T) {
	t.Parallel()
	report := runScenario(t, "cluster: {hosts: 2}\nwave: {max_pause: 1m, warmup: 1s, synchronized: true}"+lightLoad, "--handoff", "drain")
	benchtest.RequirePromisesKept(t, report)
	// The spread depends on the machine. It must invalidate the run exactly if it is too large, and nothing else may.
	require.Len(t, report.InvalidReasons, map[bool]int{false: 0, true: 1}[report.PauseStartSpread > 100])
	require.Equal(t, "drain", report.Handoff)
	require.Zero(t, report.CarriedRequests.Max)
	require.Equal(t, 3, report.Handoffs.PeakOpen)
	require.Positive(t, report.PauseStartSpread)
}

func TestScenarioWithoutFaultsRunsProductionPrograms(t *testing.T) {
	t.Parallel()
	process := benchtest.Start(t, clustertest.Build(t), nil, "bench", "--output=json",
		writeScenario(t, "cluster: {hosts: 2}\nvms: [{memory: 8MiB, disk_size: 1MiB, queues: 1, iops: 100}]\nwave: {max_pause: 1m, warmup: 1s, reboot: 100ms}"))
	process.WaitForProgress("warming up")
	require.Subset(t, process.ListPrograms(), []string{"drainless-controller", "drainless-host", "drainless-store"})
	report := waitForReport(t, process)
	benchtest.RequireCorrect(t, report)
	require.Len(t, report.Hardware[0].Settings, 3)
	for role, settings := range report.Hardware[0].Settings {
		require.False(t, settings.IsTestBuild, role)
		require.Positive(t, settings.GoProcessorCount, role)
	}
}

func TestOnlyAQuorumOfItsOwnSegmentExemptsAnAttempt(t *testing.T) {
	t.Parallel()
	// The disk has one segment, whose three nodes include exactly one of the two pairs.
	report := runScenario(t, `cluster: {hosts: 2, store_nodes: 4}
vms: [{memory: 8MiB, disk_size: 64KiB, queues: 1, iops: 100}]
wave: {max_pause: 1m, warmup: 1s, rounds: 3, interval: 2s}
faults:
  - {phase: paused, every: 2, action: pause, target: store/0, duration: 500ms}
  - {phase: paused, every: 2, action: pause, target: store/1, duration: 500ms}
  - {phase: paused, every: 3, action: pause, target: store/2, duration: 500ms}
  - {phase: paused, every: 3, action: pause, target: store/3, duration: 500ms}`)
	benchtest.RequireCorrect(t, report)
	require.Equal(t, 3, report.Handoffs.Attempted)
	require.Equal(t, 1, report.Handoffs.Exempt)
}

func TestControlRunHasStoreFaultsAndNoWave(t *testing.T) {
	t.Parallel()
	planned, err := scenario.Parse([]byte(lightLoad + `cluster: {hosts: 2}
wave: {warmup: 500ms}
faults: [{at: 0s, action: kill, target: store/1, duration: 1s}, {phase: paused, action: kill, target: source, duration: 1s}]`))
	require.NoError(t, err)
	report, err := bench.Run(t.Context(), bench.Options{
		Config: machine.Config{Scenario: planned, Binary: clustertest.Build(t)}, ControlDuration: 3100 * time.Millisecond, Progress: t.Output(),
	})
	require.NoError(t, err)
	benchtest.RequireCorrect(t, report)
	require.True(t, report.IsValid)
	require.Zero(t, report.Handoffs.Attempted)
	require.GreaterOrEqual(t, report.IOStall.Count, uint64(3))
	require.Len(t, report.FaultLog, 1)
	require.NoError(t, report.WriteSummary(io.Discard))
}

func TestInvalidRunKeepsItsLogs(t *testing.T) {
	t.Parallel()
	report := runScenario(t, lightLoad+`cluster: {hosts: 2}
wave: {warmup: 0s, deadline: 2s}
faults:
  - {phase: prepare, action: pause, target: destination, duration: 1h}
  - {at: 1h, action: kill, target: store/0, duration: 1s}`)
	require.False(t, report.IsValid)
	reasons := strings.Join(report.InvalidReasons, "\n")
	require.Contains(t, reasons, "the wave's deadline of 2s has passed; not emptied: host-0")
	require.Contains(t, reasons, "the fault on line 11 (kill store/0 at 1h0m0s) never fired")
	require.Equal(t, bench.HostCounts{Requested: 1}, report.Hosts)
	require.Zero(t, report.Violations.GetTotal(), "%v", report.ViolationExamples)
	require.FileExists(t, filepath.Join(report.LogDirectory, "host-0.log"))
}

func TestInterruptLeavesNothing(t *testing.T) {
	t.Parallel()
	process := benchtest.Start(t, clustertest.Build(t), nil, "bench", writeScenario(t, lightLoad+`cluster: {hosts: 3}
wave: {warmup: 0s, rounds: 100000}
faults: [{at: 100ms, action: pause, target: store/0, duration: 1h}]`))
	process.WaitForProgress("fault: pause")
	process.Signal(syscall.SIGINT)
	require.NotZero(t, process.Wait())
	entries, err := os.ReadDir(process.TemporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestBadInputExitsWithCode2(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, "cluster: {hosts: 2}"+lightLoad)
	missingPath := filepath.Join(t.TempDir(), "missing", "file")
	for expected, arguments := range map[string][]string{
		"line 2: cluster.nodes: unknown key":  {writeScenario(t, "seed: 1\ncluster: {hosts: 2, nodes: 3}")},
		"lower count or memory":               {writeScenario(t, "cluster: {hosts: 2}\nvms: [{count: 100000, memory: 16GiB}]")},
		"--duration needs --control":          {path, "--duration", "1s"},
		"no such file":                        {missingPath},
		`--handoff is "fast"`:                 {path, "--handoff", "fast"},
		"--report " + missingPath:             {path, "--report", missingPath},
		"--store-directory " + path:           {path, "--store-directory", path},
		"--store-cpus is 100000":              {path, "--store-cpus", "100000"},
		"--machine-index needs --machines":    {path, "--machine-index", "1"},
		"--machine-index is 1, expected 0 to": {path, "--machines", "127.0.0.1", "--machine-index", "1", "--authority-directory", missingPath},
		"has no usable CA":                    {path, "--machines", "127.0.0.1", "--machine-index", "0", "--authority-directory", missingPath},
	} {
		process := benchtest.Start(t, clustertest.Build(t), nil, append([]string{"bench"}, arguments...)...)
		require.Equal(t, 2, process.Wait())
		require.Contains(t, process.Stderr.String(), expected)
	}
}

func TestEveryFaultActionKeepsThePromises(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		faults            []string
		isExempting       bool
		isLosingGuests    bool
		hasStaleWrites    bool
		hasControllerTrio bool
		exceedsMaxPause   bool
	}{
		"kill agents": {isExempting: true, faults: []string{
			"phase: paused, every: 5, action: kill, target: source", "phase: commit, every: 4, action: kill, target: destination",
		}},
		"kill controllers": {hasControllerTrio: true, faults: []string{
			"phase: prepare, every: 4, action: kill, target: controller/leader", "at: 0s, action: kill, target: controller/all",
		}},
		"power off a destination": {isExempting: true, isLosingGuests: true, faults: []string{
			"phase: commit, every: 4, action: power_off, target: destination", "phase: paused, every: 5, action: power_off, target: destination",
		}},
		"power off a source":  {isExempting: true, isLosingGuests: true, faults: []string{"phase: precopy, every: 4, action: power_off, target: source"}},
		"power off the store": {faults: []string{"phase: replay, every: 4, action: power_off, target: store/all"}},
		"pause": {isExempting: true, exceedsMaxPause: true, faults: []string{
			"at: 0s, action: pause, target: store/0", "at: 100ms, action: kill, target: store/0", "phase: paused, every: 4, action: pause, target: destination",
		}},
		"wipe":     {faults: []string{"at: 0s, action: wipe, target: store/1"}},
		"rollback": {faults: []string{"at: 100ms, action: rollback, target: store/2"}},
		"partition": {isExempting: true, faults: []string{
			"phase: commit, every: 4, action: partition, target: source, peer: destination",
			"phase: paused, every: 5, action: partition, target: source, peer: destination",
		}},
		"delay": {hasStaleWrites: true, faults: []string{"phase: precopy, every: 2, action: delay, target: source, peer: store/all, latency: 1s"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			maxPause, duration := time.Minute, 500*time.Millisecond
			if test.exceedsMaxPause {
				maxPause, duration = 2*time.Second, 3*time.Second
			}
			text := fmt.Sprintf("cluster: {hosts: 2, controllers: %d}\nwave: {max_pause: %s, warmup: 1s, rounds: 2, concurrency: 1, reboot: 300ms}%sfaults:\n",
				map[bool]int{false: 1, true: 3}[test.hasControllerTrio], maxPause, lightLoad)
			for _, planned := range test.faults {
				text += fmt.Sprintf("  - {%s, duration: %s}\n", planned, duration)
			}
			report := runScenario(t, text)
			benchtest.RequireCorrect(t, report)
			require.Equal(t, test.isLosingGuests, report.LostGuestCount > 0)
			if test.isExempting {
				require.Positive(t, report.Handoffs.Exempt)
			}
			if test.exceedsMaxPause {
				require.Positive(t, report.Handoffs.RolledBack)
			}
			if test.hasStaleWrites {
				require.Positive(t, report.RejectedWriteCount)
				require.Zero(t, report.Handoffs.Exempt)
			}
		})
	}
}

func TestLongPowerOffIsConfirmedAndDoesNotHoldTheWave(t *testing.T) {
	t.Parallel()
	report := runScenario(t, lightLoad+`cluster: {hosts: 3}
wave: {max_pause: 1m, warmup: 1s, rounds: 2, concurrency: 1, reboot: 100ms}
faults: [{at: 0s, action: power_off, target: host/0, duration: 1h}]`)
	benchtest.RequireCorrect(t, report)
	require.Positive(t, report.LostGuestCount)
}

// overwritingLoad rewrites a few blocks while earlier writes to them are still on their way.
const overwritingLoad = `cluster: {hosts: 2}
vms: [{count: 2, hosts: [0], memory: 8MiB, disk_size: 256KiB, queues: 2, queue_depth: 16}]
storage: {latency: 20ms, tail: {probability: 0.2, min: 100ms, max: 600ms}}
wave: {max_pause: 1m, warmup: 1s, rounds: 2, concurrency: 2}
faults: [{phase: precopy, action: delay, target: source, peer: store/all, latency: 1s, duration: 500ms}]
`

func runMutation(t *testing.T, binary string, mutation testhook.Mutation) *bench.Report {
	t.Helper()
	environment := []string{testhook.MutationVariable + "=" + string(mutation)}
	return waitForReport(t, benchtest.Start(t, binary, environment, "bench", writeScenario(t, overwritingLoad), "--output", "json", "--stall-timeout", "15s"))
}

func TestEachMutationProducesItsViolation(t *testing.T) {
	t.Parallel()
	for mutation, kinds := range map[testhook.Mutation][]check.Kind{
		testhook.DropFence:     {check.StaleWriteAccepted},
		testhook.DropVersions:  {check.StaleRead, check.LostWrite},
		testhook.SkipReplay:    {check.MissingCompletion},
		testhook.CompleteTwice: {check.DuplicateCompletion},
		testhook.ResumeBoth:    {check.DualRun},
	} {
		t.Run(string(mutation), func(t *testing.T) {
			t.Parallel()
			report := runMutation(t, clustertest.Build(t, "testhooks"), mutation)
			var count uint64
			for _, kind := range kinds {
				count += report.Violations[kind]
			}
			require.Positive(t, count)
		})
	}
}

func TestReleaseBinaryIgnoresMutations(t *testing.T) {
	t.Parallel()
	binary := clustertest.Build(t)
	for _, path := range []string{binary, binary + "-guest"} {
		executable, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, strings.Contains(string(executable), testhook.MutationVariable), "%s reads the variable", path)
	}
	report := runMutation(t, binary, testhook.DropFence)
	benchtest.RequireCorrect(t, report)
	require.Positive(t, report.RejectedWriteCount)
}
