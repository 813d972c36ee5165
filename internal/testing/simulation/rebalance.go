//go:build testhooks

package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/replica"
)

const (
	rebalanceHandoffCount = 5
	// failedMoveBackoff is how long the controller rebalances nothing to a node on which a move has failed.
	failedMoveBackoff = 5 * time.Minute
	// During a rebalance every node reports reportedCapacityBytes, and a full one also otherDiskBytes of data.
	reportedCapacityBytes = 1 << 40
	otherDiskBytes        = reportedCapacityBytes / 2
)

// rebalanceStores makes the voters of one segment report the data of other disks, so that the controller
// moves replicas to the remaining nodes. Handoffs and their faults start with the first proposal.
func (w *world) rebalanceStores() {
	if len(w.Nodes) == vdisk.ReplicaCount {
		return
	}
	config := w.members.drawLatestConfig()
	isEmptyVoter := func(d *storeDaemon) bool {
		return d.reports[config.Index].GetLiveBytes() == 0 && slices.ContainsFunc(config.Members[:], func(member vdisk.Member) bool { return member.Node == d.name })
	}
	// An empty segment does not move. Nor does one whose voter's directory from before a restore is still awaited.
	if slices.ContainsFunc(w.stores, isEmptyVoter) || slices.ContainsFunc(config.Members[:], w.isDirectoryAwaited) {
		return
	}
	w.recordEvent("the voters of segment %d report more data than the other nodes", config.Index)
	for _, member := range config.Members {
		w.fullStores = append(w.fullStores, member.Node)
	}
	proposalCount := w.result.Counts["proposal"]
	w.faults.isSettling = true
	w.network.setConditions(faultFreeConditions, faultFreeConditions)
	hasStarted := func() bool {
		for _, d := range w.stores {
			d.recordChange()
		}
		return w.result.Counts["proposal"] > proposalCount
	}
	for endTime := w.Now() + failedMoveBackoff; w.Now() < endTime && !w.hasFailed() && !hasStarted(); {
		w.RunUntil(replica.TickInterval, w.hasFailed)
	}
	w.waitUntil("a rebalance has started", hasStarted)
	w.incrementCount("rebalance")
	w.faults.isSettling, w.faults.membershipFaultBudget = false, 4
	w.network.setConditions(w.profile.storeConditions, w.profile.hostConditions)
	w.moveVMUntil(w.result.Counts["handoff"] + rebalanceHandoffCount)
	w.fullStores = nil
	w.settleCluster(true)
}

// addSizes adds the capacity and the data that the node reports during rebalanceStores.
func (d *storeDaemon) addSizes(heartbeat *nodepb.StoreHeartbeat) {
	if d.fullStores != nil {
		heartbeat.CapacityBytes = reportedCapacityBytes
	}
	if slices.Contains(d.fullStores, d.name) {
		heartbeat.LiveBytes = new(heartbeat.GetLiveBytes() + otherDiskBytes)
	}
}

func (w *world) isDirectoryAwaited(member vdisk.Member) bool {
	stored := &record.Store{Name: member.Node}
	w.checkError("decode a store's record", proto.Unmarshal(w.controller.etcd.records[stored.GetKey()], stored))
	return stored.AwaitedIncarnation != 0
}
