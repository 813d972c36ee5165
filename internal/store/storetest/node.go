package storetest

import (
	"cmp"
	"errors"
	"fmt"

	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
)

// Node is one store node. Engine and Replica are nil while it is down.
type Node struct {
	Name       string
	FileSystem *engine.MemoryFileSystem
	Engine     *engine.Engine
	Replica    *replica.Node

	cluster *Cluster
	process *process
	admission
	// stopRecord is that of the last Stop. It outlasts every rollback, as one in a copied directory does.
	stopRecord []byte

	isCommitScheduled, isTickScheduled bool
	isCommitStalled                    bool
	startCount                         int
}

// IsRunning reports whether the node has a process.
func (n *Node) IsRunning() bool { return n.Replica != nil }

// Start boots the node from its disk, unless it is running. It panics if the
// disk cannot be opened.
func (n *Node) Start() {
	if n.IsRunning() {
		return
	}
	c := n.cluster
	options := engine.Options{FileBytes: cmp.Or(c.config.FileBytes, engine.MinFileBytes), Random: c.Random.Uint64}
	if n.startCount++; c.config.HasPagedIndexes && n.startCount%3 != 0 {
		options.IndexCacheBytes = 1
	}
	opened, err := engine.Open(n.FileSystem, options)
	if err != nil {
		panic(fmt.Errorf("open the engine of %s: %w", n.Name, err))
	}
	n.Engine, n.process = opened, &process{name: n.Name, role: replica.RoleStore, afterReceive: n.ScheduleTick}
	n.isCommitScheduled, n.isTickScheduled, n.isCommitStalled, n.session = false, false, false, nil
	config := replica.Config{
		Name: n.Name, Engine: opened, Verifier: Verify, Dial: c.Network.newDialer(n.process),
		Now: c.Now, Random: c.Random.Uint64, RequestCommit: n.scheduleCommit, OnIncarnation: c.Authority.scheduleReconcile,
		OnReport: c.Authority.scheduleReconcile, StopRecord: n.stopRecord,
	}
	if c.config.ConfigureNode != nil {
		c.config.ConfigureNode(&config)
	}
	if n.Replica, err = replica.New(config); err != nil {
		panic(fmt.Errorf("load the replicas of %s: %w", n.Name, err))
	}
	n.ScheduleTick()
	c.Authority.admitNode(n)
	c.Authority.scheduleReconcile()
}

// Crash is a power loss: the node stays down, without its unsynced writes.
func (n *Node) Crash() {
	if !n.IsRunning() {
		return
	}
	n.process.isDead, n.Engine, n.Replica = true, nil, nil
	n.FileSystem.Crash(n.cluster.Random)
	n.cluster.Network.breakUnreachableLinks()
}

// Stop is an orderly stop.
func (n *Node) Stop() {
	if !n.IsRunning() {
		return
	}
	if _, err := n.Engine.Commit(); err == nil {
		n.stopRecord = n.Replica.BuildStopRecord()
	}
	n.Crash()
}

// Wipe crashes the node and empties its disk.
func (n *Node) Wipe() { n.RollBack(engine.NewMemoryFileSystem()) }

// RollBack crashes the node and replaces its disk with a copy of snapshot, which
// comes from FileSystem.Clone.
func (n *Node) RollBack(snapshot *engine.MemoryFileSystem) {
	n.Crash()
	n.FileSystem = snapshot.Clone()
}

// SetFull limits the disk to its current size, or lifts the limit.
func (n *Node) SetFull(isFull bool) {
	var capacityBytes int64
	if isFull {
		capacityBytes = n.FileSystem.GetUsedBytes()
	}
	n.FileSystem.SetCapacity(capacityBytes)
	if n.IsRunning() {
		n.scheduleCommit() // The engine's maintenance notices new space.
	}
}

// SetCommitStalled stops or resumes making mutations durable.
func (n *Node) SetCommitStalled(isStalled bool) {
	n.isCommitStalled = isStalled
	n.scheduleCommit()
}

func (n *Node) scheduleCommit() {
	if n.isCommitScheduled {
		return
	}
	n.isCommitScheduled = true
	p := n.process
	n.cluster.Schedule(n.cluster.DrawDuration(0, n.cluster.config.MaxCommitDelay), func() {
		if !p.isDead {
			n.isCommitScheduled = false
			n.commit()
		}
	})
}

// commit crashes the node after an I/O error, as the daemon exits.
func (n *Node) commit() {
	if n.isCommitStalled {
		return
	}
	position, err := n.Engine.Commit()
	if err != nil {
		n.Crash()
		return
	}
	n.Replica.NotifyDurable(position)
	n.cluster.Authority.recordCommit(n)
	if hasWorked, err := n.Engine.Maintain(); hasWorked && !errors.Is(err, engine.ErrFull) {
		n.scheduleCommit()
	}
}

// ScheduleTick resumes the node's background work after a direct call of its Replica.
// Messages do that by themselves.
func (n *Node) ScheduleTick() {
	if n.isTickScheduled {
		return
	}
	n.isTickScheduled = true
	p := n.process
	n.cluster.Schedule(replica.TickInterval, func() {
		if p.isDead {
			return
		}
		n.isTickScheduled = false
		if isScrubbing := n.Replica.TickScrub(); n.Replica.Tick() || isScrubbing {
			n.ScheduleTick()
		}
	})
}
