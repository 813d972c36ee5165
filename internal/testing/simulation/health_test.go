//go:build testhooks

package simulation

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

var healthSeedCount = flag.Uint64("health-seeds", 30, "number of seeds of TestHealthAndPermitsHaveEvidence")

// maxUnreportedLag is how long after a partition a replica that lacks writes may count as healthy.
const maxUnreportedLag = time.Second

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
		w.checkHealthyReplicas(w.members.sampleCompletions())
	}
	w.Network.Filter = filterPacket
	w.waitUntil("no segment is degraded", w.isFullyReplicated)
	w.checkHealthyReplicas(w.members.sampleCompletions())
}

// releaseAfterShortCut requests maintenances just after a voter has missed the last writes of an epoch, which nothing has shown yet.
func (w *world) releaseAfterShortCut() {
	lagging := drawChoice(w.Scheduler, w.members.drawLatestConfig().Members[:]...).Node
	w.RunFor(reportDelay)
	source, filterPacket := w.getVM().Host, w.Network.Filter
	w.Network.Filter = func(packet *storetest.Packet) storetest.Verdict {
		if packet.From == source && packet.To == lagging && packet.Message.Kind.IsWrite() {
			packet.Delay += reportDelay
		}
		return filterPacket(packet)
	}
	w.requireGuestProgress()
	w.requireHandoff()
	w.Network.Filter = filterPacket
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
			steps := []func(){w.lagBehindHandoff, w.moveBeyondHosts, w.releaseAfterShortCut, w.stopPermittedStores}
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
	require.Positive(t, counts["health.compared"])
	require.Positive(t, counts["health.stopped"])
}
