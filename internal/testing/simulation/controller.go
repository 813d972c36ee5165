//go:build testhooks

package simulation

import (
	"log/slog"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/controller/witness"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodelink"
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

// controller runs the production core and witness.Tracker over a simulated etcd. It is the core's Sink.
type controller struct {
	*world
	recordState
	// term is nil while there is no leader, and core also while its records are closed.
	term       *leaderTerm
	core       *core.Core
	termNumber uint64
	// sessions are the open streams of the current leader, and connected has the
	// stream of each node whose Hello it has accepted.
	sessions      []*session
	connected     map[string]*session
	lastSessionID core.Session
	sentCommands  []sentCommand
}

// leaderTerm is what a leader has besides its core.
type leaderTerm struct {
	records []record.Record
	tracker *witness.Tracker
	queue   witness.Queue
	// batchIDsByWriteCount has the last of etcdState.batchIDs at each position of this term.
	batchIDsByWriteCount map[uint64]int
	// commit applies the transaction that is in flight, and is otherwise nil.
	commit func()
	// heldInputs are those of the nodes while the records are closed.
	heldInputs []func(*core.Core)
}

type sentCommand struct {
	hostName string
	command  *nodepb.HostCommand
}

// session is an ordered stream between a node and one leader.
type session struct {
	controller *controller
	term       *leaderTerm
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
	if c.term != nil {
		return
	}
	c.recordEvent("controller starts")
	t := &leaderTerm{records: c.startLineage(), batchIDsByWriteCount: map[uint64]int{}}
	config := witness.Config{Lineage: c.etcd.leadership.Lineage, Random: c.Random}
	if !c.profile.hasExternalEtcd {
		config.Voters = voterNames
	}
	c.term, c.connected, t.tracker = t, map[string]*session{}, witness.New(config, c.getWallTime())
	t.queue.Write(nil)
	c.updateTracker(func(tracker *witness.Tracker) {
		for _, name := range voterNames {
			tracker.RecordController(witness.Controller{Name: name, MachineID: c.getOrigin(name).MachineId, FollowedPosition: c.followedPosition})
		}
	})
	c.runTick(t, 0)
}

func (c *controller) runTick(t *leaderTerm, tickCount time.Duration) {
	if c.term != t {
		return
	}
	c.Schedule(controllerTickInterval, func() { c.runTick(t, tickCount+1) })
	c.applyInput(func(leader *core.Core) {
		c.updateTracker(func(tracker *witness.Tracker) { tracker.UpdateWitnesses(leader.CanStoreWitness) })
	})
	if (tickCount+1)%(nodelink.HeartbeatInterval/controllerTickInterval) == 0 {
		c.sendPositions()
		c.giveUpStoresAfterRestore()
	}
	if tickCount%2 == 1 {
		c.reconcileRecords()
	}
	c.waves.advanceWave()
}

func (c *controller) loadCore() {
	leader, err := core.New(core.Config{
		Features: feature.List(), Term: c.termNumber,
		Sink: c, Random: c.Random, Signer: storetest.Sign, Verifier: storetest.Verify,
		ValidateSpec: func(*apiv1.VmSpec) error { return nil }, Logger: slog.New(slog.DiscardHandler),
		StoreDeadAfter: storeDeadAfter, MaxRebuilds: 4, MigrationHistory: 6, ArchiveSize: 1,
	}, c.term.records, c.getWallTime())
	if !c.checkError("load the controller's records", err) {
		return
	}
	c.recordEvent("the records open")
	c.core, c.waves.isActive = leader, c.profile.hasWaves
	leader.Start(c.getWallTime())
	for _, input := range c.term.heldInputs {
		c.applyInput(input)
	}
}

// crash ends the leader, whose transaction in flight may still commit.
func (c *controller) crash() {
	if c.term.commit != nil && c.DrawChance(0.5) {
		c.term.commit()
	}
	c.term, c.core = nil, nil
	c.closeSessions(func(*session) bool { return true })
}

// takesCalls reports whether the leader would admit a call that changes something.
func (c *controller) takesCalls() bool {
	return c.core != nil && c.term.tracker.GetState() == apiv1.RecordsState_RECORDS_STATE_OPEN
}

// answerCall runs answer when the caller of the last call would get it, if ever.
func (c *controller) answerCall(answer func()) {
	c.Write(nil)
	c.term.queue.RunWhenWitnessed(answer)
}

// applyInput gives the leader, if there is one, an input at the current time.
func (c *controller) applyInput(input func(*core.Core)) {
	if leader := c.core; leader != nil {
		leader.SetTime(c.getWallTime())
		input(leader)
		leader.Settle()
	}
}

// applyNodeInput is applyInput for a node, whose gateway keeps its state while the records are closed.
func (c *controller) applyNodeInput(input func(*core.Core)) {
	if c.core == nil {
		c.term.heldInputs = append(c.term.heldInputs, input)
	}
	c.applyInput(input)
}

// Write implements core.Sink.
func (c *controller) Write(changes []record.Change) {
	t := c.term
	t.queue.Write(changes)
	c.Schedule(0, func() {
		if c.term == t {
			c.scheduleCommit()
		}
	})
}

// SendToHost implements core.Sink. A command that has left still arrives after
// its stream has ended, as one of a deposed leader would.
func (c *controller) SendToHost(id core.Session, command *nodepb.HostCommand) {
	c.term.queue.RunWhenWitnessed(func() {
		s := c.findSession(uint64(id))
		if s == nil {
			return
		}
		c.sentCommands = append(c.sentCommands[max(0, len(c.sentCommands)-retainedCommandCount):], sentCommand{s.name, command})
		s.sendOrdered(&s.downlinkTime, func() { s.agent.run(func() { s.agent.handleCommand(s, command) }) })
		if command.GetStop() != nil {
			c.faults.stopArrivalTime = max(c.faults.stopArrivalTime, s.downlinkTime)
		}
	})
}

// SendToStore implements core.Sink.
func (c *controller) SendToStore(id core.Session, command *nodepb.StoreCommand) {
	c.term.queue.RunWhenWitnessed(func() {
		if s := c.findSession(uint64(id)); s != nil {
			s.sendOrdered(&s.downlinkTime, func() { s.store.handleCommand(s, command) })
		}
	})
}

// Notify implements core.Sink.
func (c *controller) Notify(core.Topic) {}

func (c *controller) findSession(id uint64) *session {
	if index := slices.IndexFunc(c.sessions, func(s *session) bool { return uint64(s.id) == id }); index >= 0 {
		return c.sessions[index]
	}
	return nil
}

// openSession returns nil if the node cannot reach a leader.
func (c *controller) openSession(name string) *session {
	if c.term == nil || !c.network.canConnect(name, controllerName) {
		return nil
	}
	c.lastSessionID++
	s := &session{controller: c, term: c.term, id: c.lastSessionID, name: name}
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

// sendHello makes s the node's stream, unless a later one has overtaken it or the records refuse report.
func (s *session) sendHello(report *witness.Report, connect func(*core.Core)) {
	c := s.controller
	s.sendOrdered(&s.uplinkTime, func() {
		if current := c.connected[s.name]; c.term != s.term || !s.isOpen() || current != nil && current.id > s.id {
			return
		}
		var err error
		c.updateTracker(func(tracker *witness.Tracker) { err = tracker.Connect(witness.Session(s.id), s.name, report) })
		if err != nil {
			c.recordEvent("%v", err)
			c.incrementCount("records.refused-node")
			s.close()
			return
		}
		c.connected[s.name] = s
		c.applyNodeInput(connect)
	})
}

// sendToLeader does nothing on a nil or closed session.
func (s *session) sendToLeader(input func(*core.Core)) {
	if s.isOpen() {
		s.sendOrdered(&s.uplinkTime, func() { s.deliverInput(input) })
	}
}

func (s *session) deliverInput(input func(*core.Core)) {
	if c := s.controller; c.term == s.term && c.connected[s.name] == s {
		c.applyNodeInput(input)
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
		if c.term != s.term {
			return
		}
		c.updateTracker(func(tracker *witness.Tracker) { tracker.Disconnect(witness.Session(s.id)) })
		if c.connected[s.name] != s {
			return
		}
		delete(c.connected, s.name)
		c.applyNodeInput(func(leader *core.Core) {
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
