// Command databasebench runs the scenarios of real guests on drainless and on plain QEMU,
// and prints their figures side by side. docs/development/real-guests.md describes it.
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/semaphore"

	"drainless/internal/testing/bench"
	"drainless/internal/testing/bench/machine"
	"drainless/internal/testing/bench/realguest"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/scenario"
)

// The systems on which a scenario can run.
const (
	systemDrainless = "drainless"
	// systemControl is drainless with no migration.
	systemControl = "control"
	systemPlain   = "plain"
	// systemPlainIdle is plain QEMU with no disk load.
	systemPlainIdle = "plain-idle"
)

type options struct {
	scenarioDirectory, binDirectory, outputDirectory, storeDirectory string
	qemuBinary                                                       string
	casePattern                                                      string
	systems                                                          []string
	migrationCount, plainMigrationCount, runCount, cpuCount          int
	// jobIndex is set in the isolated process that runs one job.
	jobIndex int
}

// job is one run of one scenario on one system.
type job struct {
	caseName, system string
	runIndex         int
	scenario         *scenario.Scenario
}

func (j job) getName() string { return fmt.Sprintf("%s.%s.%d", j.caseName, j.system, j.runIndex+1) }

func main() {
	var o options
	pflag.StringVar(&o.casePattern, "cases", "", "regular expression that selects scenarios by name (default: all)")
	pflag.StringSliceVar(&o.systems, "systems", []string{systemDrainless, systemControl, systemPlain, systemPlainIdle}, "systems to run, where they apply")
	pflag.IntVar(&o.migrationCount, "migrations", 0, "migrations of each run (default: the scenario's rounds)")
	pflag.IntVar(&o.plainMigrationCount, "plain-migrations", 0, "upper limit on the migrations of plain QEMU")
	pflag.IntVar(&o.runCount, "runs", 1, "runs of drainless, of which the summary shows the worst figures")
	pflag.IntVar(&o.cpuCount, "cpus", runtime.NumCPU(), "CPUs to fill with concurrent runs; 1 runs them one at a time")
	pflag.StringVar(&o.scenarioDirectory, "scenario-directory", "scenarios/real", "directory of the scenarios")
	pflag.StringVar(&o.binDirectory, "bin-directory", "bin", "output of `make build real-guest`")
	pflag.StringVar(&o.qemuBinary, "qemu-binary", "", "QEMU 9.0 or later (default: 11.1 in --bin-directory)")
	pflag.StringVar(&o.outputDirectory, "output-directory", "bin/bench-database", "receives each run's report and log")
	pflag.StringVar(&o.storeDirectory, "store-directory", "/dev/shm", "directory of the store nodes' data and of plain QEMU's disks")
	pflag.IntVar(&o.jobIndex, "job-index", -1, "")
	_ = pflag.CommandLine.MarkHidden("job-index") // The flag exists.
	pflag.Parse()
	if err := o.runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "databasebench:", err)
		os.Exit(1)
	}
}

func (o *options) runCommand() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	jobs, err := o.listJobs()
	if err != nil {
		return err
	}
	if o.jobIndex >= 0 {
		return o.runJob(ctx, jobs[o.jobIndex])
	}
	if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
		return err
	}
	reports, err := o.runJobs(ctx, jobs)
	if err != nil {
		return err
	}
	fmt.Print(formatSummary(jobs, reports))
	if slices.ContainsFunc(reports, func(report bench.Report) bool { return !report.HasPassed() }) {
		return fmt.Errorf("a run has failed; see %s", o.outputDirectory)
	}
	return nil
}

// listJobs returns the guests with the most memory first, since they take longest.
func (o *options) listJobs() (jobs []job, err error) {
	if min(o.runCount, o.cpuCount) < 1 || min(o.migrationCount, o.plainMigrationCount) < 0 {
		return nil, errors.New("--runs, --cpus, --migrations and --plain-migrations must be positive")
	}
	pattern, err := regexp.Compile(o.casePattern)
	if err != nil {
		return nil, fmt.Errorf("--cases: %w", err)
	}
	entries, err := os.ReadDir(o.scenarioDirectory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name, isScenario := strings.CutSuffix(entry.Name(), ".yaml")
		if !isScenario || !pattern.MatchString(name) {
			continue
		}
		planned, err := scenario.Load(filepath.Join(o.scenarioDirectory, entry.Name()))
		if err != nil {
			return nil, err
		}
		if len(planned.BuildVMs()) != 1 || !planned.HasRealGuests() || len(planned.Faults) > 0 {
			return nil, fmt.Errorf("%s: expected one VM, with `vmm: qemu`, and no fault", entry.Name())
		}
		planned.Wave.RoundCount = cmp.Or(o.migrationCount, planned.Wave.RoundCount)
		jobs = append(jobs, o.listCaseJobs(name, planned)...)
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("--cases %q and --systems %s select nothing in %s", o.casePattern, o.systems, o.scenarioDirectory)
	}
	slices.SortStableFunc(jobs, func(left, right job) int {
		return cmp.Compare(right.scenario.Groups[0].MemoryBytes, left.scenario.Groups[0].MemoryBytes)
	})
	return jobs, nil
}

func (o *options) listCaseJobs(name string, planned *scenario.Scenario) (jobs []job) {
	for runIndex := range o.runCount {
		jobs = append(jobs, job{name, systemDrainless, runIndex, planned})
	}
	script := planned.Groups[0].Client.Script
	if script == scenario.ScriptSelectOne || script == scenario.ScriptSelectOnly {
		jobs = append(jobs, job{name, systemControl, 0, planned})
	}
	jobs = append(jobs, job{name, systemPlain, 0, planned})
	if script == "" && planned.Storage.Latency == 0 {
		jobs = append(jobs, job{name, systemPlainIdle, 0, planned})
	}
	return slices.DeleteFunc(jobs, func(j job) bool { return !slices.Contains(o.systems, j.system) })
}

// estimateCPUCount returns a job's share of the machine, counted in CPUs.
func (j job) estimateCPUCount(memoryBytesPerCPU uint64) int {
	// The guest, the migration and the clients each use up to one CPU.
	group, cpuCount := j.scenario.Groups[0], 3
	if group.Client.Script == "" && group.IOPS == 0 && j.scenario.Storage.Latency < time.Second {
		cpuCount += group.QueueCount / 2
	}
	// Source and destination have the guest's memory each, and a third share is slack.
	return max(cpuCount, int(3*group.MemoryBytes/memoryBytesPerCPU))
}

// runJobs runs each job in a network namespace of its own. One that fails has the zero report, which is invalid.
func (o *options) runJobs(ctx context.Context, jobs []job) ([]bench.Report, error) {
	var system syscall.Sysinfo_t
	if err := syscall.Sysinfo(&system); err != nil {
		return nil, os.NewSyscallError("sysinfo", err)
	}
	reports, cpus := make([]bench.Report, len(jobs)), semaphore.NewWeighted(int64(o.cpuCount))
	var group sync.WaitGroup
	for index, j := range jobs {
		weight := int64(min(o.cpuCount, j.estimateCPUCount(system.Totalram*uint64(system.Unit)/uint64(o.cpuCount))))
		if cpus.Acquire(ctx, weight) != nil {
			break
		}
		group.Go(func() {
			defer cpus.Release(weight)
			start := time.Now()
			err := o.runIsolated(ctx, index, filepath.Join(o.outputDirectory, j.getName()), &reports[index])
			outcome := reports[index].DescribeVerdict()
			if err != nil {
				outcome = err.Error()
			}
			fmt.Fprintf(os.Stderr, "%s: %s, after %s\n", j.getName(), outcome, time.Since(start).Round(time.Second))
		})
	}
	group.Wait()
	return reports, ctx.Err()
}

func (o *options) runIsolated(ctx context.Context, jobIndex int, pathPrefix string, report *bench.Report) error {
	log, err := os.Create(pathPrefix + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	if err := bench.RunIsolated(ctx, append([]string{fmt.Sprint("--job-index=", jobIndex)}, os.Args[1:]...), log, log); err != nil {
		return fmt.Errorf("%w: %s", err, cluster.ReadLogTail(log.Name()))
	}
	data, err := os.ReadFile(pathPrefix + ".json")
	return cmp.Or(err, json.Unmarshal(data, report))
}

func (o *options) runJob(ctx context.Context, j job) error {
	j.scenario.Seed += uint64(j.runIndex)
	runOptions := bench.Options{Name: j.getName(), Progress: os.Stderr, Config: machine.Config{
		Scenario: j.scenario, Binary: filepath.Join(o.binDirectory, "drainless"), StoreDirectory: o.storeDirectory,
		RealGuestConfig: machine.RealGuestConfig{QEMUBinary: o.qemuBinary},
	}}
	if err := runOptions.Validate(); err != nil {
		return err
	}
	runScenario, wave := bench.Run, &j.scenario.Wave
	switch j.system {
	case systemControl:
		runOptions.ControlDuration = time.Duration(wave.RoundCount) * realguest.ControlWindow
	case systemPlain, systemPlainIdle:
		runScenario = runPlainQEMU
		wave.RoundCount = min(wave.RoundCount, cmp.Or(o.plainMigrationCount, wave.RoundCount))
		j.scenario.Groups[0].IsIdle = j.scenario.Groups[0].IsIdle || j.system == systemPlainIdle
	}
	report, err := runScenario(ctx, runOptions)
	if err != nil {
		return err
	}
	var problems bytes.Buffer
	report.WriteProblems(&problems)
	fmt.Fprint(os.Stderr, &problems)
	data, err := json.MarshalIndent(report, "", "  ")
	return cmp.Or(err, os.WriteFile(filepath.Join(o.outputDirectory, j.getName()+".json"), data, 0o644))
}
