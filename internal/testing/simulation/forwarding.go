//go:build testhooks

package simulation

import (
	"slices"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/storetest"
	"drainless/internal/virtio/virtioblk"
)

// forwardingProfile is the part of a profile that concerns carried requests.
type forwardingProfile struct {
	// forwardingFaultProbability is the share of the steps of forwarding that get a fault.
	forwardingFaultProbability float64
	// changeProbability is the share of device starts at which the guest has changed a pending request.
	changeProbability float64
}

// drawForwarding makes storage slower than a handoff in some runs, so that the
// outcomes arrive before the replays' replies.
func (p *profile) drawForwarding(s *storetest.Scheduler) {
	p.addStorageDelay(drawChoice(s, 0, 0, 10*time.Millisecond))
	p.forwardingFaultProbability, p.changeProbability = drawChoice(s, 0, 0.05, 0.2), drawChoice(s, 0, 0.5)
}

func (p *profile) addStorageDelay(delay time.Duration) {
	p.storeConditions.MinDelay += delay
	p.storeConditions.MaxDelay += delay
}

// reachForwardingStep may kill, freeze or cut off either host, or inject a fault of the profile.
func (w *world) reachForwardingStep(step string) {
	if w.faults.isSettling || w.faults.source == nil || !w.DrawChance(w.profile.forwardingFaultProbability) {
		return
	}
	w.scheduleFault(0, func() {
		inject := drawChoice(w.Scheduler, w.crashRandomAgent, w.cutPower, w.freezeRandomAgent, w.partitionHosts, w.isolateNode, w.restartDevice, nil, nil)
		if w.incrementCount("forwarding.fault-at-" + step); inject == nil || !inject() {
			w.injectFault(false)
		}
	})
}

// freezeRandomAgent is a SIGSTOP of an agent: its callbacks and messages wait, and its connections stay open.
func (w *world) freezeRandomAgent() bool {
	h, duration := w.drawHost(), w.drawFaultDuration()
	if h.agent == nil {
		return false
	}
	w.recordEvent("the agent of %s freezes for %s", h.name, duration)
	h.agent.thawTime = max(h.agent.thawTime, w.Now()+duration)
	w.network.slowDownRoute(h.name, "", duration, false)
	w.network.slowDownRoute("", h.name, duration, false)
	w.scheduleFaultEnd(duration, func() {})
	return true
}

func (a *agent) runAfterThaw(step func()) {
	if remaining := a.thawTime - a.world.Now(); remaining > 0 {
		a.world.Schedule(remaining, func() { a.runAfterThaw(step) })
	} else {
		a.run(step)
	}
}

// restartDevice stops and starts the device of the running guest several times, about one
// storage round trip apart, so that requests span starts and counters are reused.
func (w *world) restartDevice() bool {
	var delay time.Duration
	for range 1 + w.Random.IntN(12) {
		delay += w.DrawDuration(0, 4*w.profile.storeConditions.MaxDelay)
		w.scheduleFault(delay, func() {
			for _, g := range w.oracle.runningGuests {
				if g.backend != nil && g.backend.isStarted {
					g.callBackend((*backend).stopDevice)
					g.scheduleDeviceStart(0)
				}
			}
			w.addDemand(slotCount / 2)
		})
	}
	return true
}

// armVoterRollback cuts a host off from the controller, and makes the next pause run rollBackVoter.
func (w *world) armVoterRollback() bool {
	w.cutPair(w.drawHost().name, controllerName)
	w.faults.beforePause = w.rollBackVoter
	return true
}

// rollBackVoter lets the source's last write reach two voters, and the destination's
// replay none. It then rolls one voter back, whose only witness is a forwarded outcome.
// That arrives before the rollback, or while the destination's requests are on their way to the new boot.
func (w *world) rollBackVoter() {
	// holdDelay outlasts the time for which a restarted node waits for all of its peers.
	const rollbackDelay, holdDelay, duration = 100 * time.Millisecond, 1500 * time.Millisecond, 2 * time.Second
	f, config, slots := &w.faults, w.members.drawLatestConfig(), w.Random.Perm(vdisk.ReplicaCount)
	if f.hasReplicaLoss {
		return
	}
	lagging, rolledBack, intact := config.Members[slots[0]].Node, config.Members[slots[1]].Node, config.Members[slots[2]].Node
	w.takeStoreSnapshot(w.GetNode(rolledBack))
	w.network.cutRoute(rolledBack, controllerName, rollbackDelay)
	for _, peer := range w.Nodes {
		w.network.cutRoute(rolledBack, peer.Name, rollbackDelay)
		w.network.cutRoute(intact, peer.Name, duration)
	}
	w.network.slowDownRoute(f.source.name, lagging, duration, true)
	w.network.slowDownRoute(f.destination.name, "", duration, true)
	w.network.slowDownRoute(f.destination.name, "", holdDelay, false)
	w.network.slowDownRoute(f.destination.name, intact, duration, false)
	w.forceWrites(1)
	f.readOnlyEndTime, f.completionReleaseTime = w.Now()+duration, w.Now()+drawChoice(w.Scheduler, 0, holdDelay)
	w.scheduleFault(rollbackDelay, func() { w.restoreStoreSnapshot(time.Millisecond) })
	w.scheduleFault(holdDelay+3*w.profile.storeConditions.MaxDelay, func() { w.addDemand(slotCount) })
}

// armLateReplays makes the next pause carry writes whose replays then land at very different times, between reads.
func (w *world) armLateReplays() bool {
	const duration = 200 * time.Millisecond
	w.faults.beforePause = func() {
		w.forceWrites(slotCount / 2)
		w.faults.readOnlyEndTime = w.Now() + duration
		w.network.scatteredRoute = slowRoute{route: route{from: w.faults.destination.name}, endTime: w.Now() + duration}
		for range 8 {
			w.scheduleFault(w.DrawDuration(0, duration), func() { w.addDemand(1) })
		}
	}
	return true
}

// changePendingRequest modifies a request that the device has yet to load from its log:
// the payload of a write, or the sector of a read. An earlier payload may or may not take effect.
func (g *guest) changePendingRequest() {
	if g.faults.isSettling || !g.DrawChance(g.profile.changeProbability) {
		return
	}
	slot := g.Random.IntN(slotCount)
	address := getSlotAddress(slot)
	index := slices.IndexFunc(g.oracle.pending, func(r *request) bool { return r.id == g.loadWord(address) })
	if index < 0 || g.bytes[address+slotStatusOffset] != unwrittenStatus || g.getBoot().endTime != never {
		return
	}
	switch r := g.oracle.pending[index]; r.kind {
	case virtioblk.TypeWrite:
		id, sectors := g.oracle.advanceTime(), g.oracle.getSectors(r)
		r.changeIDs = append(r.changeIDs, id)
		for index := range sectors {
			sectors[index].beginWrite(id, id, id)
		}
		fillWords(g.modifyBytes(getDataAddress(slot), uint64(r.sectorCount*virtioblk.SectorBytes)), id)
		g.recordEvent("guest changes the payload of %s to %d", r, id)
	case virtioblk.TypeRead:
		r.firstSector = (r.firstSector + sectorsPerBlock) % (g.getUsableSectorCount() - r.sectorCount + 1)
		header := virtioblk.Header{Type: r.kind, Sector: g.getFirstHotSector() + uint64(r.firstSector)}
		header.Encode(g.modifyBytes(address+slotHeaderOffset, virtioblk.HeaderBytes))
		g.recordEvent("guest changes the range of %s", r)
	}
}

// observedAttachment tells the oracle about each start.
type observedAttachment struct {
	*client.Attachment
	agent *agent
	guest *guest
}

// observedSession adds the races between a stop and a completion, which need two threads
// in the daemon: a reply may reach the device after its gate has closed, and the gate may
// close after a request has completed, but before the device has forgotten its outcome.
type observedSession struct {
	vdisk.Session
	observedAttachment
	epoch    vdisk.Epoch
	complete vdisk.Completer
	// latest has copies of the requests that finished last.
	latest []vdisk.Request
}

func (a observedAttachment) Start(mode vdisk.StartMode, complete vdisk.Completer) (_ vdisk.Session, err error) {
	s := &observedSession{observedAttachment: a, complete: complete}
	if s.Session, err = a.Attachment.Start(mode, s.finishRequests); err != nil {
		return nil, err
	}
	s.epoch = a.GetEpoch()
	a.guest.oracle.recordStart(a.guest.getBoot(), s.epoch)
	return s, nil
}

func (s *observedSession) finishRequests(finished []*vdisk.Request) {
	w := s.agent.world
	for index, request := range finished {
		if request.Epoch == s.epoch {
			w.members.recordCompletions(s.epoch, finished[index:index+1])
		} else {
			w.incrementCount("request.forwarded")
			w.recordEvent("the outcome of counter %d at epoch %s finishes its replay", request.Counter, request.Epoch)
		}
		if request.Data != nil {
			request.Data.Retain()
		}
		s.latest = appendBounded(s.latest, *request, 8*slotCount)
	}
	if w.DrawChance(0.1) {
		delayed := slices.Clone(finished)
		s.agent.scheduleStep(func() { s.complete(delayed) })
	} else {
		s.complete(finished)
	}
}

func (s *observedSession) Stop() {
	s.Session.Stop()
	if s.agent.world.DrawChance(s.guest.profile.changeProbability) {
		for index := range s.latest {
			s.KeepOutcome(&s.latest[index])
		}
	}
}
