//go:build testhooks

package simulation

import (
	"slices"
	"time"

	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

const controllerName = "controller"

// network carries the messages between hosts and to the controller, and keeps
// the partitions of the store's network equal to its own.
type network struct {
	*world
	conditions storetest.Conditions
	cuts       []*route
	slowRoutes []*slowRoute
	// Each write on scatteredRoute arrives at its own random time before endTime.
	scatteredRoute slowRoute
	// messageFaults apply to the next messages between hosts, one each.
	messageFaults []messageFault
	// Until lateRepairEndTime, some messages between store nodes are very late.
	lateRepairEndTime time.Duration
}

// route selects the traffic from one name to another. An empty name matches all.
type route struct{ from, to string }

func (r *route) matches(from, to string) bool {
	return (r.from == "" || r.from == from) && (r.to == "" || r.to == to)
}

// slowRoute delays store traffic until after endTime.
type slowRoute struct {
	route
	endTime     time.Duration
	isWriteOnly bool
}

type messageFault uint8

const (
	noMessageFault messageFault = iota
	dropMessage
	delayMessage
	duplicateMessage
)

func (n *network) setConditions(store, host storetest.Conditions) {
	n.Network.Conditions, n.conditions = store, host
}

func (n *network) canPass(from, to string) bool {
	return !slices.ContainsFunc(n.cuts, func(cut *route) bool { return cut.matches(from, to) })
}

func (n *network) canConnect(a, b string) bool { return n.canPass(a, b) && n.canPass(b, a) }

// cutRoute stops the traffic from one name to another for duration.
func (n *network) cutRoute(from, to string, duration time.Duration) {
	n.recordEvent("cut from %q to %q for %s", from, to, duration)
	cut := n.addCut(from, to)
	n.Schedule(duration, func() { n.removeCut(cut) })
}

func (n *network) addCut(from, to string) *route {
	cut := &route{from: from, to: to}
	n.cuts = append(n.cuts, cut)
	n.applyCuts()
	return cut
}

func (n *network) removeCut(cut *route) {
	n.cuts = slices.DeleteFunc(n.cuts, func(other *route) bool { return other == cut })
	n.applyCuts()
}

func (n *network) applyCuts() {
	n.Network.Heal()
	if len(n.cuts) == 0 {
		return
	}
	for _, store := range n.Nodes {
		for _, h := range n.hosts {
			n.applyCut(h.name, store.Name)
			n.applyCut(store.Name, h.name)
		}
		for _, peer := range n.Nodes {
			n.applyCut(store.Name, peer.Name)
		}
	}
	n.controller.closeSessions(func(s *session) bool { return !n.canConnect(s.name, controllerName) })
}

func (n *network) applyCut(from, to string) {
	if from != to && !n.canPass(from, to) {
		n.Network.Cut(from, to)
	}
}

// slowDownRoute holds back the store traffic that is sent during duration. Its
// connections stay open, so the messages arrive late instead of never.
func (n *network) slowDownRoute(from, to string, duration time.Duration, isWriteOnly bool) {
	n.recordEvent("slow route from %q to %q for %s, writes only: %t", from, to, duration, isWriteOnly)
	n.slowRoutes = slices.DeleteFunc(n.slowRoutes, func(slow *slowRoute) bool { return slow.endTime <= n.Now() })
	n.slowRoutes = append(n.slowRoutes, &slowRoute{route: route{from: from, to: to}, endTime: n.Now() + duration, isWriteOnly: isWriteOnly})
}

// getSlowRouteEndTime returns the time from which no route is slow.
func (n *network) getSlowRouteEndTime() time.Duration {
	endTime := n.Now()
	for _, slow := range n.slowRoutes {
		endTime = max(endTime, slow.endTime)
	}
	return endTime
}

func (n *network) filterStorePacket(packet *storetest.Packet) storetest.Verdict {
	n.members.recordRequest(&packet.Message)
	n.faults.copiedSource.filterPacket(n.world, packet)
	if n.Now() < n.lateRepairEndTime && packet.Message.Kind > wire.KindWitness && (packet.Message.Kind == wire.KindPullUnsettled || n.DrawChance(0.2)) {
		packet.Delay += n.DrawDuration(0, 400*time.Millisecond)
	}
	if r := &n.scatteredRoute; r.endTime > n.Now() && r.matches(packet.From, packet.To) && packet.Message.Kind == wire.KindWrite && n.DrawChance(0.7) {
		packet.Delay += n.DrawDuration(0, r.endTime-n.Now())
	}
	for _, slow := range n.slowRoutes {
		if slow.endTime > n.Now() && slow.matches(packet.From, packet.To) && (!slow.isWriteOnly || packet.Message.Kind == wire.KindWrite) {
			packet.Delay += slow.endTime - n.Now()
		}
	}
	return storetest.Deliver
}

func (n *network) drawDelay() time.Duration {
	delay := n.DrawDuration(n.conditions.MinDelay, n.conditions.MaxDelay)
	if n.DrawChance(n.conditions.TailProbability) {
		delay += n.DrawDuration(0, n.conditions.MaxTailDelay)
	}
	return delay
}

func (n *network) drawLoss(from, to string) bool {
	return !n.canPass(from, to) || n.DrawChance(n.conditions.LossProbability)
}

// sendBetweenHosts runs deliver once or twice, each time after its own delay, or
// returns false if the message is lost.
func (n *network) sendBetweenHosts(from, to string, deliver func()) bool {
	fault := noMessageFault
	if len(n.messageFaults) > 0 {
		fault, n.messageFaults = n.messageFaults[0], n.messageFaults[1:]
	}
	if fault == dropMessage || n.drawLoss(from, to) {
		n.incrementCount("message.lost")
		return false
	}
	delay := n.drawDelay()
	if fault == delayMessage {
		delay += n.drawFaultDuration()
	}
	n.Schedule(delay, deliver)
	if fault == duplicateMessage || n.DrawChance(n.conditions.DuplicateProbability) {
		n.incrementCount("message.duplicated")
		n.Schedule(delay+n.drawFaultDuration(), deliver)
	}
	return true
}
