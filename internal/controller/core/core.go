// Package core holds every decision of the controller. It is a deterministic
// state machine with no goroutines, clock, network or etcd of its own.
//
// An input (a node's message, an API call, the time) changes facts and queues
// the objects that depend on them. Settle then reconciles each queued object:
// it compares the object's record with what the nodes report, and issues
// whatever command is missing. No step depends on an earlier event having been
// seen, so a new leader needs only the records and each node's Hello.
//
// Invariants:
//   - A command follows the write of every record that justifies it.
//   - Each write is one atomic group, and every prefix of the writes is a valid state.
//   - No group grows with the fleet: a loop over objects flushes after each.
//   - A VM's owner changes only as package ownership decides, or when it reports its copy's end.
//   - The progress of an open attempt, which its hosts will report again, may change without a write.
package core

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"drainless/internal/controller/core/calls"

	"drainless/internal/controller/core/attempts"

	"drainless/internal/controller/core/features"

	"github.com/tidwall/btree"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/controllers"
	"drainless/internal/controller/core/machine"
	"drainless/internal/controller/core/networks"
	"drainless/internal/controller/core/snapshots"
	"drainless/internal/controller/core/timers"
	"drainless/internal/controller/core/wave"
	"drainless/internal/controller/core/workqueue"
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/vdisk"
)

const (
	// warmupTimeout bounds how long a new leader waits for the nodes to report
	// before it places anything.
	warmupTimeout = 4 * time.Second
	// warmupExtension follows while a controller is absent, since nodes leave a frozen one only after 6 s.
	warmupExtension = 3 * time.Second
	// lateHostDelay is how long placement waits for the other hosts once most have reported.
	lateHostDelay = 100 * time.Millisecond
	// sufficientHostCount lets the leader of a large fleet schedule before half of the
	// hosts have reported. Only the VMs of those hosts are ready then, so no host is overloaded.
	sufficientHostCount = 2000
	// maxQueuedVMCount is where a step stops taking inputs, and where queueVMSoon postpones.
	maxQueuedVMCount = 512
)

// Session identifies one stream of a node. It is never zero and never reused.
type Session = writes.Session

// Sink receives the core's effects. It must not call the core.
type Sink interface {
	writes.Sink
	// Notify reports that the result of a Query on topic may have changed.
	Notify(topic Topic)
}

// Config is the environment and the settings of a Core.
type Config struct {
	// Term is higher than that of every earlier leader, unless a clock has gone back across a restore.
	Term     uint64
	Sink     Sink
	Random   *rand.Rand
	Signer   vdisk.Signer
	Verifier vdisk.Verifier
	// ValidateSpec checks the part of a VM's definition that depends on its VMM.
	ValidateSpec func(*apiv1.VmSpec) error
	// CheckHandoffOptions, if not nil, returns why a VM's VMM cannot migrate it with the options.
	CheckHandoffOptions func(*apiv1.VmSpec, *apiv1.HandoffOptions) error
	// CheckRecordSpace, if not nil, returns an error while etcd has no space for a new disk.
	CheckRecordSpace func() error
	Logger           *slog.Logger
	// OnAttemptEnded, if not nil, gets a copy of each attempt after the Sink.Write that makes it final.
	OnAttemptEnded func(*apiv1.Migration)
	// OnDiskImpact, if not nil, gets the impact of each attempt once in a term.
	OnDiskImpact func(*apiv1.DiskImpact)

	// Features are those that the core enables once the nodes support them.
	Features []feature.Feature

	// EtcdMembers names the controllers that embed etcd. It is empty with an external etcd.
	EtcdMembers []string

	StoreDeadAfter   time.Duration
	MaxRebuilds      int
	MigrationHistory int
	// MinRebalanceBytes and MaxCellHostCount are as in segments.Config.
	MinRebalanceBytes int64
	MaxCellHostCount  int
	// ArchiveSize is the number of attempts in an archive. Zero selects the default.
	ArchiveSize int
	// TombstoneCount is the number of the latest deletions of VMs and disks that are remembered. Zero selects the default.
	TombstoneCount int
	// SnapshotLimits is snapshots.DefaultLimits if it is zero.
	SnapshotLimits snapshots.Limits
	// MaxMigrations bounds the open attempts of all drains and waves together. Zero is no limit.
	MaxMigrations int
	// AttemptTimeout frees an attempt's slot, and cancels it if it has not reached its pause. Zero is no timeout.
	AttemptTimeout time.Duration
}

// Core is the state of one leader's term. It is not safe for concurrent use.
type Core struct {
	// These take the inputs that concern only them.
	Features    *features.Gate
	Controllers *controllers.Set
	Machines    *machine.Registry

	config Config

	clock  *timers.Clock
	writes *writes.Group
	// startTime is when the nodes could first report.
	startTime time.Time

	migrationService
	attempts *attempts.Log[*attempt]
	storageState
	// Service has the calls of the operator API that concern cordons, drains and waves.
	wave.Service
	scheduler *wave.Scheduler
	restoreState

	hosts map[string]*host
	// hostsByName lacks the removed hosts.
	hostsByName btree.Map[string, *host]
	vms         map[uint64]*vm
	vmsByName   btree.Map[string, *vm]
	vmsByNIC    map[nicKey]*vm
	networks    networks.Registry
	unknownVMs  map[uint64]*vm
	requests    *apicall.Requests
	tombstones  *writes.BoundedSet[*record.Tombstone]

	vmQueue workqueue.Queue[*vm]
	// postponedVMs has those of queueVMSoon, so that they delay no poll.
	vmPolls, postponedVMs *timers.PollQueue

	dispatcher *calls.Dispatcher
	// isWarm is set once nearly all nodes have reported, or warmupTimeout has passed.
	isWarm, isSchedulingEnabled bool
	hasHostMajority             bool
	warmupDeadline              time.Time
	counts                      counts
	reconcileCount              int
}

// counts are kept current so that the cluster's status needs no scan.
type counts struct {
	connectedHosts int
	vmsByState     [apiv1.VmState_VM_STATE_UNREACHABLE + 1]int
}

// Settle reconciles everything that the inputs since the last call have changed.
func (c *Core) Settle() {
	c.updateWarmup()
	c.Features.EnableSupported()
	for ; ; c.reconcileCount++ {
		c.writes.Flush()
		if !c.Machines.ReconcileNext() && !c.storage.ReconcileNext() && !c.vmQueue.RunNext(c.reconcileVM) && !c.grants.ReconcileNext() &&
			!c.scheduler.ReconcileNext() && !c.Snapshots.ReconcileNext() {
			return
		}
	}
}

// EndWriteGroup separates two inputs without a Settle between them, so that no group grows with their number.
func (c *Core) EndWriteGroup() { c.writes.Flush() }

// NeedsSettle reports whether the inputs since the last Settle have queued enough for one step.
// The caller then settles, and lets other inputs in, before it applies the rest of its own.
func (c *Core) NeedsSettle() bool {
	return c.storage.HasFullQueue() || c.vmQueue.GetLength() >= maxQueuedVMCount
}

// StartWarmup expects nodes to report soon: at the start of a term, and when a
// gateway has failed, whose nodes then move to the others.
func (c *Core) StartWarmup() {
	deadline := c.clock.Now().Add(warmupTimeout)
	c.isWarm, c.warmupDeadline = false, deadline
	finish := func() {
		if c.warmupDeadline.Equal(deadline) {
			c.finishWarmup()
		}
	}
	c.clock.Schedule(deadline, func() {
		if c.isWarm || c.Controllers.AreAllHealthy() {
			finish()
			return
		}
		c.enableScheduling()
		c.clock.Schedule(deadline.Add(warmupExtension), finish)
	})
}

// updateWarmup keeps a new leader from placing everything on the first nodes that report.
func (c *Core) updateWarmup() {
	if c.isWarm {
		return
	}
	expectedHosts := len(c.hosts) - c.Machines.GetCounts().ConfirmedDown
	if c.counts.connectedHosts >= min(max(expectedHosts, 1), sufficientHostCount) {
		c.enableScheduling()
	} else if 2*c.counts.connectedHosts > expectedHosts && !c.hasHostMajority {
		c.hasHostMajority = true
		c.clock.Schedule(c.clock.Now().Add(lateHostDelay), c.enableScheduling)
	}
	if 100*c.counts.connectedHosts < 99*expectedHosts {
		return
	}
	for _, s := range c.storage.GetStores().Values() {
		if !s.IsRemoved && !s.IsConnected() {
			return
		}
	}
	c.finishWarmup()
}

func (c *Core) finishWarmup() {
	c.isWarm = true
	c.enableScheduling()
	// The waves reserve their destinations before any waiting call can take that memory.
	c.scheduler.QueueOpenWaves()
	c.config.Sink.Notify(Topic{IsWarmup: true})
}

func (c *Core) enableScheduling() {
	if !c.isSchedulingEnabled {
		c.isSchedulingEnabled = true
		c.scheduler.RequeueUnplacedVMs()
	}
}

// newID returns a random id that is not zero.
func (c *Core) newID() uint64 { return max(c.config.Random.Uint64(), 1) }
