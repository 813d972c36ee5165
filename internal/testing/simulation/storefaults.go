//go:build testhooks

package simulation

import (
	"errors"
	"slices"
	"time"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/storetest"
)

// storeFaultState is what the faults of the store exclude or leave to be undone.
// Each settled state resets it.
type storeFaultState struct {
	// hasReplicaLoss limits the loss of a node's data to one. No other fault is limited.
	hasReplicaLoss, hasStoreRollback bool
	hasRemoval, hasEtcdRestore       bool
	// destroyedNode stays down until the cluster has shown that it does not need it.
	destroyedNode *storetest.Node
	// rolledBackNode may lack what it has acknowledged.
	rolledBackNode        *storetest.Node
	rolledBackIncarnation uint64
	copiedSource          *copiedSourceRollback
	// lostNode has lost a directory that will not return. The operator gives it up from abandonTime on.
	lostNode    *storetest.Node
	abandonTime time.Duration
	// shortRollbackEndTime is when an armed short rollback expires.
	shortRollbackEndTime time.Duration
	// shortRollbackHolder keeps the write that the short rollback loses.
	shortRollbackHolder *storetest.Node
}

// storeMachine is the state of one node that outlasts its processes.
type storeMachine struct {
	isUnmounted, hasDamagedMetadata bool
	// hellos and commands are the latest that the node has sent and received, for faults that repeat them.
	hellos   []sentHello
	commands []*nodepb.StoreCommand
}

func (w *world) getStoreMachine(node *storetest.Node) *storeMachine {
	return &w.storeMachines[slices.Index(w.Nodes, node)]
}

// drawStore favours the members of the latest configuration.
func (w *world) drawStore() *storetest.Node {
	if config := w.members.drawLatestConfig(); config != nil && w.DrawChance(0.7) {
		return w.GetNode(drawChoice(w.Scheduler, config.ListMembers()...).Node)
	}
	return drawChoice(w.Scheduler, w.Nodes...)
}

// injectIntoStores injects a fault into up to three nodes at once.
func (w *world) injectIntoStores(inject func(*storetest.Node) bool) (isInjected bool) {
	for range 1 + w.Random.IntN(3) {
		isInjected = inject(w.drawStore()) || isInjected
	}
	return isInjected
}

func (w *world) stopStore(node *storetest.Node) {
	w.recordEvent("%s loses power", node.Name)
	node.Crash()
	w.controller.closeSessions(func(s *session) bool { return s.name == node.Name })
}

func (w *world) startStore(node *storetest.Node) {
	if node != w.faults.destroyedNode {
		node.Start()
	}
}

// crashStore is a power loss of node, which starts again after duration.
func (w *world) crashStore(node *storetest.Node, duration time.Duration) {
	w.stopStore(node)
	w.scheduleFaultEnd(duration, func() { w.startStore(node) })
}

// scheduleFaultEnd keeps the cluster from settling until undo has run.
func (w *world) scheduleFaultEnd(delay time.Duration, undo func()) {
	w.faults.lastingCount++
	w.Schedule(delay, func() {
		w.faults.lastingCount--
		undo()
	})
}

func (w *world) crashStores() bool {
	nodes := []*storetest.Node{w.drawStore()}
	if w.DrawChance(0.2) {
		nodes = w.Nodes
	}
	hasCrashed := false
	for _, node := range nodes {
		if node.IsRunning() {
			hasCrashed = true
			w.crashStore(node, w.drawFaultDuration())
		}
	}
	return hasCrashed
}

// crashStoreUntilDead keeps a node down until the controller may replace it.
func (w *world) crashStoreUntilDead() bool {
	w.crashStore(w.drawStore(), storeDeadAfter+time.Second+w.drawFaultDuration())
	return true
}

// permitReplicaLoss allows the loss of one node's data, at any step of any move.
func (w *world) permitReplicaLoss(node *storetest.Node) bool {
	f := &w.faults
	if f.hasReplicaLoss || w.profile.hasCorruption || w.profile.maxSealCount != 0 || w.getStoreMachine(node).isUnmounted {
		return false
	}
	f.hasReplicaLoss = true
	return true
}

func (w *world) wipeRandomStore() bool { return w.wipeStore(w.drawStore(), w.drawFaultDuration()) }

func (w *world) wipeStore(node *storetest.Node, duration time.Duration) bool {
	if !w.permitReplicaLoss(node) {
		return false
	}
	w.crashStore(node, duration)
	node.Wipe()
	w.recordLostDirectory(node)
	return true
}

func (w *world) destroyStore() bool {
	node := w.drawStore()
	if !w.wipeStore(node, 0) {
		return false
	}
	w.faults.destroyedNode = node
	return true
}

// rollBackStore restores a snapshot, or takes one.
func (w *world) rollBackStore() bool {
	f := &w.faults
	if f.storeSnapshot == nil || f.storeSnapshotBoot != len(w.oracle.boots) && w.DrawChance(0.5) {
		w.takeStoreSnapshot(w.drawStore())
		return false
	}
	return w.restoreStoreSnapshot(w.drawFaultDuration())
}

func (w *world) takeStoreSnapshot(node *storetest.Node) {
	f := &w.faults
	if f.storeSnapshot = nil; !f.hasWrongConfirmation && !w.getStoreMachine(node).isUnmounted {
		f.storeSnapshotNode, f.storeSnapshotBoot, f.storeSnapshot = node, len(w.oracle.boots), node.FileSystem.Clone()
		f.storeSnapshot.SetCapacity(0)
		w.controller.positionFiles[f.storeSnapshot] = w.controller.positionFiles[node.FileSystem]
	}
}

// restoreStoreSnapshot refuses if the controller, the only witness of promises, can have lost
// its positions, or if a deposed host may run.
func (w *world) restoreStoreSnapshot(duration time.Duration) bool {
	f := &w.faults
	if f.storeSnapshot == nil || f.hasWrongConfirmation || f.hasEtcdRestore || !w.permitReplicaLoss(f.storeSnapshotNode) {
		return false
	}
	incarnation := w.getIncarnation(f.storeSnapshotNode)
	w.crashStore(f.storeSnapshotNode, duration)
	w.recordEvent("%s is rolled back", f.storeSnapshotNode.Name)
	f.storeSnapshotNode.RollBack(f.storeSnapshot)
	// The snapshot may be of an earlier directory, or of one that is empty or looks so after damage.
	if opened, err := w.openSnapshot(); err != nil || opened.GetNodeState().Incarnation != incarnation || opened.GetDamage().LostCommitCount > 0 {
		w.recordLostDirectory(f.storeSnapshotNode)
	}
	w.controller.positionFiles[f.storeSnapshotNode.FileSystem] = w.controller.positionFiles[f.storeSnapshot]
	f.storeSnapshot, f.hasStoreRollback, f.rolledBackNode, f.rolledBackIncarnation = nil, true, f.storeSnapshotNode, incarnation
	return true
}

func (w *world) openSnapshot() (*engine.Engine, error) {
	return engine.Open(w.faults.storeSnapshot.Clone(), engine.Options{FileBytes: engine.MinFileBytes, Random: w.Random.Uint64})
}

// unmountStores lets nodes run on empty directories, and then returns their data.
func (w *world) unmountStores() bool {
	return w.injectIntoStores(func(node *storetest.Node) bool {
		machine, mounted := w.getStoreMachine(node), node.FileSystem
		if machine.isUnmounted {
			return false
		}
		w.crashStore(node, time.Millisecond)
		w.recordEvent("%s loses its mount", node.Name)
		machine.isUnmounted, node.FileSystem = true, engine.NewMemoryFileSystem()
		w.scheduleFaultEnd(w.DrawDuration(0, storeDeadAfter+time.Second), func() {
			w.crashStore(node, w.drawFaultDuration())
			w.recordEvent("%s gets its mount back", node.Name)
			machine.isUnmounted, node.FileSystem = false, mounted
		})
		return true
	})
}

// swapDirectory is a wipe after which the old directory is put back, over any rebuild.
func (w *world) swapDirectory() bool {
	node := w.drawStore()
	original := node.FileSystem
	if !w.wipeStore(node, time.Millisecond) {
		return false
	}
	substitute := node.FileSystem
	w.scheduleFaultEnd(w.DrawDuration(0, 2*time.Second), func() {
		if node.FileSystem == substitute {
			w.crashStore(node, w.drawFaultDuration())
			w.recordEvent("%s gets its old directory back", node.Name)
			node.FileSystem = original
		}
	})
	return true
}

// damageMetadata flips a bit or zeroes a page, which the engine must reconstruct.
// Each node gets one such fault, since two may hit one parity group.
func (w *world) damageMetadata() bool {
	return w.injectIntoStores(func(node *storetest.Node) bool {
		machine := w.getStoreMachine(node)
		if machine.hasDamagedMetadata || w.profile.hasCorruption && node == w.Nodes[0] {
			return false
		}
		machine.hasDamagedMetadata = true
		w.crashStore(node, w.drawFaultDuration())
		node.FileSystem.CorruptMetadata(w.Random, w.Random.IntN(2))
		return true
	})
}

// destroyMetadata zeroes more pages than the engine can reconstruct.
func (w *world) destroyMetadata() bool {
	node := w.drawStore()
	if w.getStoreMachine(node).hasDamagedMetadata {
		return false
	}
	// Damage at the end of the log is a rollback.
	if w.takeStoreSnapshot(node); w.faults.storeSnapshot == nil {
		return false
	}
	w.faults.storeSnapshot.CorruptMetadata(w.Random, 2+w.Random.IntN(6))
	// The daemon does not start without a superblock.
	_, err := w.openSnapshot()
	isInjected := !errors.Is(err, engine.ErrCorruptLog) && w.restoreStoreSnapshot(w.drawFaultDuration())
	w.faults.storeSnapshot, w.getStoreMachine(node).hasDamagedMetadata = nil, isInjected
	return isInjected
}

// fillStores takes all free space from nodes, most of which then restart.
func (w *world) fillStores() bool {
	return w.injectIntoStores(func(node *storetest.Node) bool {
		if w.DrawChance(0.7) {
			w.crashStore(node, time.Millisecond)
		}
		w.fillStore(node, w.DrawDuration(0, 3*time.Second))
		return true
	})
}

func (w *world) fillStore(node *storetest.Node, duration time.Duration) {
	w.recordEvent("%s is full", node.Name)
	node.SetFull(true)
	filled := node.FileSystem
	w.scheduleFaultEnd(duration, func() {
		filled.SetCapacity(0)
		node.SetFull(false)
	})
}

// corruptBlock damages only the first node, so an intact copy always exists.
func (w *world) corruptBlock() bool {
	if !w.profile.hasCorruption || w.oracle.lastBlockValue == 0 {
		return false
	}
	block := make([]byte, vdisk.BlockBytes)
	fillWords(block, w.oracle.lastBlockValue)
	return w.Nodes[0].FileSystem.CorruptData(block) > 0
}

// armLastCommitCorruption keeps writes from one store, and makes the completion of
// the next one trigger corruptLastCommit.
func (w *world) armLastCommitCorruption() bool {
	const duration = 100 * time.Millisecond
	if !w.profile.hasCorruption || len(w.oracle.runningGuests) == 0 {
		return false
	}
	g := w.oracle.runningGuests[0]
	w.network.slowDownRoute(g.host.name, drawChoice(w.Scheduler, w.Nodes[1:]...).Name, duration, true)
	w.faults.lastCommitCorruptionEndTime = w.Now() + duration
	g.getBoot().forcedWriteCount = 1 + w.Random.IntN(2)
	w.addDemand(2)
	return true
}

// corruptLastCommit damages the write that has just completed on the first node,
// and cuts the power of that node and of the host, the only witness of its commit.
func (w *world) corruptLastCommit() {
	running := w.oracle.runningGuests
	if len(running) == 0 || !w.Nodes[0].IsRunning() || !w.corruptBlock() {
		return
	}
	w.crashStore(w.Nodes[0], time.Millisecond)
	w.cutHostPower(running[0].host)
}

// strandWrites lets a few writes reach only one store for a long time, and then
// takes away that store's disk or the guest. Independent faults rarely line up
// like this, and it is the case that seals and configuration versions exist for.
func (w *world) strandWrites() bool {
	const minDuration, maxDuration = 100 * time.Millisecond, 500 * time.Millisecond
	if len(w.oracle.runningGuests) == 0 {
		return false
	}
	g, receiver := w.oracle.runningGuests[0], w.drawStore()
	for _, node := range w.Nodes {
		if node != receiver {
			w.network.slowDownRoute(g.host.name, node.Name, w.DrawDuration(minDuration, maxDuration), true)
		}
	}
	g.getBoot().forcedWriteCount, w.faults.readOnlyEndTime = 2, w.Now()+maxDuration
	w.addDemand(2)
	for range 8 {
		w.Schedule(w.DrawDuration(minDuration, maxDuration), func() { w.addDemand(2) })
	}
	w.scheduleFault(w.DrawDuration(0, 4*w.profile.storeConditions.MaxDelay+w.profile.maxCommitDelay), func() {
		if w.DrawChance(0.6) && w.wipeStore(receiver, time.Millisecond) {
			// The host keeps its old configuration.
			w.network.cutRoute(controllerName, g.host.name, w.DrawDuration(minDuration, maxDuration))
			return
		}
		duration := w.DrawDuration(0, maxDuration)
		w.network.cutRoute(drawChoice(w.Scheduler, "", "", g.host.name), receiver.Name, duration)
		w.killRunningGuest()
		w.scheduleFault(duration-w.DrawDuration(0, storetest.RedialDelay), w.killRunningGuest)
	})
	return true
}
