// Package snapshots creates and deletes snapshots, and copies them to new disks.
//
// The host of a running VM takes a cut. For disks that no VM uses, and for a copy, a store node
// runs a task under grants like those of an import. docs/internals/snapshots.md has the protocol.
//
// Invariants:
//   - A cut's id is in a record before any node gets it, and has a tombstone once it has left the record.
//   - Only a tombstone causes the deletion of a cut.
//   - Only a snapshot whose cut was confirmed gets a grant.
//   - A manifest leaves only after the record that calls its cut confirmed, so no abandoned cut has one.
package snapshots

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/calls"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// Environment is the rest of the core.
type Environment interface {
	IsFeatureEnabled(feature.Feature) bool
	// IsDiskDeleted reports whether the disk has a tombstone.
	IsDiskDeleted(diskID uint64) bool
	// FindDisks returns the disks of a VM or, without vmName, one disk. None is being deleted.
	FindDisks(vmName, diskName string) ([]*segments.Disk, error)
	// GetDisk returns nil for a disk without a record. Restored records can have one whose replicas are deleted.
	GetDisk(diskID uint64) *segments.Disk
	// FindOwner returns the running VM of a disk and the link to its host, or a nil link.
	FindOwner(diskID uint64) (vmID uint64, link *calls.Link)
	// CheckRecordedDisks returns an error if the running VM with vmID may have other disks than its record.
	CheckRecordedDisks(vmID uint64) error
	// AddIncompleteDisk creates a disk with space for dataBytes.
	AddIncompleteDisk(name string, sizeBytes, dataBytes uint64) (*segments.Disk, error)
	// EndOverdueGrant ends the grant of an import or export that is no longer renewed.
	EndOverdueGrant(diskID uint64)
	// KeepSavedImage runs issueGrants, whose grants write no data. A current saved image of the disk's VM stays current.
	// It returns an error without that call while it does not know whether the image is current.
	KeepSavedImage(diskID uint64, issueGrants func() error) error
	Send(session uint64, command *nodepb.StoreCommand)
	Notify(topic apicall.Topic)
}

// Grants is the part of the operator API that an import uses.
type Grants interface {
	IssueDiskGrant(request *apiv1.GrantDiskRequest, operatorName string) (*apiv1.GrantDiskResponse, error)
	RenewDiskGrant(*apiv1.RenewDiskGrantRequest) (*apiv1.RenewDiskGrantResponse, error)
	ReleaseDisk(*apiv1.ReleaseDiskRequest) (*apiv1.ReleaseDiskResponse, error)
}

// Config has the dependencies of a Manager.
type Config struct {
	Environment
	Limits     Limits
	Grants     Grants
	Storage    *segments.Manager
	Writes     *writes.Group
	Clock      *timers.Clock
	Dispatcher *calls.Dispatcher
	Requests   *apicall.Requests
	Random     *rand.Rand
	Signer     vdisk.Signer
}

// Manager is the state of one leader's term.
type Manager struct {
	config Config
	*Index
	tombstones *writes.BoundedSet[*record.CutTombstone]
	clones     map[uint64]*clone
	stores     map[string]*storeSession
	sessions   sessionList
	// reports has, by disk id, what the connected stores have reported.
	reports       map[uint64]*diskReports
	snapshotQueue workqueue.Queue[*snapshot]
	cloneQueue    workqueue.Queue[*clone]
	limiter       copyLimiter
}

type snapshot struct {
	*record.Snapshot
	workqueue.Entry
	// isUnknown marks a cut that stores report, and that has no record. Snapshot is not saved then.
	isUnknown, isRemoved bool
	usage                usage
	// creation is nil once the snapshot is ready.
	creation *creation
	// failure is why the creation has ended without a snapshot.
	failure error
}

// Load takes ownership of index, and of the records of tombstones and clones.
func Load(config Config, index *Index, records []record.Record) *Manager {
	config.Limits = cmp.Or(config.Limits, DefaultLimits)
	m := &Manager{
		config: config, Index: index, clones: map[uint64]*clone{},
		stores: map[string]*storeSession{}, reports: map[uint64]*diskReports{},
		tombstones: writes.LoadBoundedSet(config.Writes, record.Select[*record.CutTombstone](records), config.Limits.TombstoneCount),
		limiter:    copyLimiter{copyCounts: map[uint64]int{}},
	}
	m.tombstones.IsNeeded = m.mayHaveReplicas
	for _, name := range slices.Sorted(maps.Keys(index.unready)) {
		m.snapshotQueue.Push(index.unready[name])
	}
	for _, value := range record.Select[*record.DiskClone](records) {
		m.indexClone(value)
	}
	return m
}

// ReconcileNext advances one snapshot or clone, and reports whether one was queued. A free copy slot goes to a waiting clone first.
func (m *Manager) ReconcileNext() bool {
	return m.snapshotQueue.RunNext(m.reconcileSnapshot) || m.resumeWaitingClone() || m.cloneQueue.RunNext(m.reconcileClone)
}

func (m *Manager) newID() uint64 { return max(m.config.Random.Uint64(), 1) }

func (m *Manager) getDeadline(delay time.Duration) time.Time { return m.config.Clock.Now().Add(delay) }

// getGeneration returns record.SnapshotDisk.Generation.
func getGeneration(d *segments.Disk) (generation uint64) {
	for index := range d.Segments {
		generation += uint64(vdisk.GetGeneration(d.BuildConfiguration(index).Version))
	}
	return generation
}
