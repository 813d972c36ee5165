// Package server is the store daemon. It gives the replica state machine and the
// engine their goroutines, sockets, files and clock.
//
// Each connection has a reader, which handles or queues requests, and a writer, which
// collects replies. One goroutine commits the engine's log, one maintains it,
// one ticks the replicas, one scrubs, one talks to the controller, and three watch the disk.
package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/processors"
	"drainless/internal/rpc/markfile"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/pki"
	"drainless/internal/store/engine"
	"drainless/internal/store/link"
	"drainless/internal/store/replica"
)

type daemon struct {
	config     Config
	logger     *slog.Logger
	directory  *engine.Directory
	engine     *engine.Engine
	replicas   *replica.Node
	readQueue  *engine.ReadQueue
	mountPoint string
	health     health
	hostLinks  hostLinks
	marks      *markfile.File

	commitSignal, maintenanceSignal, incarnationSignal signal

	reads, writes *scheduler
	commitSizer   commitSizer
	repairGate    repairGate
	// waitingBytes is the sum of connection.waitingBytes.
	waitingBytes atomic.Int64
	isCPUBound   atomic.Bool
}

// Run serves until ctx ends, and then returns nil. It returns an error if the
// node cannot start or its disk fails; the process must exit then.
func Run(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	d := &daemon{
		config:            config,
		logger:            cmp.Or(config.Logger, slog.Default()),
		commitSignal:      newSignal(),
		maintenanceSignal: newSignal(),
		incarnationSignal: newSignal(),
	}
	return d.runWithEngine(ctx, func() error { return d.runReplicas(ctx) })
}

func (d *daemon) runReplicas(ctx context.Context) (err error) {
	config := &d.config
	replicaConfig := replica.Config{
		Name:                 config.Credentials.Identity().Name,
		Engine:               d.engine,
		Verifier:             config.Credentials.GrantVerifier(),
		Now:                  clock.Now,
		Random:               generateRandom,
		RequestCommit:        d.commitSignal.raise,
		OnIncarnation:        d.incarnationSignal.raise,
		Recorder:             config.Hooks.Recorder,
		Logger:               d.logger,
		StopRecord:           d.readStopRecord(),
		RepairBytesPerSecond: int64(config.RepairRate),
		ScrubBytesPerSecond:  int64(config.ScrubRate),
		ScrubInterval:        config.ScrubInterval,
	}
	replicaConfig.RunReads = d.readQueue.Submit
	replicaConfig.LoadRepairReads = repairReader{d.readQueue, semaphore.NewWeighted(repairReadDepth)}.loadReads
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicaConfig.AdmitRepairWrite = func(payloadBytes int) { d.admitRepairWrite(ctx, payloadBytes) }
	d.createSchedulers()
	replicaConfig.OnReadFinished = d.reads.notifyCapacity
	dialer := link.NewDialer(config.Transport, d.logger)
	replicaConfig.Dial = dialer.Dial
	defer dialer.Close()
	if d.replicas, err = replica.New(replicaConfig); err != nil {
		return err
	}
	defer d.replicas.Close()
	defer d.reads.stopWorkers()
	defer d.writes.stopWorkers()
	d.registerMetrics()
	defer cancel() // Before the links close, they must stop waiting for a commit.
	return d.serve(ctx)
}

func (d *daemon) serve(ctx context.Context) error {
	limits, err := getConnectionLimits()
	if err != nil {
		return err
	}
	listener, err := d.config.Transport.WithReno().WithProtocols(link.Protocol.ListNames()).WithPendingLimit(limits.maxPendingCount).Listen(d.config.ListenAddress, pki.RoleHost, pki.RoleStore, pki.RoleOperator)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	address := cmp.Or(d.config.AdvertiseAddress, listener.Addr().String())
	state := d.engine.GetNodeState()
	d.logger.Info("store node is serving", "address", address, "incarnation", fmt.Sprintf("%016x", state.Incarnation),
		"boot_count", state.BootCount, "live_bytes", d.engine.GetStatistics().LiveBytes)

	group, ctx := errgroup.WithContext(ctx)
	if delayer := d.config.Hooks.Delayer; delayer != nil {
		group.Go(func() error { delayer.Run(ctx); return nil })
	}
	if d.config.OwnsProcess {
		group.Go(func() error { processors.AdjustMaxProcs(ctx); return nil })
	}
	group.Go(func() error { return d.runCommits(ctx) })
	group.Go(func() error { d.runMaintenance(ctx); return nil })
	group.Go(func() error { d.runTicks(ctx); return nil })
	group.Go(func() error { d.runScrub(ctx); return nil })
	group.Go(func() error { d.monitorLatency(ctx); return nil })
	group.Go(func() error { d.monitorSpace(ctx); return nil })
	group.Go(func() error { d.probeDisk(ctx); return nil })
	group.Go(func() error { d.acceptConnections(ctx, listener, limits.maxOpenCount); return nil })
	group.Go(func() error {
		d.marks = markfile.Open(d.config.DataDirectory, d.logger)
		linkConfig := nodelink.Config{Transport: d.config.Transport, Addresses: d.config.ControllerAddresses, Logger: d.logger, Telemetry: d.config.Telemetry}
		linkConfig.PositionPath = filepath.Join(d.config.DataDirectory, "controller-position")
		return nodelink.Run(ctx, linkConfig, nodelink.OpenStore, func(ctx context.Context, stream nodelink.StoreStream) error {
			return d.serveController(ctx, stream, address)
		})
	})
	return group.Wait()
}
