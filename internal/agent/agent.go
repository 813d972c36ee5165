// Package agent is the agent on each host. It serves the disks of its VMs over
// vhost-user, and gives each VM's handoff.Machine its processes, files and
// connections. Guests outlive the agent, and the next agent adopts them.
package agent

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"drainless/internal/agent/migration"
	"drainless/internal/agent/network"
	"drainless/internal/agent/priority"
	"drainless/internal/handoff"
	"drainless/internal/platform/fdtable"
	"drainless/internal/platform/processors"
	"drainless/internal/platform/telemetry"
	"drainless/internal/platform/version"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/markfile"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/pool"
	"drainless/internal/virtio/blk"
	"drainless/internal/vmm"
	"drainless/internal/vmm/process/launcher"
)

// startupReservationTime is how long an agent keeps all Go processors after it has begun to adopt its guests.
const startupReservationTime = time.Second

type agent struct {
	config        Config
	machineConfig handoff.Config
	memoryBytes   uint64
	logger        *slog.Logger
	runtime       *runtimeDirectory
	storePool     *pool.Pool
	heartbeat     *heartbeat
	bufferBudget  *blk.Budget
	driver        vmm.Driver
	network       *network.Driver
	frames        frameTotals
	endpoint      *migration.Endpoint
	priority      priority.Pauses
	descriptors   descriptorBudget
	floors        *floorTable
	qemuSupport   qemuSupportReporter
	libvirt       libvirtLink
	succession    succession
	linkStatus    nodelink.Status
	// orphans maps the path of each copy that no record names to its VM id, until it is destroyed.
	orphans sync.Map
	// heldCopies maps a VM id to its *heldCopy.
	heldCopies sync.Map

	mutex sync.Mutex
	// vms has every VM that has a record.
	vms map[uint64]*vm
	// session is the latest connection to a controller, or nil.
	session *controlSession
	// releaseMark is never nil, and is replaced instead of modified.
	releaseMark *nodepb.ReleaseMark
	// durableMarks is nil without Config.StateDirectory.
	durableMarks *markfile.File
}

// Run serves until ctx ends. The process must then exit, which leaves the
// guests exactly as a crash would.
func Run(ctx context.Context, config Config) error {
	if err := config.applyDefaults(); err != nil {
		return err
	}
	memoryBytes, err := config.getMemoryBytes()
	if err != nil {
		return err
	}
	runtime, err := openRuntimeDirectory(config.RuntimeDirectory, config.Credentials.Identity().Name, config.predecessor != nil)
	if err != nil {
		return err
	}
	if err := fdtable.Grow(runtime.lock.Fd()); err != nil {
		return err
	}
	a := &agent{
		config: config,
		machineConfig: handoff.Config{
			Host:     config.Credentials.Identity().Name,
			BootID:   runtime.bootID,
			MaxPause: config.MaxPause,
		},
		memoryBytes: memoryBytes,
		logger:      config.Logger,
		runtime:     runtime,
		vms:         map[uint64]*vm{},
	}
	pacer := migration.NewPacer()
	a.storePool = pool.New(pool.Config{Transport: config.Transport.WithSocketControl(pacer.AddDiskSocket), Verifier: a.succession.wrapVerifier(config.Credentials.GrantVerifier()), Logger: config.Logger})
	a.bufferBudget = blk.NewBudget(blk.DefaultBudgetBytes)
	config.libvirt = a.libvirt.createDriver(config)
	a.network = a.newNetworkDriver(newDriver(config))
	a.driver = successorDriver{Driver: a.network, succession: &a.succession}
	a.endpoint = migration.NewEndpoint(migration.Config{
		Host: a.machineConfig.Host, AdvertiseAddress: config.AdvertiseAddress, Transport: config.Transport, Pacer: pacer,
		Pauses: &a.priority, Logger: a.logger, OnPhase: config.OnPhase, GetVM: a.getVM, VerifyAssignment: a.verifyAssignment,
		OtherProtocols: network.ListProtocolNames(), ServeOther: a.network.ServeConnection,
	})
	listener, err := a.endpoint.Listen(config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	launcher.SetPresence(listener.Addr().String(), a.machineConfig.Host)
	if config.IsRealtimePause {
		if err := a.priority.EnableRealtime(); err != nil {
			a.logger.Info("pauses run at normal priority, so they are longer on a busy host", "error", err)
		}
	}
	if err := a.libvirt.checkSocketDirectory(); err != nil {
		return err
	}
	if err := a.adoptGuests(ctx); err != nil {
		return err
	}
	a.libvirt.start(ctx, a.logger)
	a.logger.Info("host agent started", "boot_id", formatID(runtime.bootID), "address", config.AdvertiseAddress)
	go a.endpoint.Serve(listener)
	go a.runCompaction(ctx)
	go a.sampleDisks(ctx)
	go a.network.Run(ctx)
	config.Telemetry.Register(telemetry.CollectorFunc(a.writeNetworkMetrics))
	config.Telemetry.Register(telemetry.CollectorFunc(a.writeMetrics))
	config.Telemetry.Register(telemetry.NewCounter("host_forwarded_completions_total",
		"Carried requests that a forwarded outcome has completed on this host, after a handoff or a rollback.", a.storePool.GetForwardedCount))
	linkConfig := nodelink.Config{Transport: config.Transport, Addresses: config.ControllerAddresses, Logger: a.logger, Telemetry: config.Telemetry, Status: &a.linkStatus}
	return nodelink.Run(ctx, linkConfig, nodelink.OpenHost, a.serveController)
}

// adoptGuests returns once no earlier agent runs.
func (a *agent) adoptGuests(ctx context.Context) (err error) {
	releaseProcessors := processors.Reserve()
	defer func() { time.AfterFunc(startupReservationTime, releaseProcessors) }()
	if a.heartbeat, err = openHeartbeat(a.runtime.path); err != nil {
		return err
	}
	if a.config.StateDirectory != "" {
		a.durableMarks = markfile.Open(a.config.StateDirectory, a.logger) // The guests must not wait for this read.
	}
	if predecessor := a.config.predecessor; predecessor != nil {
		if err := a.takeOver(ctx, predecessor); err != nil {
			return err
		}
	}
	a.loadReleaseMark()
	a.heartbeat.start(ctx)
	if err := a.runStartupStep(ctx, a.restoreVMs); err != nil {
		return fmt.Errorf("adopt the VMs in %s: %w", a.runtime.path, err)
	}
	a.succession.waitForPredecessor()
	if err := a.runStartupStep(ctx, a.runtime.raiseFormatVersion); err != nil {
		return fmt.Errorf("--runtime-directory %s: %w", a.runtime.path, err)
	}
	if a.serveSuccessors(ctx); a.config.reportServing != nil {
		a.config.reportServing()
	}
	return nil
}

func (a *agent) getVM(vmID uint64) migration.VM { return vmHandle{agent: a, id: vmID} }

func (a *agent) removeVM(vmID uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.vms, vmID)
}

func (a *agent) findOrCreateVM(vmID uint64) *vm {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	v := a.vms[vmID]
	if v == nil {
		v = newVM(a, vmID)
		a.vms[vmID] = v
	}
	return v
}

func (a *agent) listVMs() []*vm {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Collect(maps.Values(a.vms))
}

// attachSession directs all reports to session, and returns the Hello that
// precedes them.
func (a *agent) attachSession(session *controlSession) *nodepb.HostHello {
	a.mutex.Lock()
	a.session = session
	releaseMark := a.releaseMark
	a.mutex.Unlock()

	hello := &nodepb.HostHello{
		Features:       feature.ListNames(),
		KernelVersion:  version.GetKernel(),
		AgentVersion:   version.GetProgram(),
		BootId:         a.runtime.bootID,
		UptimeNs:       int64(getUptime()),
		HandoffAddress: a.config.AdvertiseAddress,
		MemoryBytes:    a.memoryBytes,
		CpuCount:       a.config.CPUCount,
		FailureDomain:  a.config.FailureDomain,
		Labels:         a.config.Labels,
		ReleaseMark:    releaseMark,
		Networks:       slices.Sorted(maps.Keys(a.config.Networks)),

		NetworkStatuses: a.listBriefNetworkStatuses(),
	}
	for _, v := range a.listVMs() {
		v.update(func(machine *handoff.Machine) {
			v.session = session
			machine.AddToHello(hello)
			v.removeWithheldResult(hello)
			v.addObservationsToHello(hello)
		})
	}
	a.addDamageToHello(hello)
	a.addVMMsToHello(session, hello)
	a.libvirt.addToHello(session, hello)
	return hello
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }
