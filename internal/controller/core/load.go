package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"drainless/internal/controller/core/placement"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/pki"
)

// Counts of the most recent records that are kept.
const (
	maxRequestCount   = 100_000
	maxTombstoneCount = 100_000
)

// ErrInconsistent reports records that no controller can have written.
var ErrInconsistent = errors.New("the records in etcd contradict each other")

// New returns the core of a term that starts at now. It takes ownership of
// records, which are in key order. Every node starts as disconnected.
func New(config Config, records []record.Record, now time.Time) (*Core, error) {
	vmRecords, diskRecords := record.Select[*record.Vm](records), record.Select[*record.Disk](records)
	c := &Core{
		config:          config,
		clock:           timers.NewClock(now),
		writes:          writes.NewGroup(config.Sink),
		storageState:    newStorageState(len(diskRecords)),
		schedulerState:  newSchedulerState(),
		featureState:    newFeatureState(records),
		restoreState:    restoreState{unknownVMsByDisk: map[uint64][]uint64{}},
		processRefusals: map[pki.Identity]processRefusal{},
		hosts:           map[string]*host{},
		vms:             make(map[uint64]*vm, len(vmRecords)),
		unknownVMs:      map[uint64]*vm{},
		requests:        newBoundedSet(record.Select[*record.Request](records), maxRequestCount),
		tombstones:      newBoundedSet(record.Select[*record.Tombstone](records), maxTombstoneCount),
		// A reply to a command of an earlier term must match no call of this one.
		lastCommandID: config.Random.Uint64() >> 1,
	}
	c.fleet = placement.NewFleet(c.getRestrictions)
	c.loadStores(records)
	c.loadMachines(records)
	c.grants = newGrantManager(c)
	for _, value := range record.Select[*record.Wave](records) {
		c.addWave(value)
	}
	if err := c.loadWaveHosts(records); err != nil {
		return nil, err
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
	for _, a := range c.residentAttempts.Values() {
		c.watchDiskImpact(a)
	}
	c.StartWarmup()
}

func newOrderedSet[T any](less func(a, b T) bool) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

type datedRecord interface {
	record.Record
	GetId() uint64
	GetCreateUnixNs() int64
}

// boundedSet keeps the most recent records of one kind.
type boundedSet[T datedRecord] struct {
	byID     map[uint64]T
	byAge    []T
	maxCount int
}

func newBoundedSet[T datedRecord](values []T, maxCount int) boundedSet[T] {
	slices.SortStableFunc(values, func(a, b T) int { return cmp.Compare(a.GetCreateUnixNs(), b.GetCreateUnixNs()) })
	set := boundedSet[T]{byID: make(map[uint64]T, len(values)), byAge: values, maxCount: maxCount}
	for _, value := range values {
		set.byID[value.GetId()] = value
	}
	return set
}

// add saves value, and deletes the oldest record if the set is full.
func (s *boundedSet[T]) add(c *Core, value T) {
	s.byID[value.GetId()] = value
	s.byAge = append(s.byAge, value)
	c.writes.Create(value)
	if len(s.byAge) > s.maxCount {
		delete(s.byID, s.byAge[0].GetId())
		c.writes.Delete(s.byAge[0])
		s.byAge = s.byAge[1:]
	}
}

func (c *Core) addTombstone(id uint64) {
	c.tombstones.add(c, &record.Tombstone{Id: id, CreateUnixNs: c.clock.Now().UnixNano()})
}

func (c *Core) hasTombstone(id uint64) bool { return c.tombstones.byID[id] != nil }
