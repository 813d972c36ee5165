package storetest

import (
	"slices"
	"time"

	"drainless/internal/store/wire"
)

// Conditions are the random faults of the network. Each message draws its own
// delay, so the messages of one connection are reordered.
type Conditions struct {
	MinDelay, MaxDelay time.Duration
	// TailProbability is the share of messages with a further delay of up to MaxTailDelay.
	TailProbability float64
	MaxTailDelay    time.Duration
	// As with TCP, a lost message ends its connection, here after LinkTimeout.
	// Other messages of that connection still arrive.
	LossProbability      float64
	DuplicateProbability float64
}

// LinkTimeout is the longest time until a dialer notices a broken connection, and
// RedialDelay the time between two dials.
const (
	LinkTimeout = 50 * time.Millisecond
	RedialDelay = 20 * time.Millisecond
)

// Packet is a message on its way.
type Packet struct {
	From, To string
	Message  wire.Message
	// Delay is the drawn delay, which a Filter may replace.
	Delay time.Duration

	connection *connection
}

// Verdict is the decision of a Filter.
type Verdict uint8

const (
	// Deliver lets the packet pass.
	Deliver Verdict = iota
	// Drop loses the packet, which ends its connection.
	Drop
	// Hold keeps the packet until ReleaseHeld. A held request still arrives after
	// its sender has died, but not after its receiver has restarted.
	Hold
)

// Network connects the hosts and nodes of a Cluster by name.
type Network struct {
	Conditions Conditions
	// Filter, if it is not nil, sees each packet as it is sent.
	Filter func(*Packet) Verdict
	// IsDialBlocking makes a dial wait for an unreachable node instead of failing.
	IsDialBlocking bool

	cluster *Cluster
	links   []*link
	held    []*Packet
	// cuts has the pairs of sender and receiver between which nothing passes.
	cuts     map[[2]string]bool
	isolated map[string]bool
	batch    []wire.Message
}

// Cut stops the traffic from one name to another. No connection between the two
// survives, but the opposite direction delivers until the timeout.
func (n *Network) Cut(from, to string) {
	n.cuts[[2]string{from, to}] = true
	n.breakUnreachableLinks()
}

// Isolate stops the traffic from and to a name.
func (n *Network) Isolate(name string) {
	n.isolated[name] = true
	n.breakUnreachableLinks()
}

// Heal ends every Cut and Isolate.
func (n *Network) Heal() {
	clear(n.cuts)
	clear(n.isolated)
}

// ReleaseHeld sends the selected held packets on, and returns their number. A
// nil isSelected selects all.
func (n *Network) ReleaseHeld(isSelected func(*Packet) bool) int {
	heldCount := len(n.held)
	n.held = slices.DeleteFunc(n.held, func(packet *Packet) bool {
		if isSelected != nil && !isSelected(packet) {
			return false
		}
		n.schedulePacket(packet)
		return true
	})
	return heldCount - len(n.held)
}

func (n *Network) canPass(from, to string) bool {
	return len(n.cuts)+len(n.isolated) == 0 || (!n.cuts[[2]string{from, to}] && !n.isolated[from] && !n.isolated[to])
}

func (n *Network) isReachable(l *link) bool {
	return l.target != nil && l.target.IsRunning() && n.canPass(l.owner.name, l.target.Name) && n.canPass(l.target.Name, l.owner.name)
}

func (n *Network) breakUnreachableLinks() {
	n.links = slices.DeleteFunc(n.links, func(l *link) bool { return l.isClosed() })
	for _, l := range n.links {
		if l.current != nil && !n.isReachable(l) {
			l.current.scheduleBreak()
		}
	}
}

// drainSource sends everything that source has.
func (n *Network) drainSource(source wire.Source, c *connection, from, to string) {
	for {
		batch := source.Collect(n.batch[:0])
		if len(batch) == 0 {
			return
		}
		for index := range batch {
			n.sendPacket(&Packet{From: from, To: to, Message: batch[index], Delay: n.drawDelay(), connection: c})
		}
	}
}

func (n *Network) drawDelay() time.Duration {
	scheduler, conditions := n.cluster.Scheduler, &n.Conditions
	delay := scheduler.DrawDuration(conditions.MinDelay, conditions.MaxDelay)
	if scheduler.DrawChance(conditions.TailProbability) {
		delay += scheduler.DrawDuration(0, conditions.MaxTailDelay)
	}
	return delay
}

func (n *Network) sendPacket(packet *Packet) {
	verdict := Deliver
	if !n.canPass(packet.From, packet.To) || n.cluster.DrawChance(n.Conditions.LossProbability) {
		verdict = Drop
	} else if n.Filter != nil {
		verdict = n.Filter(packet)
	}
	switch verdict {
	case Drop:
		packet.Message.Release()
		packet.connection.scheduleBreak()
	case Hold:
		n.held = append(n.held, packet)
	case Deliver:
		if n.cluster.DrawChance(n.Conditions.DuplicateProbability) {
			duplicate := *packet
			duplicate.Message, duplicate.Delay = packet.Message.Clone(), n.drawDelay()
			n.schedulePacket(&duplicate)
		}
		n.schedulePacket(packet)
	}
}

func (n *Network) schedulePacket(packet *Packet) {
	n.cluster.Schedule(packet.Delay, func() { packet.connection.deliverPacket(packet) })
}
