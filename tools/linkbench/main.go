// Command linkbench measures what idle links cost a store node, and how soon they return
// after its restart. The controller and three store nodes are real processes. The hosts are
// store clients in this process, each with its own TLS connections and one attached disk.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/cluster"
)

const (
	// settleDuration lets the replicas settle and compare the writes of the setup.
	settleDuration = 10 * time.Second
	restartTimeout = time.Minute
)

var (
	hostCount    = flag.Int("links", 5000, "links per store node; this process needs three descriptors for each")
	idleDuration = flag.Duration("idle", 21*time.Second, "length of the idle measurement, at least the 20 s between two pings")
	restartCount = flag.Int("restarts", 3, "number of times that a node is killed and started")
	binary       = flag.String("binary", "bin/drainless", "the drainless program")
)

func main() {
	flag.Parse()
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() (err error) {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt)
	defer cancel()
	config := cluster.Config{Size: cluster.Size{HostCount: 1, StoreCount: vdisk.ReplicaCount, ControllerCount: 1}}
	if config.Binary, err = filepath.Abs(*binary); err != nil {
		return err
	}
	if config.Directory, err = os.MkdirTemp("", "linkbench"); err != nil {
		return err
	}
	config.TemporaryDirectories = []string{config.Directory}
	nodes, err := cluster.Start(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Stop()) }()
	if err := nodes.WaitUntilReady(ctx); err != nil {
		return err
	}

	f := &fleet{cluster: nodes, observed: nodes.GetNodes(pki.RoleStore)[0]}
	var group errgroup.Group
	group.SetLimit(64)
	for index := range *hostCount {
		group.Go(func() error { return f.startHost(ctx, fmt.Sprint("disk-", index)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	err = f.measureIdleCost(ctx)
	for index := 0; index < *restartCount && err == nil; index++ {
		err = f.measureRestart(ctx)
	}
	return err
}

func (f *fleet) measureIdleCost(ctx context.Context) error {
	_ = clock.Sleep(ctx, settleDuration)
	before, beforeErr := f.cluster.GetCPUTime()
	sleepErr := clock.Sleep(ctx, *idleDuration)
	after, afterErr := f.cluster.GetCPUTime()
	if err := errors.Join(beforeErr, sleepErr, afterErr); err != nil {
		return err
	}
	usage := f.observed.GetResourceUsage()
	fmt.Printf("idle: %d links, %.3f cores per store node, %d MiB, %d descriptors\n", f.connectedCount.Load(),
		float64(after.Stores-before.Stores)/float64(*idleDuration)/vdisk.ReplicaCount, usage.MemoryBytes>>20, usage.DescriptorCount)
	return nil
}

func (f *fleet) measureRestart(ctx context.Context) error {
	f.observed.Kill()
	// The outage is long enough for every link to reach its longest redial delay.
	if err := errors.Join(waitForCount(ctx, &f.connectedCount, 0), clock.Sleep(ctx, 2*time.Second)); err != nil {
		return err
	}
	startTime := time.Now()
	if err := errors.Join(f.observed.Start(ctx), waitForCount(ctx, &f.connectedCount, *hostCount)); err != nil {
		return err
	}
	connectDuration := time.Since(startTime)
	if err := waitForCount(ctx, &f.votedCount, *hostCount); err != nil {
		return err
	}
	fmt.Printf("restart: all links are connected after %.2f s, and have a vote after %.2f s\n", connectDuration.Seconds(), time.Since(startTime).Seconds())
	return nil
}

func waitForCount(ctx context.Context, linkCount *atomic.Int64, expected int) error {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	for linkCount.Load() != int64(expected) {
		if err := clock.Sleep(ctx, 5*time.Millisecond); err != nil {
			return fmt.Errorf("counted %d links, expected %d: %w", linkCount.Load(), expected, err)
		}
	}
	return nil
}
