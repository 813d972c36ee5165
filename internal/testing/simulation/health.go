//go:build testhooks

package simulation

import (
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/storetest"
)

// This file compares what the controller calls healthy or safe with the replicas' disks.

const (
	// reportDelay covers an idle owner's next request, and the reports that follow.
	reportDelay          = 15 * time.Second
	healthSampleInterval = time.Second
)

// completionSample has the latest completed write of each hot block.
type completionSample struct {
	time     time.Duration
	versions [hotBlockCount]vdisk.Version
}

func (m *membershipOracle) sampleCompletions() completionSample {
	sample := completionSample{time: m.world.Now()}
	for index := range m.blocks {
		sample.versions[index] = m.blocks[index].completed
	}
	return sample
}

// checkVotersHave requires the writes of sample of each running voter that isSelected accepts. claim is what the controller has said.
// A later recovery replaces those writes, so a voter with its seal may lack both them and its rewrites, which are too recent to require.
func (w *world) checkVotersHave(sample completionSample, claim string, isSelected func(config *vdisk.SegmentConfig, voter string) bool) {
	if len(w.members.segments) < w.getSegmentCount() || w.members.recoveryTime >= sample.time {
		return
	}
	w.incrementCount("health.compared")
	for index, version := range sample.versions {
		location := w.getLayout().LocateRange(w.members.getDiskBlock(index), 1)
		config := &w.members.getSegment(uint32(location.SegmentIndex)).latest
		for _, member := range config.Members {
			node := w.findIncarnation(member)
			if node == nil || node == w.faults.rolledBackNode || !isSelected(config, member.Node) {
				continue
			}
			var stored [1]engine.Block
			node.Engine.BeginRead(engine.SegmentKey{Disk: config.Disk, Index: config.Index}, engine.ViewHighest, location.FirstBlock, stored[:], nil)
			if stored[0].Version.Less(version) {
				w.reportViolation(Membership, "%s, and %s lacks the completed write %s in %s", claim, member.Node, version, describeConfig(config))
			}
		}
	}
}

// checkHealthyReplicas requires that every voter has the writes of sample, unless a segment is degraded.
func (w *world) checkHealthyReplicas(sample completionSample) {
	if w.controller.core != nil && w.controller.core.GetClusterStatus().DegradedSegmentCount == 0 {
		w.incrementCount("health.checked")
		w.checkVotersHave(sample, "no segment is degraded", func(*vdisk.SegmentConfig, string) bool { return true })
	}
}

// sampleHealth is checkHealthyReplicas for the writes that completed at least reportDelay ago.
func (w *world) sampleHealth() {
	samples := w.members.completionSamples
	if len(samples) > 0 && w.Now() < samples[len(samples)-1].time+healthSampleInterval {
		return
	}
	for len(samples) > 1 && samples[1].time+reportDelay <= w.Now() {
		samples = samples[1:]
	}
	if len(samples) > 0 && samples[0].time+reportDelay <= w.Now() {
		w.checkHealthyReplicas(samples[0])
	}
	samples = append(samples, w.members.sampleCompletions())
	w.members.completionSamples = samples
}

// checkPermit requires that the other voters of the segments of permitted have the writes of sample, which precedes the request for the permit.
func (w *world) checkPermit(permitted *storetest.Node, sample completionSample) {
	w.incrementCount("health.permit-checked")
	w.checkVotersHave(sample, permitted.Name+" may stop", func(config *vdisk.SegmentConfig, voter string) bool {
		return voter != permitted.Name && slices.ContainsFunc(config.Members[:], func(member vdisk.Member) bool { return member.Node == permitted.Name })
	})
}

// requestHeartbeats stands for the periodic heartbeats, which the simulation omits while nothing depends on them.
func (w *world) requestHeartbeats() {
	for _, d := range w.stores {
		d.recordChange()
	}
}

// setMaintenance reports whether the controller has granted the request.
func (w *world) setMaintenance(node *storetest.Node, duration time.Duration) bool {
	var query apicall.Query[*apiv1.Store]
	var err error
	isAccepted := w.callAPI("set the maintenance of "+node.Name, func(leader *core.Core) error {
		query, err = leader.SetStoreMaintenance(&apiv1.SetStoreMaintenanceRequest{Name: node.Name, DurationNs: int64(duration)})
		return err
	})
	w.waitUntil("the request for a maintenance has an answer", func() (isReady bool) {
		if w.requestHeartbeats(); isAccepted {
			_, isReady, err = query.Poll()
		}
		return isReady || !isAccepted
	})
	return isAccepted && err == nil
}

// stopPermittedStores stops every store node whose maintenance is granted, and requires that the guest's requests complete. No fault may be drawn.
func (w *world) stopPermittedStores() {
	var stopped []*storetest.Node
	w.requestHeartbeats()
	w.RunFor(heartbeatInterval / 2)
	for _, index := range w.Random.Perm(len(w.Nodes)) {
		node, sample := w.Nodes[index], w.members.sampleCompletions()
		if node.IsRunning() && w.setMaintenance(node, time.Hour) {
			w.checkPermit(node, sample)
			stopped = append(stopped, node)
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
		w.waitUntil("the maintenance has ended", func() bool { return w.setMaintenance(node, 0) })
	}
}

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

// testPermits ends a run, right after the cluster has settled.
func (w *world) testPermits() {
	w.faults.isSettling, w.profile.forcesWritesWhileSettling = true, true
	w.network.setConditions(faultFreeConditions, faultFreeConditions)
	if len(w.Nodes) > vdisk.ReplicaCount && w.DrawChance(0.3) {
		w.incrementCount("health.learner-cut")
		w.moveBeyondHosts()
	} else {
		w.stopPermittedStores()
	}
	w.settleCluster(true)
}
