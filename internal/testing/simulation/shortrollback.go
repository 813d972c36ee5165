//go:build testhooks

package simulation

import (
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// abandonDelay is how long the operator waits before giving up a lost directory. It
// exceeds every other fault, so a wait that needs no operator has ended by then.
const abandonDelay = 20 * time.Second

// armShortRollback keeps writes from one voter, and makes the completion of the next one trigger rollBackLastWrite.
func (w *world) armShortRollback() bool {
	config := w.members.drawLatestConfig()
	if config == nil || len(w.oracle.runningGuests) == 0 || w.faults.hasReplicaLoss {
		return false
	}
	slots := w.Random.Perm(len(config.Members))
	w.takeStoreSnapshot(w.GetNode(config.Members[slots[0]].Node))
	w.loseNextWrite(config.Members[slots[1]].Node, w.GetNode(config.Members[slots[2]].Node))
	return true
}

// loseNextWrite needs a running guest, and a snapshot of the voter other than lagging and holder.
func (w *world) loseNextWrite(lagging string, holder *storetest.Node) {
	const duration = 100 * time.Millisecond
	w.network.slowDownRoute(w.oracle.runningGuests[0].host.name, lagging, time.Second, true)
	w.faults.shortRollbackEndTime, w.faults.shortRollbackHolder = w.Now()+duration, holder
	w.forceWrites(1 + w.Random.IntN(2))
}

// rollBackLastWrite cuts the power of the host and of both nodes that have the write which
// has just completed. The first returns at once without it, and the other later.
func (w *world) rollBackLastWrite() {
	running, holder := w.oracle.runningGuests, w.faults.shortRollbackHolder
	if len(running) == 0 || w.faults.isSettling || !w.restoreStoreSnapshot(time.Millisecond) {
		return
	}
	w.cutHostPower(running[0].host)
	duration := w.DrawDuration(0, 2*storeDeadAfter+3*time.Second)
	w.crashStore(holder, duration)
	w.faults.readOnlyEndTime = w.Now() + duration
	switch w.Random.IntN(3) {
	case 0:
		w.scheduleFaultEnd(duration, func() { w.network.slowDownRoute("", holder.Name, w.drawFaultDuration(), false) })
	case 1:
		w.scheduleFaultEnd(duration+w.DrawDuration(0, 2*storetest.RedialDelay), func() { w.crashStore(holder, 3*time.Second) })
	}
}

// restartRolledBackStore lets a node that was rolled back fail at more starts than its history of boots has entries.
func (w *world) restartRolledBackStore() bool {
	if !w.rollBackStore() {
		return false
	}
	node := w.faults.rolledBackNode
	for range wire.MaxBootCount + 1 {
		node.Start()
		_, err := node.Engine.Commit()
		w.checkError("commit the boot", err)
		node.Crash()
	}
	return true
}

// revealRollback rebuilds a node whose rollback is still undetected, once the reads have been checked. A peer that
// shares no segment with it now could otherwise reveal it much later, together with the loss of another node.
func (w *world) revealRollback() {
	if node := w.faults.rolledBackNode; node != nil && !w.hasFailed() && node.IsRunning() && w.getIncarnation(node) == w.faults.rolledBackIncarnation {
		w.revokeVote(node)
		w.waitUntilSettled()
	}
}

// getIncarnation returns that of the node's latest Hello.
func (w *world) getIncarnation(node *storetest.Node) uint64 {
	hellos := w.getStoreMachine(node).hellos
	if len(hellos) == 0 {
		return 0
	}
	return hellos[len(hellos)-1].hello.Position.Incarnation
}

func (w *world) recordLostDirectory(node *storetest.Node) {
	w.faults.lostNode, w.faults.abandonTime = node, w.Now()+abandonDelay
}

// abandonLostStore gives up the lost directory if a restarted replica still waits.
func (w *world) abandonLostStore() {
	f := &w.faults
	if f.lostNode == nil || w.Now() < f.abandonTime {
		return
	}
	f.abandonTime = w.Now() + time.Second
	if w.mayLackUserState() && slices.ContainsFunc(w.Nodes, hasUnverifiedReplica) {
		w.abandonStore(f.lostNode.Name)
	}
}

// mayLackUserState reports whether the documented condition for "store abandon" can hold. It cannot while the
// first boot runs and its host holds the disk: that host verifies each restarted replica, so the wait must end by itself.
func (w *world) mayLackUserState() bool {
	return len(w.oracle.boots) > 1 || !slices.ContainsFunc(w.oracle.runningGuests, func(g *guest) bool { return g.getBoot().epoch == w.oracle.heldEpoch })
}

func (w *world) abandonStore(name string) {
	if w.callAPI("abandon "+name, func(leader *core.Core) error {
		return getError(leader.AbandonStore(&apiv1.AbandonStoreRequest{Name: name}))
	}) {
		w.incrementCount("abandoned-store")
	}
}

func hasUnverifiedReplica(node *storetest.Node) bool {
	return node.IsRunning() && slices.ContainsFunc(node.Replica.ListReports(), func(report replica.Report) bool { return report.IsUnverified })
}
