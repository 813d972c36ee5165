//go:build testhooks

package simulation

import (
	"syscall"
	"time"

	"drainless/internal/rpc/vdisk"
)

// failStoreReads makes the reads of one node or of all nodes fail for a while, sometimes during a recovery.
func (w *world) failStoreReads() bool {
	readError, duration, nodes := drawChoice(w.Scheduler, syscall.EIO, syscall.ENOMEM), w.drawFaultDuration(), w.Nodes
	if w.DrawChance(0.5) {
		nodes = nodes[w.Random.IntN(len(nodes)):][:1]
	}
	for _, node := range nodes {
		if files := node.FileSystem; node.IsRunning() {
			w.recordEvent("the reads of %s fail with %v", node.Name, readError)
			files.SetReadError(readError)
			w.scheduleFaultEnd(duration, func() { files.SetReadError(nil) })
		}
	}
	if w.DrawChance(0.3) {
		w.killRunningGuest()
	}
	return true
}

// replaceLastIntactCopy lets writes reach only the first node and one other, corrupts the
// latest on the first, and replaces the other while it is down.
func (w *world) replaceLastIntactCopy() bool {
	const writeDuration = 100 * time.Millisecond
	if !w.profile.hasCorruption || len(w.Nodes) == vdisk.ReplicaCount {
		return false
	}
	holderIndex := 1 + w.Random.IntN(2)
	holder, lagging := w.Nodes[holderIndex], w.Nodes[3-holderIndex]
	w.crashStore(lagging, writeDuration)
	w.addDemand(2)
	w.scheduleFault(writeDuration-time.Microsecond, func() {
		if w.corruptBlock() {
			w.crashStore(holder, 3*w.profile.maxFaultDuration+w.drawFaultDuration())
			w.removeNode(holder)
		}
	})
	return true
}

// loseRefusedWrites fills two voters, so that only the third accepts writes. The host and all three then lose
// power, and the third loses its disk at about the time of the next cold start.
func (w *world) loseRefusedWrites() bool {
	const writeDuration, fullDuration = 200 * time.Millisecond, 4 * time.Second
	config := w.members.drawLatestConfig()
	if config == nil || len(w.oracle.runningGuests) == 0 || w.faults.hasReplicaLoss {
		return false
	}
	h, slots := w.oracle.runningGuests[0].host, w.Random.Perm(len(config.Members))
	for _, slot := range slots[1:] {
		w.fillStore(w.GetNode(config.Members[slot].Node), fullDuration)
	}
	w.forceWrites(48)
	w.scheduleFault(writeDuration, func() {
		w.cutHostPower(h)
		for _, member := range config.Members {
			w.crashStore(w.GetNode(member.Node), time.Millisecond)
		}
	})
	w.scheduleFault(w.DrawDuration(writeDuration, fullDuration), func() { w.wipeStore(w.GetNode(config.Members[slots[0]].Node), time.Millisecond) })
	return true
}
