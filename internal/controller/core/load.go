package core

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"drainless/internal/controller/core/calls"

	"drainless/internal/controller/core/features"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
)

// maxTombstoneCount is the number of the latest deletions that are remembered.
const maxTombstoneCount = 100_000

// ErrInconsistent reports records that no controller can have written.
var ErrInconsistent = errors.New("the records in etcd contradict each other")

// New returns the core of a term that starts at now. It takes ownership of
// records, which are in key order. Every node starts as disconnected.
func New(config Config, records []record.Record, now time.Time) (*Core, error) {
	vmRecords, diskRecords := record.Select[*record.Vm](records), record.Select[*record.Disk](records)
	c := &Core{
		config:       config,
		clock:        timers.NewClock(now),
		writes:       writes.NewGroup(config.Sink),
		storageState: newStorageState(len(diskRecords)),
		restoreState: restoreState{unknownVMsByDisk: map[uint64][]uint64{}},
		hosts:        map[string]*host{},
		vms:          make(map[uint64]*vm, len(vmRecords)),
		unknownVMs:   map[uint64]*vm{},
	}
	c.dispatcher = calls.NewDispatcher(c.writes, c.clock, func() uint64 { return c.config.Term }, config.Random.Uint64()>>1)
	c.requests = apicall.LoadRequests(c.writes, c.clock, record.Select[*record.Request](records))
	c.tombstones = writes.LoadBoundedSet(c.writes, record.Select[*record.Tombstone](records), maxTombstoneCount)
	c.Features = features.Load(features.Config{
		Environment: featuresEnvironment{c}, Writes: c.writes, Clock: c.clock, Logger: config.Logger,
		Features: config.Features, ControllerDeadAfter: max(config.StoreDeadAfter, warmupTimeout),
	}, record.Select[*record.Feature](records))
	c.loadStores(records)
	c.loadMachines(records)
	c.grants = newGrantManager(c)
	if err := c.scheduler.Load(records); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	if err := c.loadDisksAndVMs(diskRecords, vmRecords); err != nil {
		return nil, err
	}
	if err := c.loadAttempts(records); err != nil {
		return nil, err
	}
	return c, nil
}

// loadDisksAndVMs is most of a takeover, so it builds the two indexes in parallel. The
// result is deterministic: they share nothing, and only the disks' side can add a record.
func (c *Core) loadDisksAndVMs(diskRecords []*record.Disk, vmRecords []*record.Vm) error {
	var diskLoader sync.WaitGroup
	defer diskLoader.Wait()
	diskLoader.Go(func() {
		for _, value := range diskRecords {
			c.indexDisk(c.storage.LoadDisk(value))
		}
	})
	vms := make([]*vm, len(vmRecords))
	for index, value := range vmRecords {
		for _, holder := range []*record.Holder{value.Owner, value.Start.GetTarget()} {
			if holder != nil && c.hosts[holder.Host] == nil {
				return fmt.Errorf("%w: VM %q names host %q, which has no record", ErrInconsistent, value.Spec.Name, holder.Host)
			}
		}
		upgradeVM(value)
		vms[index] = c.addVM(value)
	}
	diskLoader.Wait()
	for _, v := range vms {
		if missing := c.attachDisks(v); missing != nil {
			return fmt.Errorf("%w: VM %q names disk %q, which has no record", ErrInconsistent, v.Spec.Name, missing.Name)
		}
	}
	return nil
}

// Start must precede every other call. It is separate from New, which takes
// seconds in a large fleet, so that those do not count against the nodes.
func (c *Core) Start(now time.Time) {
	c.clock.Restart(now)
	c.startTime = now
	c.watchReachability(c.hostsByName.Values()...)
	c.grants.Start()
	c.Machines.Start()
	c.Features.Start()
	for _, a := range c.attempts.ListResident() {
		c.scheduler.WatchDiskImpact(&a.schedule)
	}
	c.StartWarmup()
}

func (c *Core) addTombstone(id uint64) {
	c.tombstones.Add(&record.Tombstone{Id: id, CreateUnixNs: c.clock.Now().UnixNano()})
}

func (c *Core) hasTombstone(id uint64) bool { return c.tombstones.Get(id) != nil }
