package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"drainless/internal/controller/core/calls"

	"drainless/internal/controller/core/features"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/platform/parallel"
)

const defaultTombstoneCount = 100_000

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
	c.clock.AfterCallback, c.vmPolls = c.writes.Flush, timers.NewPollQueue(c.clock)
	c.dispatcher = calls.NewDispatcher(c.writes, c.clock, func() uint64 { return c.config.Term }, config.Random.Uint64()>>1)
	c.requests = apicall.LoadRequests(c.writes, c.clock, record.Select[*record.Request](records))
	c.tombstones = writes.LoadBoundedSet(c.writes, record.Select[*record.Tombstone](records), cmp.Or(config.TombstoneCount, defaultTombstoneCount))
	c.tombstones.IsNeeded = c.hasAbsentStore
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
	c.Snapshots.RecountSegments()
	if err := c.loadAttempts(records); err != nil {
		return nil, err
	}
	return c, nil
}

// loadDisksAndVMs is most of a takeover, so it builds its indexes in parallel. The result
// is deterministic: they share nothing, and only that of the segments can add a store's record.
func (c *Core) loadDisksAndVMs(diskRecords []*record.Disk, vmRecords []*record.Vm) error {
	vms := parallel.Map(vmRecords, func(value *record.Vm) *vm {
		for _, holder := range []*record.Holder{value.Owner, value.Start.GetTarget()} {
			if holder != nil && c.hosts[holder.Host] == nil {
				return nil
			}
		}
		upgradeVM(value)
		return c.newVM(value)
	})
	if index := slices.Index(vms, nil); index >= 0 {
		value := vmRecords[index]
		return fmt.Errorf("%w: VM %q names host %q or %q, which has no record", ErrInconsistent, value.Spec.Name, value.Owner.GetHost(), value.Start.GetTarget().GetHost())
	}
	var err error
	stored := parallel.Map(diskRecords, c.storage.NewDisk)
	parallel.RunAll(func() { c.storage.LoadDisks(stored) }, func() { err = c.indexDisksAndVMs(stored, vms) })
	return err
}

// indexDisksAndVMs does not read the segments of stored.
func (c *Core) indexDisksAndVMs(stored []*segments.Disk, vms []*vm) error {
	var missingDisks []*apiv1.DiskSpec
	parallel.RunAll(func() {
		for _, v := range vms {
			c.registerVM(v)
		}
	}, func() {
		for _, v := range vms {
			c.vms[v.Spec.Id] = v
			c.vmsByName.Load(v.Spec.Name, v)
		}
	}, func() {
		c.indexDisks(stored)
		missingDisks = parallel.Map(vms, func(v *vm) *apiv1.DiskSpec { return v.findDisks(c.disks) })
	})
	for index, v := range vms {
		if missing := missingDisks[index]; missing != nil {
			return fmt.Errorf("%w: VM %q names disk %q, which has no record", ErrInconsistent, v.Spec.Name, missing.Name)
		}
		v.attachDisks()
	}
	return nil
}

func (c *Core) indexDisks(stored []*segments.Disk) {
	disks := parallel.Map(stored, func(d *segments.Disk) *disk { return &disk{Disk: d, ledger: c.grants.NewLedger(d)} })
	// The sequential loop would otherwise have a cache miss for each id.
	ids := parallel.Map(stored, func(d *segments.Disk) uint64 { return d.Id })
	parallel.RunAll(func() {
		for index, d := range disks {
			c.disks[ids[index]] = d
		}
	}, func() {
		for _, d := range disks {
			c.disksByName.Load(d.Name, d)
			d.ledger.QueueEarlySurvey()
		}
	})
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

func (c *Core) addTombstone(id uint64, absentStores ...string) {
	if known := c.tombstones.Get(id); known != nil {
		edited := writes.Edit(c.writes, known)
		edited.AbsentStores, edited.IsWithdrawn = absentStores, false
		return
	}
	c.tombstones.Add(&record.Tombstone{Id: id, CreateUnixNs: c.clock.Now().UnixNano(), AbsentStores: absentStores})
}

// hasAbsentStore reports whether a node may yet return with a replica of the deleted disk.
func (c *Core) hasAbsentStore(tombstone *record.Tombstone) bool {
	return slices.ContainsFunc(tombstone.AbsentStores, func(name string) bool {
		s, _ := c.storage.GetStores().Get(name)
		return s != nil && !s.IsConnected() && !s.IsRemoved
	})
}

func (c *Core) hasTombstone(id uint64) bool {
	tombstone := c.tombstones.Get(id)
	return tombstone != nil && !tombstone.IsWithdrawn
}
