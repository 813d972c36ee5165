// Package segments is the storage side of the controller's core. It admits store
// nodes, places the segments of disks on them, and keeps three replicas of each.
//
// Like the core it is a deterministic state machine. An input changes facts and queues
// the segments and replica groups that depend on them, and ReconcileNext issues what is missing.
// It knows nothing of VMs and hosts.
//
// Invariants:
//   - No message of a node makes its data unusable. A node's incarnation votes whenever
//     a configuration names it and it has every position that it ever reported.
//   - With joint configurations, a version is signed only once two voters of its
//     predecessor have chosen it, or an operator has confirmed a recovery.
//   - A node is told to drop a replica only while three others vote.
package segments

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tidwall/btree"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// Environment is what a Manager needs of the core. Its methods must not change the Manager.
type Environment interface {
	GetTime() time.Time
	Schedule(deadline time.Time, callback func())
	// Save adds a record to the current atomic write.
	Save(value record.Record)
	// Delete removes a record in the current atomic write.
	Delete(value record.Record)
	// Send delivers a command once the current write and all earlier ones are committed.
	Send(session uint64, command *nodepb.StoreCommand)
	// EndWrite emits the current write and starts the next.
	EndWrite()
	// NotifyDisk reports that the replicas of a disk, or also its configurations, have changed.
	NotifyDisk(diskID uint64, hasNewConfiguration bool)
	// HasGrantEnded reports whether every holder of the disk's grants up to
	// grantNumber has ended, is superseded or is confirmed down.
	HasGrantEnded(diskID uint64, grantNumber uint32) bool
	// IsDiskDeleted reports whether there is proof that the disk was deleted.
	IsDiskDeleted(diskID uint64) bool
	// HasJointConfigurations reports whether every live node supports learners and Paxos.
	HasJointConfigurations() bool
	// HasReplicaGroups reports whether every live node supports feature.ReplicaGroups.
	HasReplicaGroups() bool
	// NotifyHostCells reports that the results of GetHostCell may have changed.
	NotifyHostCells()
	IsMachineUnderMaintenance(machine *nodepb.Origin) bool
	// RecordRefusal logs why a process under a store's name is refused, and shows it in the cluster's status.
	RecordRefusal(name, cause string)
}

// Config is the environment and the settings of a Manager.
type Config struct {
	Environment
	Random   *rand.Rand
	Signer   vdisk.Signer
	Verifier vdisk.Verifier
	Logger   *slog.Logger
	// DeadAfter is how long a node may be absent or unhealthy before its replicas are replaced.
	DeadAfter time.Duration
	// MaxRebuilds bounds the replicas that move to one node at once.
	MaxRebuilds int
	// A rebalance starts no move to or from a node that has MaxRebalanceMoves.
	MaxRebalanceMoves int
	// Zero selects the default of each of these.
	RebalanceDelay           time.Duration
	CellSize, GroupsPerStore int
}

// Counts are kept current, so that the cluster's status needs no scan.
type Counts struct {
	ConnectedStores, Segments, DegradedSegments, WaitingSegments int
	// UnlistedGroups counts the groups whose reports connected stores have yet to send.
	UnlistedGroups int
}

// Manager has the store nodes and the disks of one leader's term.
type Manager struct {
	config Config
	counts Counts

	disks           map[uint64]*Disk
	stores          btree.Map[string, *Store]
	storesByMachine map[string][]string
	// incarnations has the store of each current or former incarnation.
	incarnations map[uint64]*Store
	// storesByName is a faster index of stores.
	storesByName map[string]*Store
	cells        []*cell
	// groups is indexed by id.
	groups       []*group
	groupsByKey  map[uint64]*group
	freeGroupIDs []uint32
	surveys      map[uint64]*Survey
	// orphanDiskIDs has every disk that some store has had among its orphans.
	orphanDiskIDs map[uint64]bool
	// helloDeferralTime is that of the latest NoteDeferredHellos.
	helloDeferralTime time.Time

	// The queues of ReconcileNext, in its order. The stores have an outbox, and the idle segments may need no tracking.
	queuedSegments []*segment
	queuedStores   []*Store
	idleSegments   []*segment
	queuedGroups   []*group
	// exampleSegment is scratch memory of reconcileGroup.
	exampleSegment segment

	// The blocked ones wait for something that does not queue them, such as free space.
	blockedSegments  pacedQueue[*segment]
	blockedGroups    pacedQueue[*group]
	unbalancedStores pacedQueue[*Store]
	disksWithState   pacedQueue[*Disk]

	healthCheckTime, waitLogTime time.Time
	// loggedDisk is the last example of a waiting disk. While it waits, no scan is needed for another.
	loggedDisk *Disk
}

// New returns a Manager with the stores of the records, all disconnected, and no disks.
func New(config Config, stores []*record.Store) *Manager {
	config.DeadAfter = max(config.DeadAfter, reconnectTimeout)
	config.RebalanceDelay = cmp.Or(config.RebalanceDelay, DefaultRebalanceDelay)
	config.CellSize, config.GroupsPerStore = cmp.Or(config.CellSize, DefaultCellSize), cmp.Or(config.GroupsPerStore, DefaultGroupsPerStore)
	m := &Manager{
		config: config, disks: map[uint64]*Disk{}, storesByMachine: map[string][]string{},
		incarnations: map[uint64]*Store{}, surveys: map[uint64]*Survey{}, orphanDiskIDs: map[uint64]bool{},
		storesByName: map[string]*Store{}, groups: []*group{nil}, groupsByKey: map[uint64]*group{},
		exampleSegment:  segment{Segment: &record.Segment{Version: 1}},
		healthCheckTime: config.GetTime(), waitLogTime: config.GetTime(),
	}
	m.blockedSegments = pacedQueue[*segment]{manager: m, costLimit: 256, process: m.retrySegment}
	m.blockedGroups = pacedQueue[*group]{manager: m, costLimit: 256, process: m.startGroupMoves}
	m.unbalancedStores = pacedQueue[*Store]{manager: m, costLimit: 128, process: m.rebalanceStore}
	m.disksWithState = pacedQueue[*Disk]{manager: m, costLimit: 8192, process: m.dropCoveredState}
	for _, value := range stores {
		m.addStore(value)
	}
	m.scheduleAfter(healthCheckInterval, m.checkHealth)
	return m
}

// GetCounts returns the current totals.
func (m *Manager) GetCounts() Counts { return m.counts }

// GetStores returns the index of the stores by name, which the caller must not change.
func (m *Manager) GetStores() *btree.Map[string, *Store] { return &m.stores }

// ListStoresOnMachine returns the names of the stores that last ran on machineID.
func (m *Manager) ListStoresOnMachine(machineID string) []string { return m.storesByMachine[machineID] }

// ReconcileNext handles one queued object, and reports whether there was any.
func (m *Manager) ReconcileNext() bool {
	switch {
	case len(m.queuedSegments) > 0:
		seg := popFront(&m.queuedSegments)
		seg.isQueued = false
		m.reconcileSegment(seg)
	case len(m.queuedStores) > 0:
		m.flushOutbox(popFront(&m.queuedStores))
	case len(m.idleSegments) > 0:
		if seg := popFront(&m.idleSegments); seg.canUntrack() {
			m.untrackSegment(seg)
		}
	case len(m.queuedGroups) > 0:
		g := popFront(&m.queuedGroups)
		g.isQueued = false
		m.reconcileGroup(g)
	default:
		return false
	}
	return true
}

// QueueAllSegments follows a change of the Environment's features.
func (m *Manager) QueueAllSegments() {
	for _, s := range m.stores.Values() {
		m.queueSegmentsOf(s)
	}
}

func (m *Manager) queueSegment(seg *segment) {
	if !seg.isQueued {
		seg.isQueued = true
		m.queuedSegments = append(m.queuedSegments, seg)
	}
}

func (m *Manager) queueSegmentsOf(s *Store) {
	for _, g := range s.groups {
		m.queueGroup(g)
	}
	for _, r := range s.replicas {
		m.queueSegment(r.segment)
	}
}

func (m *Manager) retrySegmentLater(seg *segment) {
	if !seg.isBlocked {
		seg.isBlocked = true
		m.blockedSegments.push(seg)
	}
}

func (m *Manager) retrySegment(seg *segment) (cost int) {
	seg.isBlocked = false
	m.queueSegment(seg)
	return 1
}

func (m *Manager) scheduleAfter(delay time.Duration, callback func()) {
	m.config.Schedule(m.config.GetTime().Add(delay), callback)
}

func (m *Manager) getTimeSince(start time.Time) time.Duration { return m.config.GetTime().Sub(start) }

// updateFlag sets a flag and keeps the count of such flags current.
func updateFlag(flag *bool, value bool, count *int) {
	switch {
	case value && !*flag:
		*count++
	case !value && *flag:
		*count--
	}
	*flag = value
}
