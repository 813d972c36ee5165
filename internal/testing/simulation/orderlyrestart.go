//go:build testhooks

package simulation

import (
	"time"

	"drainless/internal/store/storetest"
)

// restartStoreInOrder stops node as SIGTERM does, and starts it after duration.
func (w *world) restartStoreInOrder(node *storetest.Node, duration time.Duration) {
	w.recordEvent("%s stops in order", node.Name)
	node.Stop()
	w.crashStore(node, duration)
}

// restartStoresInOrder restarts nodes beside a dead one, and may copy a stopped directory for a later rollback.
func (w *world) restartStoresInOrder() bool {
	if w.DrawChance(0.5) {
		w.crashStore(w.drawStore(), 2*time.Second+w.drawFaultDuration())
	}
	node := w.drawStore()
	w.restartStoreInOrder(node, w.drawFaultDuration())
	if w.faults.storeSnapshot == nil && w.DrawChance(0.5) {
		w.takeStoreSnapshot(node)
	}
	return true
}

// armStoppedCopyRollback is armShortRollback to a copy that has a stop record. Its successor's reports reach no peer that stays up.
func (w *world) armStoppedCopyRollback() bool {
	config := w.members.drawLatestConfig()
	if config == nil || len(w.oracle.runningGuests) == 0 || w.faults.hasReplicaLoss {
		return false
	}
	const startDuration = 1200 * time.Millisecond
	slots := w.Random.Perm(len(config.Members))
	node, lagging, holder := w.GetNode(config.Members[slots[0]].Node), config.Members[slots[1]].Node, w.GetNode(config.Members[slots[2]].Node)
	w.restartStoreInOrder(node, time.Millisecond)
	w.takeStoreSnapshot(node)
	w.network.cutRoute(node.Name, drawChoice(w.Scheduler, lagging, controllerName), startDuration)
	w.scheduleFault(w.DrawDuration(0, startDuration), func() {
		if len(w.oracle.runningGuests) > 0 && w.faults.storeSnapshotNode == node {
			w.loseNextWrite(lagging, holder)
		}
	})
	return true
}
