//go:build testhooks

package simulation

import (
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

// The faults of this file change the members of a segment, or disturb such a change.

// reachMembershipStep follows each proposal and each new configuration that reaches a node.
func (w *world) reachMembershipStep() {
	f := &w.faults
	if f.isSettling {
		return
	}
	w.addDemand(w.Random.IntN(3))
	if f.membershipFaultBudget > 0 && w.DrawChance(w.profile.membershipFaultProbability) {
		f.membershipFaultBudget--
		w.Schedule(w.DrawDuration(0, drawChoice(w.Scheduler, 0, replica.TickInterval)), func() { w.injectFault(false) })
	}
}

// removeStore also returns another node to service, so that removals overlap and reverse.
func (w *world) removeStore() bool {
	return w.removeNode(w.drawStore())
}

func (w *world) removeNode(removed *storetest.Node) bool {
	if len(w.Nodes) == vdisk.ReplicaCount {
		return false
	}
	for _, node := range w.Nodes {
		if w.faults.hasRemoval && w.DrawChance(0.7) {
			w.addNode(node)
		}
	}
	w.faults.hasRemoval = true
	return w.callAPI("remove "+removed.Name, func(leader *core.Core) error {
		_, err := leader.RemoveStore(&apiv1.RemoveStoreRequest{Name: removed.Name})
		return err
	})
}

func (w *world) addNode(node *storetest.Node) {
	w.callAPI("add "+node.Name, func(leader *core.Core) error {
		_, err := leader.AddStore(&apiv1.AddStoreRequest{Name: node.Name})
		return err
	})
}

// disturbCopy starts a move during which the guest keeps writing, the members miss
// different writes, and the messages of the copy are late.
func (w *world) disturbCopy() bool {
	const duration = 1500 * time.Millisecond
	if w.Now() < w.network.lateRepairEndTime || !w.removeStore() {
		return false
	}
	w.network.lateRepairEndTime = w.Now() + duration
	for range w.Random.IntN(3) {
		w.slowDownHosts(drawChoice(w.Scheduler, w.Nodes...), duration, false)
	}
	for range 6 {
		w.scheduleFault(w.DrawDuration(0, duration), func() {
			w.slowDownHosts(w.drawStore(), w.DrawDuration(0, duration), w.DrawChance(0.5))
			w.forceWrites(1 + w.Random.IntN(2))
		})
	}
	for range w.Random.IntN(3) {
		w.scheduleFault(w.DrawDuration(0, duration), func() { w.injectFault(false) })
	}
	return true
}

func (w *world) slowDownHosts(node *storetest.Node, duration time.Duration, isWriteOnly bool) {
	for _, h := range w.hosts {
		w.network.slowDownRoute(h.name, node.Name, duration, isWriteOnly)
	}
}

func (w *world) forceWrites(writeCount int) {
	for _, g := range w.oracle.runningGuests {
		g.getBoot().forcedWriteCount = writeCount
	}
	w.addDemand(writeCount)
}

// rollBackSource completes writes on two voters only. It then rolls one back, out of
// reach of the hosts that alone can tell, and removes the other.
func (w *world) rollBackSource() bool {
	const duration = 2 * time.Second
	config := w.members.drawLatestConfig()
	if config == nil || len(w.Nodes) == vdisk.ReplicaCount || w.faults.hasReplicaLoss {
		return false
	}
	slots := w.Random.Perm(vdisk.ReplicaCount)
	getVoter := func(index int) *storetest.Node { return w.GetNode(config.Members[slots[index]].Node) }
	lagging, rolledBack, removed := getVoter(0), getVoter(1), getVoter(2)
	if !config.IsJoint() && (w.DrawChance(0.25) || w.profile.rollsBackOnlyCopiedSources) {
		return w.rollBackCopiedSource(rolledBack, removed)
	}
	w.takeStoreSnapshot(rolledBack)
	writeDuration := w.DrawDuration(0, 200*time.Millisecond)
	w.network.cutRoute(rolledBack.Name, controllerName, writeDuration)
	for _, peer := range w.Nodes {
		w.network.cutRoute(rolledBack.Name, peer.Name, writeDuration)
	}
	w.slowDownHosts(lagging, duration, true)
	if w.profile.isolatesRemovedSource {
		for _, peer := range w.Nodes {
			w.network.cutRoute(removed.Name, peer.Name, duration)
		}
	}
	w.scheduleFault(writeDuration/2, func() { w.forceWrites(2) })
	w.faults.readOnlyEndTime = w.Now() + duration
	w.scheduleFault(writeDuration, func() {
		if w.restoreStoreSnapshot(time.Millisecond) {
			w.slowDownHosts(rolledBack, drawChoice(w.Scheduler, 0, duration), false)
			w.removeNode(removed)
		}
	})
	return true
}

// voidCopiedWrites leaves writes on one node, and lets cold starts void them without
// that node. Meanwhile a move may copy them, in replies that arrive after the seal.
func (w *world) voidCopiedWrites() bool {
	const duration = 2 * time.Second
	if len(w.oracle.runningGuests) == 0 || w.Now() < w.network.lateRepairEndTime {
		return false
	}
	w.permitGuestLoss()
	host, receiver := w.oracle.runningGuests[0].host, w.drawStore()
	for _, node := range w.Nodes {
		if node != receiver {
			w.network.slowDownRoute(host.name, node.Name, duration/2, true)
		}
	}
	w.forceWrites(2)
	w.faults.readOnlyEndTime, w.network.lateRepairEndTime = w.Now()+4*duration, w.Now()+duration
	w.removeStore()
	w.scheduleFaultEnd(w.DrawDuration(0, 6*replica.TickInterval), func() {
		w.network.slowDownRoute("", receiver.Name, w.DrawDuration(0, duration), false)
		for index := range time.Duration(1 + w.Random.IntN(3)) {
			w.scheduleFaultEnd(index*duration/8, w.killRunningGuest)
		}
	})
	return true
}

// restoreEtcd gives the next leader stale records, or takes their backup.
func (w *world) restoreEtcd() bool {
	if w.faults.etcdBackup == nil {
		w.backUpEtcd()
		return false
	}
	return w.restoreEtcdBackup()
}

func (w *world) backUpEtcd() { w.faults.etcdBackup = w.controller.etcd.clone() }

func (w *world) restoreEtcdBackup() bool {
	f := &w.faults
	// The controller may be the only witness of a rollback.
	if f.etcdBackup == nil || f.hasStoreRollback {
		return false
	}
	w.restoreControllers(f.etcdBackup)
	f.etcdBackup = nil
	return true
}

// restoreDuringRemoval starts a removal of which the hosts learn nothing, and lets one
// of its commands trigger interruptRemoval.
func (w *world) restoreDuringRemoval() bool {
	const duration = 500 * time.Millisecond
	if w.backUpEtcd(); !w.removeStore() {
		return false
	}
	for _, h := range w.hosts {
		w.network.cutRoute(controllerName, h.name, duration)
	}
	w.faults.interruptionEndTime = w.Now() + duration
	return true
}

// interruptRemoval makes the controller forget a removal, and start another while
// the node that has received its latest command is cut off.
func (w *world) interruptRemoval(receiver string, isNewConfig bool) {
	f := &w.faults
	if f.isSettling || w.Now() >= f.interruptionEndTime || !w.DrawChance(0.05) && (!isNewConfig || w.DrawChance(0.3)) {
		return
	}
	if f.interruptionEndTime = 0; !w.restoreEtcdBackup() {
		return
	}
	duration := w.DrawDuration(0, time.Second)
	w.network.cutRoute(receiver, "", duration)
	w.controller.start()
	w.scheduleFault(maxRedialDelay, func() {
		if w.controller.term != nil && !w.waves.hasOpenHook() {
			w.confirmRecords()
		}
	})
	w.scheduleFault(2*maxRedialDelay+2*replica.TickInterval, func() {
		w.removeNode(drawChoice(w.Scheduler, w.GetNode(receiver), w.drawStore()))
	})
}

// settleStores undoes the operator's removals. A destroyed node returns empty only after
// the two intact replicas have served the guest and, given a spare node, filled a third.
func (w *world) settleStores() {
	f := &w.faults
	if f.hasRemoval || f.hasEtcdRestore {
		w.waitUntil("every store node is added", func() bool {
			if w.controller.hasPendingWrites() || !w.controller.takesCalls() {
				return false
			}
			stores, _ := w.controller.core.ListStores(&apiv1.ListStoresRequest{}) // The request is valid.
			isDone := true
			for _, store := range stores.Stores {
				if store.State == apiv1.StoreState_STORE_STATE_REMOVING || store.State == apiv1.StoreState_STORE_STATE_REMOVED {
					isDone = false
					w.addNode(w.GetNode(store.Name))
				}
			}
			return isDone
		})
	}
	destroyed := f.destroyedNode
	if destroyed == nil {
		return
	}
	w.waitUntil("the VM runs without "+destroyed.Name, w.isMigratable)
	w.addDemand(1)
	w.waitUntil("the disk is readable without "+destroyed.Name, func() bool { return w.isMigratable() && w.findGuestLeak() == "" })
	if len(w.Nodes) > vdisk.ReplicaCount {
		w.waitUntil(destroyed.Name+" is replaced", func() bool { return w.isMigratable() && w.isFullyReplicated() })
	}
	f.destroyedNode = nil
	destroyed.Start()
}

// isFullyReplicated reports whether the leader and the nodes agree that every
// segment has three current voters in one configuration without a learner.
func (w *world) isFullyReplicated() bool {
	if w.controller.core == nil || w.controller.core.GetClusterStatus().DegradedSegmentCount > 0 || len(w.members.segments) < w.getSegmentCount() {
		return false
	}
	for _, d := range w.stores {
		isConnected := d.getNode() != nil && d.session.isOpen() && w.controller.connected[d.name] == d.session
		if !isConnected && w.GetNode(d.name) != w.faults.destroyedNode {
			return false
		}
	}
	for _, seg := range w.members.segments {
		config := &seg.latest
		if config.IsJoint() || slices.ContainsFunc(config.Members[:], func(member vdisk.Member) bool {
			report := w.findReport(member, config)
			return !report.IsVoting || report.ConfigVersion != config.Version
		}) {
			return false
		}
	}
	return true
}
