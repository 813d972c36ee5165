package storetest

import (
	"slices"

	"drainless/internal/store/replica"
	"drainless/internal/store/wire"
)

// process is one run of a host's agent or of a store node.
type process struct {
	name   string
	role   replica.Role
	isDead bool
	// afterReceive, if it is not nil, follows each call into the process.
	afterReceive func()
}

func (p *process) recordActivity() {
	if p.afterReceive != nil {
		p.afterReceive()
	}
}

// link implements wire.Link.
type link struct {
	network  *Network
	owner    *process
	target   *Node
	endpoint wire.Endpoint
	// current is nil while the link is down.
	current          *connection
	isClosedByOwner  bool
	isDrainScheduled bool
}

func (n *Network) newDialer(owner *process) wire.Dialer {
	return func(node, _ string, endpoint wire.Endpoint) wire.Link {
		l := &link{network: n, owner: owner, target: n.cluster.GetNode(node), endpoint: endpoint}
		if len(n.links) == cap(n.links) {
			n.links = slices.DeleteFunc(n.links, func(l *link) bool { return l.isClosed() })
		}
		n.links = append(n.links, l)
		n.cluster.Schedule(n.Conditions.MinDelay, l.dial)
		return l
	}
}

func (l *link) isClosed() bool { return l.isClosedByOwner || l.owner.isDead }

func (l *link) Close() { l.isClosedByOwner = true }

func (l *link) Wake() {
	if l.isDrainScheduled {
		return
	}
	l.isDrainScheduled = true
	l.network.cluster.Schedule(0, func() {
		l.isDrainScheduled = false
		if l.current != nil && !l.isClosed() {
			l.network.drainSource(l.endpoint, l.current, l.owner.name, l.target.Name)
		}
	})
}

func (l *link) dial() {
	if l.isClosed() {
		return
	}
	if !l.network.isReachable(l) {
		if l.network.IsDialBlocking {
			l.network.cluster.Schedule(RedialDelay, l.dial)
			return
		}
		l.reportDown()
		return
	}
	c := &connection{link: l, server: l.target.process}
	c.accepted = l.target.Replica.Accept(l.owner.role, l.owner.name, c.wakeServer)
	l.current = c
	l.endpoint.SetConnected(true)
	l.owner.recordActivity()
}

func (l *link) reportDown() {
	l.current = nil
	l.endpoint.SetConnected(false)
	l.owner.recordActivity()
	l.network.cluster.Schedule(RedialDelay, l.dial)
}

// connection is one established connection of a link.
type connection struct {
	link             *link
	server           *process
	accepted         *replica.Connection
	isBreaking       bool
	isDrainScheduled bool
}

func (c *connection) isCurrent() bool { return c.link.current == c && !c.link.isClosed() }

func (c *connection) scheduleBreak() {
	if c.isBreaking {
		return
	}
	c.isBreaking = true
	cluster := c.link.network.cluster
	cluster.Schedule(cluster.DrawDuration(0, LinkTimeout), func() {
		c.accepted.Close()
		if c.isCurrent() {
			c.link.reportDown()
		}
	})
}

func (c *connection) wakeServer() {
	if c.isDrainScheduled {
		return
	}
	c.isDrainScheduled = true
	c.link.network.cluster.Schedule(0, func() {
		c.isDrainScheduled = false
		if !c.server.isDead {
			c.link.network.drainSource(c.accepted, c, c.server.name, c.link.owner.name)
		}
	})
}

func (c *connection) deliverPacket(packet *Packet) {
	batch := c.link.network.batch[:1]
	batch[0] = packet.Message
	switch isReply := packet.Message.IsReply(); {
	case isReply && c.isCurrent():
		c.link.endpoint.Receive(batch)
		c.link.owner.recordActivity()
	case !isReply && !c.server.isDead:
		c.accepted.Handle(batch)
		c.server.recordActivity()
	default:
		packet.Message.Release()
	}
}
