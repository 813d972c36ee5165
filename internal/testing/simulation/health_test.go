//go:build testhooks

package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

var healthSeedCount = flag.Uint64("health-seeds", 30, "number of seeds of TestHealthAndPermitsHaveEvidence")

const (
	// reportDelay covers an idle owner's next request, and the reports that follow.
	reportDelay = 15 * time.Second
	// maxUnreportedLag is how long after a partition a replica that lacks writes may count as healthy.
	maxUnreportedLag = time.Second
)

// cutHosts cuts every host from nodes, and returns the function that heals that.
func (w *world) cutHosts(nodes []*storetest.Node) (heal func()) {
	var cuts []*route
	for _, node := range nodes {
		for _, h := range w.hosts {
			cuts = append(cuts, w.network.addCut(h.name, node.Name))
		}
	}
	return func() {
		for _, cut := range cuts {
			w.network.removeCut(cut)
		}
	}
}

// checkHealthyReplicas requires that every voter has every completed write, unless a segment is degraded. The guest must be idle.
func (w *world) checkHealthyReplicas() {
	if w.controller.core == nil || w.controller.core.GetClusterStatus().DegradedSegmentCount > 0 {
		return
	}
	w.incrementCount("health.checked")
	for index, b := range w.members.blocks {
		location := w.getLayout().LocateRange(w.members.getDiskBlock(index), 1)
		config := &w.members.getSegment(uint32(location.SegmentIndex)).latest
		for _, member := range config.Members {
			var stored [1]engine.Block
			w.GetNode(member.Node).Engine.BeginRead(engine.SegmentKey{Disk: config.Disk, Index: config.Index}, engine.ViewHighest, location.FirstBlock, stored[:], nil)
			if stored[0].Version.Less(b.completed) {
				w.reportViolation(Membership, "no segment is degraded, and %s lacks the completed write %s", member.Node, b.completed)
			}
		}
	}
}

// stopPermittedStores stops every store node whose maintenance is granted, and requires that the guest's requests complete.
func (w *world) stopPermittedStores() {
	var stopped []*storetest.Node
	setMaintenance := func(node *storetest.Node, duration time.Duration) bool {
		return w.callAPI("set the maintenance of "+node.Name, func(leader *core.Core) error {
			return getError(leader.SetStoreMaintenance(&apiv1.SetStoreMaintenanceRequest{Name: node.Name, DurationNs: int64(duration)}))
		})
	}
	for _, index := range w.Random.Perm(len(w.Nodes)) {
		if setMaintenance(w.Nodes[index], time.Hour) {
			stopped = append(stopped, w.Nodes[index])
		}
		w.RunFor(w.DrawDuration(0, 20*time.Millisecond))
	}
	for _, node := range stopped {
		w.incrementCount("health.stopped")
		w.stopStore(node)
	}
	w.forceWrites(2)
	w.waitUntil("the guest's requests have completed", func() bool { return w.findGuestLeak() == "" })
	for _, node := range stopped {
		node.Start()
	}
	for _, node := range stopped {
		w.waitUntil("the maintenance has ended", func() bool { return setMaintenance(node, 0) })
	}
}

// lagBehindHandoff lets one voter miss the last writes of an epoch, and delays its catch-up.
func (w *world) lagBehindHandoff() {
	lagging := w.GetNode(drawChoice(w.Scheduler, w.members.drawLatestConfig().Members[:]...).Node)
	heal := w.cutHosts([]*storetest.Node{lagging})
	var peerCuts []*route
	for _, peer := range w.Nodes {
		peerCuts = append(peerCuts, w.network.addCut(peer.Name, lagging.Name))
	}
	w.requireGuestProgress()
	source := w.getVM().Host
	w.waitUntil("the VM has left "+source, func() bool {
		if w.isMigratable() && w.getVM().Host == source {
			w.migrateVM()
		}
		return w.isMigratable() && w.getVM().Host != source && w.findGuestLeak() == ""
	})
	w.RunFor(w.DrawDuration(replica.CompareDelay/2, replica.CompareDelay))
	filterPacket, endTime := w.Network.Filter, w.Now()+reportDelay
	w.Network.Filter = func(packet *storetest.Packet) storetest.Verdict {
		if packet.To == lagging.Name && packet.Message.Kind > wire.KindCompare && packet.Message.IsReply() {
			packet.Delay += max(0, endTime-w.Now())
		}
		return filterPacket(packet)
	}
	heal()
	for _, cut := range peerCuts {
		w.network.removeCut(cut)
	}
	for w.RunFor(2*time.Second + maxUnreportedLag); w.Now() < endTime+time.Second && !w.hasFailed(); w.RunFor(time.Second) {
		w.checkHealthyReplicas()
	}
	w.Network.Filter = filterPacket
	w.waitUntil("no segment is degraded", w.isFullyReplicated)
	w.checkHealthyReplicas()
}

// moveBeyondHosts removes voters while no host reaches the other store nodes.
func (w *world) moveBeyondHosts() {
	isSpare := func(node *storetest.Node) bool {
		return !slices.ContainsFunc(w.members.segments, func(seg *segmentHistory) bool {
			return slices.ContainsFunc(seg.latest.ListMembers(), func(member vdisk.Member) bool { return member.Node == node.Name })
		})
	}
	heal := w.cutHosts(slices.DeleteFunc(slices.Clone(w.Nodes), func(node *storetest.Node) bool { return !isSpare(node) }))
	defer heal()
	config := *w.members.drawLatestConfig()
	w.faults.hasRemoval = true
	for _, slot := range w.Random.Perm(vdisk.ReplicaCount)[:2] {
		w.callAPI("remove a voter", func(leader *core.Core) error {
			return getError(leader.RemoveStore(&apiv1.RemoveStoreRequest{Name: config.Members[slot].Node}))
		})
		w.RunFor(w.DrawDuration(0, reportDelay))
	}
	w.stopPermittedStores()
}

func TestHealthAndPermitsHaveEvidence(t *testing.T) {
	createProfile := func(s *storetest.Scheduler) profile {
		p := drawProfile(s)
		p.forcesWritesWhileSettling, p.hasCorruption, p.maxSealCount = true, false, 0
		return p
	}
	counts := map[string]uint64{}
	for seed := uint64(1); seed <= *healthSeedCount; seed++ {
		result := runScenario(seed, nil, createProfile, func(w *world) {
			w.startVM()
			steps := []func(){w.lagBehindHandoff, w.moveBeyondHosts, w.stopPermittedStores}
			for _, index := range w.Random.Perm(len(steps)) {
				if w.hasFailed() {
					return
				}
				w.faults.isSettling = true
				w.network.setConditions(faultFreeConditions, faultFreeConditions)
				steps[index]()
				w.settleCluster(true)
			}
		})
		require.Nil(t, result.Violation)
		for name, count := range result.Counts {
			counts[name] += count
		}
	}
	require.Positive(t, counts["health.checked"])
	require.Positive(t, counts["health.stopped"])
}
