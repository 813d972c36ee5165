//go:build testhooks

// Command simulate runs the deterministic simulation over a range of seeds, or
// traces one seed. It needs the build tag "testhooks".
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"drainless/internal/platform/testhook"
	"drainless/internal/testing/simulation"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "first seed")
	handoffCount  = flag.Uint64("handoffs", 1_000_000, "minimum number of handoffs, each with a fault")
	workerCount   = flag.Int("workers", runtime.NumCPU(), "number of worker processes")
	maxViolations = flag.Int("max-violations", 1, "number of violations after which a worker stops")
	tracedSeed    = flag.Uint64("trace", 0, "replay only this seed and print its events")
	workerIndex   = flag.Int("worker-index", -1, "internal: run this worker's share and print it as JSON")
)

// summary is the result of a set of seeds.
type summary struct {
	Counts     map[string]uint64
	Violations []*simulation.Violation
	// TraceHash is the sum over the seeds, so it does not depend on -workers.
	TraceHash uint64
}

func (s *summary) add(other summary) {
	for name, count := range other.Counts {
		s.Counts[name] += count
	}
	s.Violations = append(s.Violations, other.Violations...)
	s.TraceHash += other.TraceHash
}

func main() {
	flag.Parse()
	var err error
	switch {
	case flag.NArg() > 0 || *workerCount < 1 || *handoffCount < 1 || *maxViolations < 1:
		err = errors.New("expected no arguments, and -workers, -handoffs and -max-violations of at least 1")
	case *tracedSeed != 0:
		err = traceSeed()
	case *workerIndex >= 0:
		err = json.NewEncoder(os.Stdout).Encode(runShare())
	default:
		err = runWorkers()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(1)
	}
}

func traceSeed() error {
	output := bufio.NewWriter(os.Stdout)
	result := simulation.Run(*tracedSeed, output)
	fmt.Fprintf(output, "trace hash %016x\n", result.TraceHash)
	if err := output.Flush(); err != nil || result.Violation == nil {
		return err
	}
	return result.Violation
}

func getSeedCount() uint64 {
	return (*handoffCount + simulation.HandoffsPerSeed - 1) / simulation.HandoffsPerSeed
}

func runShare() summary {
	debug.SetGCPercent(simulation.GCPercent)
	total := summary{Counts: map[string]uint64{}}
	for offset := uint64(*workerIndex); offset < getSeedCount() && len(total.Violations) < *maxViolations; offset += uint64(*workerCount) {
		result := simulation.Run(*firstSeed+offset, nil)
		total.add(summary{Counts: result.Counts, TraceHash: result.TraceHash})
		total.Counts["seed"]++
		if result.Violation != nil {
			total.Violations = append(total.Violations, result.Violation)
		}
	}
	for name, count := range testhook.GetBranchCounts() {
		total.Counts["branch."+name] = count
	}
	return total
}

// runWorkers uses processes, because the crash handler and the branch counts are global.
func runWorkers() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	fmt.Printf("seeds %d to %d on %d workers\n", *firstSeed, *firstSeed+getSeedCount()-1, *workerCount)
	startTime := time.Now()
	shares, cpuTimes := make([]summary, *workerCount), make([]time.Duration, *workerCount)
	var group errgroup.Group
	for index := range shares {
		group.Go(func() error {
			worker := exec.Command(executable, append(slices.Clone(os.Args[1:]), "-worker-index", strconv.Itoa(index))...)
			worker.Env, worker.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
			output, err := worker.Output()
			if err != nil {
				return fmt.Errorf("worker %d: %w", index, err)
			}
			cpuTimes[index] = worker.ProcessState.UserTime() + worker.ProcessState.SystemTime()
			return json.Unmarshal(output, &shares[index])
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	total, cpuTime := summary{Counts: map[string]uint64{}}, time.Duration(0)
	for index, share := range shares {
		total.add(share)
		cpuTime += cpuTimes[index]
	}
	for _, name := range slices.Sorted(maps.Keys(total.Counts)) {
		fmt.Printf("%-48s %12d\n", name, total.Counts[name])
	}
	fmt.Printf("%d handoffs in %s (%s of CPU time), trace hash %016x\n",
		total.Counts["handoff"], time.Since(startTime).Round(time.Second), cpuTime.Round(time.Second), total.TraceHash)
	for _, violation := range total.Violations {
		fmt.Println(violation)
	}
	if len(total.Violations) > 0 {
		return fmt.Errorf("%d violations; replay the first with -trace %d", len(total.Violations), total.Violations[0].Seed)
	}
	return nil
}
