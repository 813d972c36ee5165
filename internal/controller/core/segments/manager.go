// Package segments is the storage side of the controller's core. It admits store
// nodes, places the segments of disks on them, and keeps three replicas of each.
//
// Like the core it is a deterministic state machine. An input changes facts and queues
// the replica groups that depend on them, and ReconcileNext issues what is missing.
// It knows nothing of VMs and hosts.
//
// Invariants:
//   - No message of a node makes its data unusable. A node's incarnation votes whenever
//     a configuration names it and it has every position that it ever reported.
//   - With joint configurations, a version is signed only once two voters of its
//     predecessor have chosen it, or an operator has confirmed a recovery.
//   - A node is told to drop a replica only while three others vote, and none lacks a block that it may have.
package segments

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/time/rate"

	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/cells"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// Environment is what a Manager needs of the core. Its methods must not change the Manager.
type Environment interface {
	GetTime() time.Time
	Schedule(deadline time.Time, callback func())
	// Send delivers a command once the current write and all earlier ones are committed.
	Send(session uint64, command *nodepb.StoreCommand)
	// EndWrite emits the current write and starts the next.
	EndWrite()
	// NotifyDisk reports that the replicas of a disk, or also its configurations, have changed.
	NotifyDisk(diskID uint64, hasNewConfiguration bool)
	// HasGrantEnded reports whether every holder of the disk's grants up to
	// grantNumber has ended, is superseded or is confirmed down.
	HasGrantEnded(diskID uint64, grantNumber uint32) bool
	// EndOverdueGrant supersedes an import or export of the disk that has stopped renewing its grant.
	EndOverdueGrant(diskID uint64)
	// IsDiskUnusedSince reports whether the disk has no user, and has had no grant above grantNumber.
	IsDiskUnusedSince(diskID uint64, grantNumber uint32) bool
	// GetSupersededGrant returns the number below that of the disk's latest user, or zero.
	// It is provisional while restored records may lack a running copy with a lower grant.
	GetSupersededGrant(diskID uint64) (number uint32, isProvisional bool)
	// GetDiskUser returns the host on which the disk's VM runs, or "", and that VM's key.
	GetDiskUser(diskID uint64) (hostName string, key cells.Key)
	CountHosts() int
	IsFeatureEnabled(f feature.Feature) bool
	// IsDiskDeleted reports whether there is proof that the disk was deleted.
	IsDiskDeleted(diskID uint64) bool
	// IsDeletionRestored reports whether that proof is from restored records. WithdrawDeletion makes IsDiskDeleted false then.
	IsDeletionRestored(diskID uint64) bool
	WithdrawDeletion(diskID uint64)
	// IsStoreRebooting reports whether the store, if it is absent, is so for a planned reboot.
	IsStoreRebooting(name string) bool
	// IsStoreDown reports whether the store's machine may reboot at any time.
	IsStoreDown(name string) bool
	// NotifyStore follows each admission of s, in the write that saves it, and each disconnection.
	NotifyStore(s *Store)
	// NotifyTopic makes the API calls that wait for topic poll again.
	NotifyTopic(topic apicall.Topic)
	// RecordRefusal logs why a process under a store's name is refused, and shows it in the cluster's status.
	RecordRefusal(name, cause string)
}

// Config is the environment and the settings of a Manager.
type Config struct {
	Environment
	Writes   *writes.Group
	Random   *rand.Rand
	Signer   vdisk.Signer
	Verifier vdisk.Verifier
	Logger   *slog.Logger
	// DeadAfter is how long a node may be absent or unhealthy before its replicas are replaced.
	DeadAfter time.Duration
	// MaxRebuilds bounds the replicas that move to one node at once.
	MaxRebuilds int
	// MinRebalanceBytes is what a store must lack of its share to take replicas from others. Zero selects the default.
	MinRebalanceBytes int64
	// MaxCellHostCount is the maxHostCount of cells.NewLayout.
	MaxCellHostCount int
}

// Counts are kept current, so that the cluster's status needs no scan.
type Counts struct {
	ConnectedStores, Segments, DegradedSegments, WaitingSegments int
	// UnreportedSegments are among DegradedSegments.
	UnreportedSegments int
}

// Manager has the store nodes and the replica groups of one leader's term.
type Manager struct {
	// helloDeferralTime is that of the latest RecordDeferredHellos.
	helloDeferralTime time.Time

	config Config
	counts Counts

	disks  map[uint64]*Disk
	stores btree.Map[string, *Store]
	// unloadedStores are the members of an Index, by name, until addStore gives each its record.
	unloadedStores map[string]*Store
	// incarnations has the store of each current or former incarnation.
	incarnations map[uint64]*Store
	cellState
	surveys map[uint64]*Survey
	// unreportedStores have not been present in this term, and nobody has given up their data.
	unreportedStores btree.Set[string]
	// orphanDiskIDs has every disk that some store has had among its orphans.
	orphanDiskIDs map[uint64]bool
	// checkedDeletions has the disks for which checkRestoredDeletion is scheduled, or awaits its survey.
	checkedDeletions map[uint64]bool

	// unsharedGroups has every group that is not shared.
	unsharedGroups map[*group]bool
	sharedGroups   map[record.SegmentKey]*group
	copysets       map[copysetKey]*copyset

	queuedGroups                   []*group
	unsharedRetries, sharedRetries retryQueue
	// queuedStores have an outbox that is not empty.
	queuedStores []*Store

	repetitionLimit, splitLimit *rate.Limiter

	healthCheckTime, waitLogTime time.Time
	// loggedGroup is the last example of a waiting group. While it waits, no scan is needed for another.
	loggedGroup *group
}

// NewManager returns the Manager of the disks of x, with the stores of the records, all disconnected.
func (x *Index) NewManager(config Config, stores []*record.Store) *Manager {
	config.DeadAfter = max(config.DeadAfter, reconnectTimeout)
	config.MinRebalanceBytes = cmp.Or(config.MinRebalanceBytes, DefaultMinRebalanceBytes)
	m := x.manager
	m.config, m.repetitionLimit = config, rate.NewLimiter(repeatedTokensPerSecond, repeatedTokenBurst)
	m.incarnations, m.surveys, m.orphanDiskIDs, m.unsharedGroups = map[uint64]*Store{}, map[uint64]*Survey{}, map[uint64]bool{}, map[*group]bool{}
	m.splitLimit = rate.NewLimiter(splitsPerSecond, splitBurst)
	m.healthCheckTime, m.waitLogTime = config.GetTime(), config.GetTime()
	m.updateCells()
	for _, value := range stores {
		m.addStore(value).isHelloAwaited = true
	}
	m.scheduleAfter(healthCheckInterval, m.checkHealth)
	return m
}

// GetCounts returns the current totals.
func (m *Manager) GetCounts() Counts { return m.counts }

// GetStores returns the index of the stores by name, which the caller must not change.
func (m *Manager) GetStores() *btree.Map[string, *Store] { return &m.stores }

// ReconcileNext handles one queued group or, after those, one store's commands.
// It reports whether there was any.
func (m *Manager) ReconcileNext() bool {
	switch {
	case len(m.queuedGroups) > 0:
		g := m.queuedGroups[0]
		m.queuedGroups, g.isQueued = m.queuedGroups[1:], false
		m.reconcileGroup(g)
	case len(m.queuedStores) > 0:
		s := m.queuedStores[0]
		m.queuedStores = m.queuedStores[1:]
		m.flushOutbox(s)
	default:
		return false
	}
	return true
}

func (m *Manager) queueGroup(g *group) {
	if !g.isQueued {
		g.isQueued = true
		m.queuedGroups = append(m.queuedGroups, g)
	}
}

func (m *Manager) queueGroupsOf(s *Store) {
	for _, r := range s.replicas {
		m.queueGroup(r.group)
	}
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
