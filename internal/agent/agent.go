// Package agent is the agent on each host. It serves the disks of its VMs over
// vhost-user, and gives each VM's handoff.Machine its processes, files and
// connections. Guests outlive the agent, and the next agent adopts them.
package agent

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"drainless/internal/handoff"
	"drainless/internal/platform/telemetry"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/store/pool"
	"drainless/internal/vmm"
	"drainless/internal/vmm/monitors"
	"drainless/internal/vmm/standin"
)

type agent struct {
	ctx                          context.Context
	config                       Config
	machineConfig                handoff.Config
	memoryBytes                  uint64
	logger                       *slog.Logger
	runtime                      *runtimeDirectory
	storePool                    *pool.Pool
	monitor                      vmm.Monitor
	priority                     pausePriority
	launchSlots, firstRoundSlots slots

	mutex sync.Mutex
	// vms keeps every VM that this boot has seen, because its grant floor must
	// outlast any delayed message.
	vms map[uint64]*vm
	// session is the latest connection to a controller, or nil.
	session *controlSession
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
	runtime, err := openRuntimeDirectory(config.RuntimeDirectory, config.Credentials.Identity().Name)
	if err != nil {
		return err
	}
	if err := growDescriptorTable(runtime.lock.Fd()); err != nil {
		return err
	}
	listener, err := config.Transport.WithProtocols(handoffProtocol.ListNames()).Listen(config.ListenAddress, pki.RoleHost)
	if err != nil {
		return err
	}
	defer listener.Close()

	a := &agent{
		ctx:    ctx,
		config: config,
		machineConfig: handoff.Config{
			Host:     config.Credentials.Identity().Name,
			BootID:   runtime.bootID,
			MaxPause: config.MaxPause,
		},
		memoryBytes: memoryBytes,
		logger:      config.Logger,
		runtime:     runtime,
		storePool: pool.New(pool.Config{
			Transport: config.Transport,
			Verifier:  config.Credentials.GrantVerifier(),
			Logger:    config.Logger,
		}),
		monitor: monitors.New(monitors.Config{
			Standin: standin.Config{GuestBinary: config.GuestBinary, HistoryDirectory: config.HistoryDirectory},
			QEMU:    config.QEMU,
		}),
		launchSlots:     newSlots(bulkSlotCount),
		firstRoundSlots: newSlots(bulkSlotCount),
		vms:             map[uint64]*vm{},
	}
	if config.IsRealtimePause {
		if err := a.priority.enableRealtime(); err != nil {
			a.logger.Info("pauses run at normal priority, so they are longer on a busy host", "error", err)
		}
	}
	if err := a.restoreVMs(); err != nil {
		return fmt.Errorf("adopt the VMs in %s: %w", runtime.path, err)
	}
	a.logger.Info("host agent started", "boot_id", formatID(runtime.bootID), "address", config.AdvertiseAddress)
	go a.acceptStreams(listener)
	config.Telemetry.Register(telemetry.CollectorFunc(a.writeMetrics))
	linkConfig := nodelink.Config{Transport: config.Transport, Addresses: config.ControllerAddresses, Logger: a.logger, Telemetry: config.Telemetry}
	return nodelink.Run(ctx, linkConfig, nodelink.OpenHost, a.serveController)
}

// restoreVMs adopts the copies that the records name and destroys all others.
// It finishes before the agent answers anyone.
func (a *agent) restoreVMs() error {
	records, err := a.runtime.loadRecords()
	if err != nil {
		return err
	}
	orphanPaths, err := a.runtime.listCopyPaths()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, record := range records {
		if record.IsAdoptable() {
			adoptedPath := a.runtime.getCopyPath(record.VmId, record.GrantNumber)
			orphanPaths = slices.DeleteFunc(orphanPaths, func(path string) bool { return path == adoptedPath })
		}
		group.Go(func() error { return a.getVM(record.VmId).restore(record) })
	}
	for _, path := range orphanPaths {
		group.Go(func() error {
			if err := a.monitor.Destroy(path); err != nil {
				return err
			}
			return os.RemoveAll(path)
		})
	}
	return group.Wait()
}

// getVM returns the state of a VM, which it creates if the VM is new here.
func (a *agent) getVM(vmID uint64) *vm {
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
	a.mutex.Unlock()

	hello := &nodepb.HostHello{
		Features:       feature.ListNames(),
		BootId:         a.runtime.bootID,
		HandoffAddress: a.config.AdvertiseAddress,
		MemoryBytes:    a.memoryBytes,
		CpuCount:       a.config.CPUCount,
		FailureDomain:  a.config.FailureDomain,
		Labels:         a.config.Labels,
	}
	for _, v := range a.listVMs() {
		v.update(func(machine *handoff.Machine) {
			v.session = session
			machine.AddToHello(hello)
		})
	}
	return hello
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }
