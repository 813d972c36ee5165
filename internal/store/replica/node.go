// Package replica is a store node's side of the store protocol: the fence,
// grants, seals and membership of each segment, repair between peers, and the
// detection of a rolled-back disk. It is a deterministic state machine over an
// engine.Engine. No reply leaves before the state that it depends on is durable.
//
// Each segment has one mutex, which makes a check and its mutation of the engine
// one atomic step. The lock order is repairer.mutex, Node.segmentMutex,
// segment.mutex, witness.mutex, then the others, none of which nests.
package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// TickInterval is the period at which a node calls Tick.
const TickInterval = 20 * time.Millisecond

// Recorder receives the history of a node. *history.ReplicaWriter implements it.
type Recorder interface {
	RecordWrite(vdisk.RecordedReplica, vdisk.RecordedWrite)
	RecordFence(vdisk.RecordedReplica)
}

// RecoveryRecorder is a Recorder that also receives the state of each replica at a start.
// A power loss can fall between the commit of a fence and its RecordFence.
type RecoveryRecorder interface {
	RecordRecovery(vdisk.RecordedReplica)
}

// Config has the dependencies of a Node. Its functions may be called with locks
// held, so they must neither block nor call the Node.
type Config struct {
	Name     string
	Engine   *engine.Engine
	Verifier vdisk.Verifier
	// Dial opens the link to a peer. It has the same contract as a host's links.
	Dial   wire.Dialer
	Now    func() time.Duration
	Random func() uint64
	// RequestCommit asks for Engine.Commit, followed by Node.NotifyDurable.
	RequestCommit func()
	// OnIncarnation reports that the node found itself rolled back and that its
	// new incarnation is durable. The controller needs a new Hello. It may be nil.
	OnIncarnation func()
	// OnReport announces that a changed Report is durable. It may be nil.
	OnReport func()
	// RunReads takes reads that need I/O, and must call Run of each once, on any
	// goroutine. It is called with no lock held and may block, but must not keep
	// the slice. If it is nil, Handle reads inline.
	RunReads func(...engine.ReadJob)
	// OnReadFinished is called by each Run, with no lock held, once GetReadingBytes has fallen. It may be nil.
	OnReadFinished func()
	// LoadRepairReads may load the pages of a pull's reads ahead of their Finish. AdmitRepairWrite
	// delays the storing of a pull's reply. Both are called with no lock held, and may block or be nil.
	LoadRepairReads  func([]engine.PendingRead)
	AdmitRepairWrite func(payloadBytes int)
	// StopRecord is the result of an earlier process's BuildStopRecord, or nil.
	StopRecord []byte
	// Recorder and Logger may be nil.
	Recorder Recorder
	Logger   *slog.Logger
	// RepairBytesPerSecond limits what the node copies from its peers. Zero is no limit.
	RepairBytesPerSecond int64
	// ScrubBytesPerSecond is the lowest rate of background verification. Zero disables it.
	ScrubBytesPerSecond int64
	// ScrubInterval is the pause between two passes of the scrub. Zero selects
	// DefaultScrubInterval.
	ScrubInterval time.Duration
	// MaxSealCount bounds a segment's chain of seals. Zero selects defaultMaxSealCount.
	MaxSealCount int
	// MissingBlockTimeout replaces the constant of that name unless it is zero.
	MissingBlockTimeout time.Duration
}

// Node has the replicas of one store node. It is safe for concurrent use.
type Node struct {
	config Config
	engine *engine.Engine

	segmentMutex sync.RWMutex
	segments     map[engine.SegmentKey]*segment
	deletedDisks map[vdisk.ID]bool

	// segmentPosition is the position of the latest mutation of any segment.
	segmentPosition atomic.Uint64
	// snapshotBytes is the sum of the RetainedBytes in the latest reports of snapshots.
	snapshotBytes atomic.Uint64
	durability    durability
	grants        grantCache
	witness       witness
	succession    succession
	repairer      repairer
	scrubber      scrubber
	// changedSegments waits for the repairer, and changedReports for TakeChangedReports.
	changedSegments, changedReports lockedList[*segment]
	hostOutages                     hostOutageList
	uncompared                      uncomparedList
	// deletionReports wait for the next heartbeat.
	deletionReports lockedList[*nodepb.SegmentReport]

	// readingBytes is the sum of Connection.readingBytes.
	readingBytes atomic.Int64

	acceptedWriteCount, staleWriteCount, fenceCount atomic.Uint64
	repairedBlockCount, corruptBlockCount           atomic.Uint64
}

// New loads the replicas from the engine, and commits a record of this boot.
func New(config Config) (*Node, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	n := &Node{
		config: config, engine: config.Engine,
		segments: map[engine.SegmentKey]*segment{}, deletedDisks: map[vdisk.ID]bool{},
	}
	n.repairer.initialize(n)
	n.scrubber.initialize(n)
	if err := n.witness.load(n); err != nil {
		return nil, fmt.Errorf("load the metadata of store node %q: %w", config.Name, err)
	}
	n.succession.load(&n.witness, config.StopRecord)
	if err := n.loadSegments(); err != nil {
		return nil, err
	}
	position, err := n.engine.Commit()
	if err != nil {
		return nil, err
	}
	n.durability.position.Store(position)
	return n, nil
}

// Close closes the links to the peers.
func (n *Node) Close() { n.repairer.close() }

// Tick advances repair and position reports. It may read from the disk.
// It returns false if the node has no such work left until its next message.
func (n *Node) Tick() bool {
	now := n.config.Now()
	n.applyStopRecord()
	isRepairing := n.repairer.tick(now)
	hasUnsavedPositions := n.witness.tick(now)
	hasHostOutage := n.hostOutages.expireReports(now)
	n.commitSegments()
	return isRepairing || hasUnsavedPositions || hasHostOutage
}

// Counters are totals since the process started.
type Counters struct {
	AcceptedWriteCount uint64
	StaleWriteCount    uint64
	FenceCount         uint64
	RepairedBlockCount uint64
	CorruptBlockCount  uint64
}

// GetCounters returns the current totals.
func (n *Node) GetCounters() Counters {
	return Counters{
		AcceptedWriteCount: n.acceptedWriteCount.Load(),
		StaleWriteCount:    n.staleWriteCount.Load(),
		FenceCount:         n.fenceCount.Load(),
		RepairedBlockCount: n.repairedBlockCount.Load(),
		CorruptBlockCount:  n.corruptBlockCount.Load(),
	}
}

func (n *Node) findSegment(key engine.SegmentKey) *segment {
	n.segmentMutex.RLock()
	defer n.segmentMutex.RUnlock()
	return n.segments[key]
}

// listSegments returns the segments ordered by key.
func (n *Node) listSegments() []*segment {
	n.segmentMutex.RLock()
	segments := make([]*segment, 0, len(n.segments))
	for _, s := range n.segments {
		segments = append(segments, s)
	}
	n.segmentMutex.RUnlock()
	slices.SortFunc(segments, func(a, b *segment) int { return a.key.Compare(b.key) })
	return segments
}

// lockedList passes segments from the I/O path to background work.
type lockedList[T any] struct {
	mutex sync.Mutex
	items []T
}

func (l *lockedList[T]) add(item T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = append(l.items, item)
}

func (l *lockedList[T]) takeAll() []T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	items := l.items
	l.items = nil
	return items
}
