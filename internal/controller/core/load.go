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
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/wave"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/platform/parallel"
)

const defaultTombstoneCount = 100_000

// ErrInconsistent reports records that no controller can have written.
var ErrInconsistent = errors.New("the records in etcd contradict each other")

// New is NewCore for an empty Index.
func New(config Config, records []record.Record, now time.Time) (*Core, error) {
	return NewIndex().NewCore(config, records, now)
}

// NewCore returns the core of a term that starts at now. It ends the use of x, and takes ownership
// of the further records, which are in key order. Every node starts as disconnected.
func (x *Index) NewCore(config Config, records []record.Record, now time.Time) (*Core, error) {
	records = slices.DeleteFunc(slices.Clone(records), x.Put)
	x.writes.SetSink(config.Sink)
	c := &Core{
		config:       config,
		clock:        timers.NewClock(now),
		writes:       x.writes,
		storageState: storageState{disks: x.disks, disksByName: x.disksByName, grants: x.grants, probeSessions: map[string]Session{}},
		restoreState: restoreState{unknownVMsByDisk: map[uint64][]uint64{}},
		hosts:        map[string]*host{},
		vms:          x.vms,
		vmsByName:    x.vmsByName,
		vmsByNIC:     x.vmsByNIC,
		unknownVMs:   map[uint64]*vm{},
	}
	c.clock.AfterCallback, c.vmPolls, c.postponedVMs = c.writes.Flush, timers.NewPollQueue(c.clock), timers.NewPollQueue(c.clock)
	c.dispatcher = calls.NewDispatcher(c.writes, c.clock, func() uint64 { return c.config.Term }, config.Random.Uint64()>>1)
	c.requests = apicall.LoadRequests(c.writes, c.clock, record.Select[*record.Request](records))
	c.tombstones = writes.LoadBoundedSet(c.writes, record.Select[*record.Tombstone](records), cmp.Or(config.TombstoneCount, defaultTombstoneCount))
	c.tombstones.IsNeeded = c.isTombstoneNeeded
	c.Features = features.Load(features.Config{
		Environment: featuresEnvironment{c}, Writes: c.writes, Clock: c.clock, Logger: config.Logger,
		Features: config.Features, ControllerDeadAfter: max(config.StoreDeadAfter, warmupTimeout),
	}, record.Select[*record.Feature](records))
	c.loadStores(x, records)
	c.loadMachines(records)
	configureGrants(c)
	if err := c.scheduler.Load(records); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	x.segments.LoadRemainingGroups()
	if err := c.loadVMs(); err != nil {
		return nil, err
	}
	c.resumeDisks()
	if err := c.loadAttempts(records); err != nil {
		return nil, err
	}
	return c, nil
}

// loadedVM has what the later passes of loadVMs need, so that the sequential ones have no cache miss.
type loadedVM struct {
	vm *vm
	// owner is nil unless the VM only runs.
	owner    *host
	hasGroup bool
	err      error
}

// loadVMs is most of a takeover, so it registers the VMs that only run in parallel. The result does not depend on the processors.
func (c *Core) loadVMs() error {
	vms := parallel.Map(c.vmsByName.Values(), c.prepareVM)
	bindings := make([]wave.Binding, 0, len(vms))
	for _, loaded := range vms {
		if loaded.err != nil {
			return loaded.err
		}
		if loaded.owner == nil {
			continue
		}
		if loaded.hasGroup {
			c.scheduler.JoinGroup(&loaded.vm.schedule)
		}
		bindings = append(bindings, wave.Binding{VM: &loaded.vm.schedule, Host: loaded.owner.schedule})
	}
	c.counts.vmsByState[apiv1.VmState_VM_STATE_RUNNING] += len(bindings)
	parallel.RunAll(func() { c.scheduler.BindLoadedVMs(bindings) }, func() { attachLoadedDisks(vms) })
	for _, loaded := range vms {
		if loaded.owner == nil {
			c.registerVM(loaded.vm)
		}
	}
	return nil
}

// prepareVM changes only v.
func (c *Core) prepareVM(v *vm) loadedVM {
	for _, holder := range []*record.Holder{v.Owner, v.Start.GetTarget()} {
		if holder != nil && c.hosts[holder.Host] == nil {
			return loadedVM{err: fmt.Errorf("%w: VM %q names host %q or %q, which has no record", ErrInconsistent, v.Spec.Name, v.Owner.GetHost(), v.Start.GetTarget().GetHost())}
		}
	}
	if missing := v.findDisks(c.disks); missing != nil {
		return loadedVM{err: fmt.Errorf("%w: VM %q names disk %q, which has no record", ErrInconsistent, v.Spec.Name, missing.Name)}
	}
	upgradeVM(v.Vm)
	c.initializeVM(v)
	for _, d := range v.disks {
		v.grants.ListLedger(d.ledger)
	}
	if !v.IsActive || c.hasPendingWork(v) || v.grants.IsStale() {
		return loadedVM{vm: v}
	}
	v.state, v.shownState, v.boundHosts = apiv1.VmState_VM_STATE_RUNNING, apiv1.VmState_VM_STATE_RUNNING, []*host{c.getOwner(v)}
	return loadedVM{vm: v, owner: v.boundHosts[0], hasGroup: v.Spec.Group != ""}
}

// attachLoadedDisks gives a disk that several VMs name to the last of them.
func attachLoadedDisks(vms []loadedVM) {
	type attachment struct {
		vm     *vm
		grants *grants.Set
	}
	parallel.RunByKey(vms, func(loaded loadedVM, emit func(*disk, attachment)) {
		for _, d := range loaded.vm.disks {
			emit(d, attachment{loaded.vm, loaded.vm.grants})
		}
	}, func(d *disk, user attachment) {
		d.vm = user.vm
		d.ledger.JoinSet(user.grants)
	})
}

// resumeDisks follows loadVMs.
func (c *Core) resumeDisks() {
	isGrowing := func(d *disk) bool { return d.RequestedBytes > d.SizeBytes }
	for _, d := range parallel.Filter(c.disksByName.Values(), func(d *disk) bool { return isGrowing(d) || d.ledger.MayNeedEarlySurvey() }) {
		if d.ledger.QueueEarlySurvey(); isGrowing(d) {
			resumeGrowth(c, d.Id)
		}
	}
}

// Start must precede every other call. It is separate from New, which takes
// seconds in a large fleet, so that those do not count against the nodes.
func (c *Core) Start(now time.Time) {
	c.clock.Restart(now)
	c.startTime = now
	for _, v := range c.vmQueue.TakeExcess(maxQueuedVMCount) {
		c.queueVMSoon(v)
	}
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
		edited.AbsentStores, edited.IsWithdrawn, edited.IsRestored = absentStores, false, false
		return
	}
	c.tombstones.Add(&record.Tombstone{Id: id, CreateUnixNs: c.clock.Now().UnixNano(), AbsentStores: absentStores})
}

// isTombstoneNeeded reports whether a node may yet return with a copy of the deleted VM, or a replica of the deleted disk.
func (c *Core) isTombstoneNeeded(tombstone *record.Tombstone) bool {
	if tombstone.IsOfVm {
		// The record does not say which confirmed host had a copy.
		return c.counts.connectedHosts < len(c.hosts) || c.unknownVMs[tombstone.Id] != nil
	}
	return slices.ContainsFunc(tombstone.AbsentStores, func(name string) bool {
		s, _ := c.storage.GetStores().Get(name)
		return s != nil && !s.IsConnected() && !s.IsRemoved
	})
}

func (c *Core) hasRestoredTombstone(id uint64) bool {
	return c.hasTombstone(id) && c.tombstones.Get(id).IsRestored
}

// withdrawTombstone does nothing for an id without a restored tombstone.
func (c *Core) withdrawTombstone(id uint64) {
	if c.hasRestoredTombstone(id) {
		writes.Edit(c.writes, c.tombstones.Get(id)).IsWithdrawn = true
	}
}

func (c *Core) hasTombstone(id uint64) bool {
	tombstone := c.tombstones.Get(id)
	return tombstone != nil && !tombstone.IsWithdrawn
}
