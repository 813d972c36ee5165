// Command fleetbench runs patch waves on real controllers with embedded etcd, over a
// large simulated fleet and a few real hosts. See docs/development/other-benchmarks.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/diskplan"
)

// settings are the command's flags.
type settings struct {
	hostCount, controllerCount, realHostCount   int
	binary, directory, stepNames                string
	diskMebibytes                               uint64
	snapshotsPerVM, absentHostCount             int
	isCoreOnly                                  bool
	timeScale                                   float64
	medianTransfer, sustainTime, storeDeadAfter time.Duration
}

// The fleet keeps the proportions of 40,000 hosts, 600,000 VMs, waves of 3,000 hosts and 2,000 open migrations.
func (s settings) getWaveHostCount() int { return s.hostCount * 3 / 40 }
func (s settings) getConcurrency() int   { return s.hostCount / 20 }
func (s settings) getStoreCount() int    { return s.hostCount / diskplan.HostsPerStore }

func (s settings) getConnectedHostCount() int { return s.hostCount - s.absentHostCount }

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "fleetbench:", err)
		os.Exit(1)
	}
}

func run() error {
	if encoded := os.Getenv(proxyVariable); encoded != "" {
		return runProxy(encoded)
	}
	var s settings
	flag.IntVar(&s.hostCount, "hosts", 40_000, "simulated hosts, with 15 VMs each on average")
	flag.IntVar(&s.controllerCount, "controllers", 5, "real controllers; each needs a descriptor per connected host")
	flag.IntVar(&s.realHostCount, "real-hosts", 6, "real hosts, with two real guests each")
	flag.Uint64Var(&s.diskMebibytes, "disk-mib", 0, "size of each simulated VM's only disk (default: two disks of 100 GiB to 4 TiB)")
	flag.IntVar(&s.snapshotsPerVM, "snapshots-per-vm", 0, "snapshots of each simulated VM")
	flag.IntVar(&s.absentHostCount, "absent-hosts", 0, "the last simulated hosts, which have records and never connect; they let a smaller machine run the step snapshots")
	flag.StringVar(&s.binary, "binary", "bin/drainless", "the drainless executable")
	flag.StringVar(&s.directory, "directory", "", "directory for etcd's data and the logs, which is kept (default: a temporary one)")
	flag.DurationVar(&s.medianTransfer, "median-transfer", 2*time.Second, "median of the uneven pre-copy times")
	flag.DurationVar(&s.sustainTime, "sustain-time", 10*time.Minute, "how long the wave over all hosts runs")
	flag.Float64Var(&s.timeScale, "time-scale", 5, "divisor of the rebuilds, and of the reboots, pre-copies, health period and crash delay in the staged waves")
	flag.StringVar(&s.stepNames, "steps", "", "the measurements to run, in order (default: "+defaultStepNames+"; with -core-only: "+allCoreStepNames+")")
	flag.DurationVar(&s.storeDeadAfter, "store-dead-after", 5*time.Minute, "that flag of the controllers")
	flag.BoolVar(&s.isCoreOnly, "core-only", false, "run only the controller's core, in this process, and measure the CPU time of its steps")
	flag.Parse()
	switch {
	case s.timeScale < 1:
		return fmt.Errorf("-time-scale is %g, expected at least 1", s.timeScale)
	case s.hostCount < 80 || s.hostCount%2 != 0:
		return fmt.Errorf("-hosts is %d, expected an even number of at least 80", s.hostCount)
	case s.diskMebibytes > 64<<20:
		return fmt.Errorf("-disk-mib is %d, expected at most %d", s.diskMebibytes, 64<<20)
	case s.snapshotsPerVM < 0 || s.snapshotsPerVM > vdisk.MaxSnapshotCount:
		return fmt.Errorf("-snapshots-per-vm is %d, expected 0 to %d", s.snapshotsPerVM, vdisk.MaxSnapshotCount)
	case s.absentHostCount < 0 || s.absentHostCount >= s.hostCount || s.absentHostCount%2 != 0:
		return fmt.Errorf("-absent-hosts is %d, expected an even number below -hosts", s.absentHostCount)
	case s.sustainTime < time.Minute:
		return fmt.Errorf("-sustain-time is %s, expected at least 1m", s.sustainTime)
	case s.controllerCount < 3:
		return fmt.Errorf("-controllers is %d, expected at least 3", s.controllerCount)
	case s.realHostCount < 2:
		return fmt.Errorf("-real-hosts is %d, expected at least 2", s.realHostCount)
	}
	b := &benchmark{settings: s, startTime: time.Now()}
	if s.isCoreOnly {
		return b.runCoreOnly()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return errors.Join(b.run(ctx), b.stop())
}
