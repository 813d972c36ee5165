// Command repairbench measures rebuilds, the rebalance, catch-up, exports and idle replicas
// on real store nodes with default settings. See docs/store.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/platform/settings"
	"drainless/internal/rpc/pki"
	"drainless/internal/store/pool"
	"drainless/internal/testing/cluster"
)

const pollInterval = 20 * time.Millisecond

type benchmark struct {
	*cluster.Cluster
	binary, directory string
	dataBytes         settings.ByteCount
	replicaCount      int
	stores            []*cluster.Node
	pool              *pool.Pool
}

var measurements = map[string]struct {
	storeCount int
	run        func(*benchmark, context.Context) error
}{
	"rebuild":   {4, (*benchmark).measureRebuild},
	"rebalance": {4, (*benchmark).measureRebalance},
	"catch-up":  {3, (*benchmark).measureCatchUp},
	"export":    {3, (*benchmark).measureExport},
	"idle":      {3, (*benchmark).measureIdleReplicas},
}

func main() {
	b := benchmark{dataBytes: 1536 << 20}
	flag.StringVar(&b.binary, "binary", "bin/drainless", "the drainless executable")
	flag.StringVar(&b.directory, "directory", "", "parent of the nodes' data directories (default: the temporary directory)")
	flag.Var(&b.dataBytes, "data", "data of a rebuild or rebalance")
	flag.IntVar(&b.replicaCount, "replicas", 10_000, "idle replicas per node")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	names := flag.Args()
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(measurements))
	}
	var err error
	for _, name := range names {
		err = errors.Join(err, runMeasurement(ctx, b, name))
	}
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "repairbench:", err)
		os.Exit(1)
	}
}

func runMeasurement(ctx context.Context, b benchmark, name string) (err error) {
	measurement, exists := measurements[name]
	if !exists {
		return fmt.Errorf("unknown measurement %q, expected one of %v", name, slices.Sorted(maps.Keys(measurements)))
	}
	if b.directory, err = os.MkdirTemp(b.directory, "drainless-repair-"); err != nil {
		return err
	}
	b.Cluster, err = cluster.Start(cluster.Config{
		Size:      cluster.Size{ControllerCount: 1, HostCount: 1, StoreCount: measurement.storeCount},
		Directory: b.directory, TemporaryDirectories: []string{b.directory}, Binary: b.binary,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Stop()) }()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	if err := b.WaitUntilReady(ctx); err != nil {
		return err
	}
	b.stores = b.GetNodes(pki.RoleStore)
	b.pool = pool.New(pool.Config{Transport: b.Transport, Verifier: b.Transport.GrantVerifier(), Logger: slog.New(slog.DiscardHandler)})
	defer b.pool.Close()
	return measurement.run(&b, ctx)
}

// waitForStores polls the controller's list of the store nodes, which has the order of b.stores.
func (b *benchmark) waitForStores(ctx context.Context, isDone func([]*apiv1.Store) bool) error {
	for {
		response, err := b.Operator.ListStores(ctx, &apiv1.ListStoresRequest{})
		if err != nil || isDone(response.Stores) {
			return err
		}
		time.Sleep(pollInterval)
	}
}

func (b *benchmark) killStore(ctx context.Context, index int) error {
	b.stores[index].Kill()
	return b.waitForStores(ctx, func(stores []*apiv1.Store) bool { return stores[index].State != apiv1.StoreState_STORE_STATE_CONNECTED })
}

func isRedundant(stores []*apiv1.Store) bool {
	return !slices.ContainsFunc(stores, func(s *apiv1.Store) bool { return s.DegradedSegmentCount+s.RebuildingSegmentCount > 0 })
}

// measureStoreLoad returns the cores, and the bytes per second to sockets and files, of all store nodes together.
func (b *benchmark) measureStoreLoad(ctx context.Context, duration time.Duration) (coreCount, bytesPerSecond float64, err error) {
	addTotals := func(sign float64) error {
		for _, node := range b.stores {
			process, err := procfs.NewProc(node.GetPID())
			if err != nil {
				return err
			}
			status, statusErr := process.Stat()
			transfers, transfersErr := process.IO()
			if err := errors.Join(statusErr, transfersErr); err != nil {
				return err
			}
			coreCount += sign * status.CPUTime() / duration.Seconds()
			bytesPerSecond += sign * float64(transfers.WChar) / duration.Seconds()
		}
		return nil
	}
	err = errors.Join(addTotals(-1), clock.Sleep(ctx, duration), addTotals(1))
	return coreCount, bytesPerSecond, err
}
