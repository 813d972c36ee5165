// Command enginebench measures the memory and the restart of a store node with terabytes of data, and
// what deleting that data costs a neighbor. The blocks are holes in the files; the index is real.
// See docs/development/store-performance.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/settings"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/testing/cluster"
)

var (
	storedBytes, fileBytes, memoryLimit settings.ByteCount = 100 << 30, 256 << 20, 0

	binaryPath      = flag.String("binary", "bin/drainless", "the drainless program")
	overwriteTenths = flag.Int("overwrite-tenths", 6, "random overwrites, in tenths of --stored; compaction starts at about 3")
	restartCount    = flag.Int("restarts", 3, "number of restarts with the longest replay")
	coldCommand     = flag.String("cold-command", "", "shell command that runs before each start, to empty the kernel's inode cache")
)

func main() {
	flag.Var(&storedBytes, "stored", "size of the full disk, a multiple of 1 GiB; about 1% of it is needed in $TMPDIR")
	flag.Var(&fileBytes, "log-file-size", "size of the node's files; the default is that of a 30 TB node")
	flag.Var(&memoryLimit, "memory-limit", "RLIMIT_DATA of the node (default: 1 GiB, plus 1 GiB per TiB)")
	flag.Parse()
	if *overwriteTenths < 2 {
		log.Fatalf("--overwrite-tenths is %d, expected at least 2: the node's only free space is its garbage", *overwriteTenths)
	}
	if memoryLimit == 0 {
		memoryLimit = 1<<30 + storedBytes>>10
	}
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

type benchmark struct {
	*cluster.Cluster
	// observed has the data, and is in every quorum of neighbor.
	observed *cluster.Node
	logPath  string
	filler   filler
	neighbor *neighbor
}

func runBenchmark() (err error) {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, unix.SIGTERM)
	defer cancel()
	config := cluster.Config{
		Size:  cluster.Size{HostCount: 1, StoreCount: 5, ControllerCount: 1},
		Flags: map[pki.Role][]string{pki.RoleController: {"--store-dead-after=24h"}},
	}
	if config.Binary, err = filepath.Abs(*binaryPath); err != nil {
		return err
	}
	if config.Directory, err = os.MkdirTemp("", "enginebench"); err != nil {
		return err
	}
	config.TemporaryDirectories = []string{config.Directory}
	b := &benchmark{logPath: filepath.Join(config.Directory, "data", cluster.FormatNodeName(pki.RoleStore, 0), "log")}
	if err := b.filler.runWithEngine(b.logPath, func() error { return nil }); err != nil {
		return err
	}
	if b.Cluster, err = cluster.Start(config); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Stop()) }()
	b.observed = b.GetNodes(pki.RoleStore)[0]
	steps := []func(context.Context) error{b.WaitUntilReady, b.createDisks, b.fillDisk}
	for range *restartCount {
		steps = append(steps, b.measureRestart)
	}
	for _, runStep := range append(steps, b.measureDeletion) {
		if err := runStep(ctx); err != nil {
			return fmt.Errorf("%w\n%s", err, cluster.ReadLogTail(b.observed.LogPath))
		}
	}
	return nil
}

// createDisks gives the two disks only the observed node in common. Of the other
// nodes just one runs, so none copies the data.
func (b *benchmark) createDisks(ctx context.Context) error {
	if err := b.runOnlyStores(ctx, 0, 1, 2); err != nil {
		return err
	}
	grant, err := b.createDisk(ctx, "data", uint64(storedBytes))
	if err != nil {
		return err
	}
	for index := range grant.Segments {
		b.filler.keys = append(b.filler.keys, engine.SegmentKey{Disk: vdisk.ID(grant.Disk.Id), Index: uint32(index)})
	}
	b.filler.segmentBlocks = uint64(storedBytes) / pageBytes / uint64(len(grant.Segments))
	if err := b.runOnlyStores(ctx, 0, 3, 4); err != nil {
		return err
	}
	if b.neighbor, err = b.attachNeighbor(ctx); err != nil {
		return err
	}
	return b.runOnlyStores(ctx, 3)
}

func (b *benchmark) fillDisk(ctx context.Context) error {
	return b.filler.runWithEngine(b.logPath, func() error {
		b.filler.directory.skipsCommits = true
		err := b.filler.fillSequentially(ctx)
		for index := 0; index < *overwriteTenths && err == nil; index++ {
			err = b.filler.overwriteBytes(ctx, uint64(storedBytes)/10)
		}
		if b.filler.directory.skipsCommits = false; err != nil {
			return err
		}
		endCount := b.filler.GetStatistics().CheckpointCount + 2
		return b.filler.overwriteUntil(ctx, largeCommitBlocks, func() bool { return b.filler.GetStatistics().CheckpointCount >= endCount })
	})
}

// measureRestart times a start with the longest replay, and then a kill of the running node.
func (b *benchmark) measureRestart(ctx context.Context) error {
	if err := b.filler.runWithEngine(b.logPath, func() error { return b.filler.writeLongestTail(ctx) }); err != nil {
		return err
	}
	startDuration, err := b.startObserved(ctx)
	if err != nil {
		return err
	}
	// The node scans its index and compacts meanwhile.
	deadline := time.Now().Add(10*time.Second + time.Duration(storedBytes>>30)*30*time.Millisecond)
	if err := b.measureWrites(ctx, "after the restart", func() bool { return time.Now().After(deadline) }); err != nil {
		return err
	}
	process, err := procfs.NewProc(b.observed.GetPID())
	if err != nil {
		return err
	}
	status, err := process.NewStatus()
	killTime := time.Now()
	b.observed.Kill()
	fmt.Printf("restart: %.2f s from the start to the first vote, and %.2f s from SIGKILL to the exit; memory at most %d MiB\n",
		startDuration.Seconds(), time.Since(killTime).Seconds(), status.VmHWM>>20)
	return err
}

// startObserved returns the time until the node has acknowledged a write.
func (b *benchmark) startObserved(ctx context.Context) (time.Duration, error) {
	if output, err := exec.CommandContext(ctx, "sh", "-ec", `sync -f "$0"; `+*coldCommand, b.logPath).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("--cold-command: %w: %s", err, output)
	}
	startTime := time.Now()
	if err := b.observed.Start(ctx); err != nil {
		return 0, err
	}
	if err := unix.Prlimit(b.observed.GetPID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: uint64(memoryLimit), Max: uint64(memoryLimit)}, nil); err != nil {
		return 0, os.NewSyscallError("prlimit", err)
	}
	err := b.neighbor.writeBlock(ctx)
	return time.Since(startTime), err
}

func (b *benchmark) measureDeletion(ctx context.Context) error {
	if _, err := b.startObserved(ctx); err != nil {
		return err
	}
	deadline := time.Now().Add(10 * time.Second)
	if err := b.measureWrites(ctx, "before the deletion", func() bool { return time.Now().After(deadline) }); err != nil {
		return err
	}
	if _, err := b.Operator.DeleteDisk(ctx, &apiv1.DeleteDiskRequest{Name: "data"}); err != nil {
		return err
	}
	const emptyFileCount = 16
	return b.measureWrites(ctx, "until the deleted disk's files are removed", func() bool {
		names, _ := os.ReadDir(b.logPath)
		return len(names) <= emptyFileCount
	})
}

// measureWrites keeps one write pending until isDone, which it calls after every 200 writes.
func (b *benchmark) measureWrites(ctx context.Context, label string, isDone func() bool) error {
	var latencies []time.Duration
	startTime := time.Now()
	for len(latencies)%200 != 199 || !isDone() {
		writeTime := time.Now()
		if err := b.neighbor.writeBlock(ctx); err != nil {
			return err
		}
		latencies = append(latencies, time.Since(writeTime).Round(10*time.Microsecond))
	}
	if crashCount := b.observed.GetCrashCount(); crashCount > 0 {
		return fmt.Errorf("%s has crashed %d times", b.observed.Name, crashCount)
	}
	slices.Sort(latencies)
	fmt.Printf("%d writes in %.0f s %s: p50 %s, p99.9 %s, maximum %s\n", len(latencies), time.Since(startTime).Seconds(), label,
		latencies[len(latencies)/2], latencies[len(latencies)*999/1000], latencies[len(latencies)-1])
	return nil
}
