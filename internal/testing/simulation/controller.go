//go:build testhooks

package simulation

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/storetest"
)

const (
	controllerTickInterval = 50 * time.Millisecond
	maxEtcdDelay           = 2 * time.Millisecond
	maxRedialDelay         = 100 * time.Millisecond
	storeDeadAfter         = 3 * time.Second
	// retainedCommandCount is how many commands a fault can deliver again.
	retainedCommandCount = 32
)

// controller runs the production core over a simulated etcd. It is the core's Sink.
type controller struct {
	*world
	// core is nil while there is no leader.
	core *core.Core
	term uint64
	etcd map[string][]byte
	// effects wait, in order, for etcd to commit the writes among them.
	effects []func()
	// sessions are the open streams of the current leader, and connected has the
	// stream of each node that the core knows.
	sessions      []*session
	connected     map[string]*session
	lastSessionID core.Session
	sentCommands  []sentCommand
}

type sentCommand struct {
	hostName string
	command  *nodepb.HostCommand
}

// session is an ordered stream between a node and one leader.
type session struct {
	controller *controller
	leader     *core.Core
	id         core.Session
	name       string
	isClosed   bool
	// uplinkTime and downlinkTime are the arrival times of the last messages.
	uplinkTime, downlinkTime time.Duration

	// One of agent and store is set.
	agent *agent
	store *storeDaemon
}

// start elects a leader, which knows only what etcd has.
func (c *controller) start() {
	if c.core != nil {
		return
	}
	if c.etcd == nil {
		c.etcd = map[string][]byte{}
	}
	var records []record.Record
	for _, key := range slices.Sorted(maps.Keys(c.etcd)) {
		value, err := record.Decode(key, c.etcd[key])
		if !c.checkError("decode a record of the controller", err) {
			return
		}
		records = append(records, value)
	}
	c.term++
	leader, err := core.New(core.Config{
		Features: feature.List(), Term: c.term,
		Sink: c, Random: c.Random, Signer: storetest.Sign, Verifier: storetest.Verify,
		ValidateSpec: func(*apiv1.VmSpec) error { return nil }, Logger: slog.New(slog.DiscardHandler),
		StoreDeadAfter: storeDeadAfter, MaxRebuilds: 4, MigrationHistory: 6, ArchiveSize: 1,
	}, records, c.getWallTime())
	if !c.checkError("load the controller's records", err) {
		return
	}
	c.recordEvent("controller starts")
	c.core, c.connected = leader, map[string]*session{}
	var tick func()
	tick = func() {
		if c.core == leader {
			c.applyInput(func(*core.Core) {})
			c.Schedule(controllerTickInterval, tick)
		}
	}
	tick()
}

// crash ends the leader after a random prefix of its pending writes and commands.
func (c *controller) crash() {
	c.runEffects(c.Random.IntN(len(c.effects) + 1))
	c.core, c.effects = nil, nil
	c.closeSessions(func(*session) bool { return true })
}

// applyInput gives the leader, if there is one, an input at the current time.
func (c *controller) applyInput(input func(*core.Core)) {
	if leader := c.core; leader != nil {
		leader.SetTime(c.getWallTime())
		input(leader)
		leader.Settle()
	}
}

func (c *controller) queueEffect(effect func()) {
	if c.effects = append(c.effects, effect); len(c.effects) > 1 {
		return
	}
	leader := c.core
	c.Schedule(c.DrawDuration(0, maxEtcdDelay), func() {
		if c.core == leader {
			c.runEffects(len(c.effects))
		}
	})
}

func (c *controller) runEffects(effectCount int) {
	for _, effect := range c.effects[:effectCount] {
		effect()
	}
	c.effects = slices.Delete(c.effects, 0, effectCount)
}

// Write implements core.Sink.
func (c *controller) Write(changes []record.Change) {
	c.queueEffect(func() {
		for _, change := range changes {
			if change.Value == nil {
				delete(c.etcd, change.Key)
			} else {
				c.etcd[change.Key] = change.Value
			}
		}
	})
}

// SendToHost implements core.Sink. A command that has left still arrives after
// its stream has ended, as one of a deposed leader would.
func (c *controller) SendToHost(id core.Session, command *nodepb.HostCommand) {
	c.queueEffect(func() {
		s := c.findSession(id)
		if s == nil {
			return
		}
		c.sentCommands = append(c.sentCommands[max(0, len(c.sentCommands)-retainedCommandCount):], sentCommand{s.name, command})
		s.sendOrdered(&s.downlinkTime, func() { s.agent.run(func() { s.agent.handleCommand(s, command) }) })
	})
}

// SendToStore implements core.Sink.
func (c *controller) SendToStore(id core.Session, command *nodepb.StoreCommand) {
	c.queueEffect(func() {
		if s := c.findSession(id); s != nil {
			s.sendOrdered(&s.downlinkTime, func() { s.store.handleCommand(s, command) })
		}
	})
}

// Notify implements core.Sink.
func (c *controller) Notify(core.Topic) {}

func (c *controller) findSession(id core.Session) *session {
	if index := slices.IndexFunc(c.sessions, func(s *session) bool { return s.id == id }); index >= 0 {
		return c.sessions[index]
	}
	return nil
}

// openSession returns nil if the node cannot reach a leader.
func (c *controller) openSession(name string) *session {
	if c.core == nil || !c.network.canConnect(name, controllerName) {
		return nil
	}
	c.lastSessionID++
	s := &session{controller: c, leader: c.core, id: c.lastSessionID, name: name}
	c.sessions = append(c.sessions, s)
	return s
}

func (c *controller) closeSessions(isSelected func(*session) bool) {
	for _, s := range slices.Clone(c.sessions) {
		if isSelected(s) {
			s.close()
		}
	}
}

func (c *controller) drawRedialDelay() time.Duration {
	return c.DrawDuration(maxRedialDelay/10, maxRedialDelay)
}

func (s *session) isOpen() bool { return s != nil && !s.isClosed }

// sendOrdered delivers after the earlier messages of one direction. A loss ends the stream.
func (s *session) sendOrdered(arrivalTime *time.Duration, deliver func()) {
	c := s.controller
	if c.network.drawLoss(s.name, controllerName) {
		s.close()
		return
	}
	*arrivalTime = max(*arrivalTime, c.Now()+c.network.drawDelay())
	c.Schedule(*arrivalTime-c.Now(), deliver)
}

// sendHello makes s the node's stream, unless a later one has overtaken it.
func (s *session) sendHello(connect func(*core.Core)) {
	c := s.controller
	s.sendOrdered(&s.uplinkTime, func() {
		if current := c.connected[s.name]; c.core == s.leader && s.isOpen() && (current == nil || current.id < s.id) {
			c.connected[s.name] = s
			c.applyInput(connect)
		}
	})
}

// sendToLeader does nothing on a nil or closed session.
func (s *session) sendToLeader(input func(*core.Core)) {
	if s.isOpen() {
		s.sendOrdered(&s.uplinkTime, func() { s.deliverInput(input) })
	}
}

func (s *session) deliverInput(input func(*core.Core)) {
	if c := s.controller; c.core == s.leader && c.connected[s.name] == s {
		c.applyInput(input)
	}
}

// close does nothing on a nil or closed session. The node dials again, and the
// leader notices after the messages that are on their way.
func (s *session) close() {
	if !s.isOpen() {
		return
	}
	c := s.controller
	s.isClosed = true
	c.sessions = slices.DeleteFunc(c.sessions, func(other *session) bool { return other == s })
	c.Schedule(max(s.uplinkTime-c.Now(), c.DrawDuration(0, storetest.LinkTimeout)), func() {
		s.deliverInput(func(leader *core.Core) {
			delete(c.connected, s.name)
			if s.agent != nil {
				leader.DisconnectHost(s.name)
			} else {
				leader.DisconnectStore(s.name)
			}
		})
	})
	if s.agent != nil {
		s.agent.Schedule(c.drawRedialDelay(), s.agent.connect)
	} else {
		c.Schedule(c.drawRedialDelay(), s.store.connect)
	}
}
