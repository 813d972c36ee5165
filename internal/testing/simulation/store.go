//go:build testhooks

package simulation

import (
	"hash/crc32"
	"slices"
	"time"

	"drainless/internal/controller/core"
	"drainless/internal/controller/witness"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

const (
	heartbeatInterval  = 500 * time.Millisecond
	retainedHelloCount = 3
)

type sentHello struct {
	session *session
	hello   *nodepb.StoreHello
}

func appendBounded[T any](values []T, value T, maxCount int) []T {
	return append(values[max(0, len(values)+1-maxCount):], value)
}

// storeDaemon is the stream from one process of a store node to the controller.
type storeDaemon struct {
	*world
	name          string
	engine        *engine.Engine
	session       *session
	nodeSession   *replica.Session
	heartbeatTime time.Duration
	// reports has the latest one of each segment in this session.
	reports map[uint32]*nodepb.SegmentReport
	// hasChanged is set by a mutation, whose report is due once it is durable.
	hasChanged, isHeartbeatScheduled bool
	// awaitsConfirmation keeps the heartbeats of an idle node going, since the leader sends nodepb.ConfirmConfigurations only after one.
	awaitsConfirmation bool
}

// configureStore runs at each start of a store node. The first starts precede w.Cluster.
func (w *world) configureStore(scheduler *storetest.Scheduler, config *replica.Config) {
	d := &storeDaemon{world: w, name: config.Name, engine: config.Engine}
	w.stores = append(slices.DeleteFunc(w.stores, func(other *storeDaemon) bool { return other.name == d.name }), d)
	requestCommit := config.RequestCommit
	config.RequestCommit = func() {
		requestCommit()
		d.recordChange()
	}
	config.OnReport = d.recordChange
	config.OnIncarnation = func() { d.session.close() }
	config.Recorder = &replicaObserver{oracle: &w.oracle, node: d.name, engine: config.Engine}
	config.MaxSealCount, config.MissingBlockTimeout = w.profile.maxSealCount, w.profile.maxFaultDuration
	scheduler.Schedule(0, d.connect)
}

// getNode returns nil once the process has ended.
func (d *storeDaemon) getNode() *storetest.Node {
	if node := d.GetNode(d.name); node.Engine == d.engine {
		return node
	}
	return nil
}

func (d *storeDaemon) connect() {
	node := d.getNode()
	if node == nil {
		return
	}
	if d.session = d.controller.openSession(d.name); d.session == nil {
		d.Schedule(d.controller.drawRedialDelay(), d.connect)
		return
	}
	s := d.session
	s.store, d.reports = d, map[uint32]*nodepb.SegmentReport{}
	nodeSession, hello := node.Replica.OpenSession()
	d.nodeSession, d.heartbeatTime, hello.Address, hello.MountPoint = nodeSession, -heartbeatInterval, d.name, "/data"
	hello.Origin, hello.Features = d.getOrigin(d.name), feature.ListNames()
	hello.MachineId = hello.Origin.MachineId
	machine := d.getStoreMachine(node)
	if machine.isUnmounted {
		hello.MountPoint = "/"
	}
	machine.hellos = appendBounded(machine.hellos, sentHello{s, hello}, retainedHelloCount)
	_, err := d.engine.Commit()
	d.checkError("commit before a Hello", err)
	if d.isTraced() {
		d.recordEvent("%s connects at %+v", describeNode(node), d.engine.GetNodeState())
	}
	report := &witness.Report{
		IsStore: true, CanWitness: true, Position: d.controller.positionFiles[node.FileSystem], HasData: len(hello.Segments) > 0,
		Incarnation: hello.Position.Incarnation, FailureDomain: hello.FailureDomain, MachineId: hello.MachineId,
	}
	s.sendHello(report, func(leader *core.Core) { leader.ConnectStore(d.name, s.id, hello) })
	d.recordChange()
}

func (d *storeDaemon) handleCommand(s *session, command *nodepb.StoreCommand) {
	node := d.getNode()
	if node == nil || !s.isOpen() {
		return
	}
	if command.GetInstall() != nil || command.GetPropose() != nil {
		machine := d.getStoreMachine(node)
		machine.commands = appendBounded(machine.commands, command, retainedCommandCount)
	} else {
		d.recordEvent("%s receives %v", d.name, command)
	}
	if confirmation := command.GetConfirmConfigurations(); confirmation != nil || command.GetAdmit() != nil {
		d.awaitsConfirmation = command.GetAdmit().GetMayLackConfigurations() || len(confirmation.GetUnreportedStores()) > 0
	}
	configCount := d.result.Counts["configuration"]
	for _, token := range command.GetInstall().GetSegments() {
		if config := d.members.recordToken(token); d.isTraced() {
			d.recordEvent("%s receives %s", d.name, describeConfig(&config))
		}
	}
	for _, proposal := range command.GetPropose().GetProposals() {
		config := d.members.recordToken(proposal.Configuration)
		d.recordEvent("%s receives ballot %x after version %d of segment %d, with value %08x",
			d.name, proposal.Ballot, config.Version, config.Index, crc32.ChecksumIEEE(proposal.Successor))
		d.incrementCount("proposal")
		d.reachMembershipStep()
	}
	if err := d.nodeSession.ApplyCommand(command); err != nil {
		d.recordEvent("%s ends its stream: %v", d.name, err)
		s.close()
	}
	node.ScheduleTick()
	d.recordChange()
	d.interruptRemoval(d.name, d.result.Counts["configuration"] > configCount)
}

func (d *storeDaemon) recordChange() {
	d.hasChanged = true
	if d.session.isOpen() && !d.isHeartbeatScheduled {
		d.isHeartbeatScheduled = true
		d.Schedule(replica.TickInterval, d.sendHeartbeat)
	}
}

func (d *storeDaemon) sendHeartbeat() {
	d.isHeartbeatScheduled = false
	node := d.getNode()
	if node == nil || !d.session.isOpen() {
		return
	}
	if d.hasChanged || d.awaitsConfirmation {
		d.recordChange()
		d.hasChanged = false
	}
	heartbeat, err := d.nodeSession.CreateHeartbeat()
	if err != nil {
		d.session.close()
		return
	}
	if len(heartbeat.Segments)+len(heartbeat.Snapshots) == 0 && d.Now()-d.heartbeatTime < heartbeatInterval {
		return
	}
	if len(heartbeat.Segments) > 0 && d.isTraced() {
		d.recordEvent("%s reports", describeNode(node))
	}
	for _, report := range heartbeat.Segments {
		d.checkPromise(report)
	}
	d.heartbeatTime, heartbeat.EvidenceAgeNs = d.Now(), uint64(node.Replica.GetEvidenceAge())
	d.addSizes(heartbeat)
	d.session.sendToLeader(func(leader *core.Core) { leader.HandleStoreHeartbeat(d.name, heartbeat) })
}

// checkPromise requires that an acceptor accepts no ballot below one that it has promised.
func (d *storeDaemon) checkPromise(report *nodepb.SegmentReport) {
	previous := d.reports[report.Index]
	d.reports[report.Index] = report
	if previous.GetConfigurationVersion() == report.ConfigurationVersion && report.AcceptedBallot != 0 &&
		report.AcceptedBallot != previous.GetAcceptedBallot() && report.AcceptedBallot < previous.GetPromisedBallot() {
		d.reportViolation(Membership, "%s accepted ballot %x after it promised %x", d.name, report.AcceptedBallot, previous.PromisedBallot)
	}
}

// repeatHellos delivers Hellos again, as the abandoned link of a follower might: that
// of a node's current stream, or of an earlier one or an earlier process. The
// leader's answer reaches the stream if it is open, and the node then reconnects.
func (w *world) repeatHellos() bool {
	c := &w.controller
	return w.injectIntoStores(func(node *storetest.Node) bool {
		hellos := w.getStoreMachine(node).hellos
		sent, current := drawChoice(w.Scheduler, hellos[len(hellos)-1], drawChoice(w.Scheduler, hellos...)), c.connected[node.Name]
		if c.core == nil {
			return false
		}
		w.recordEvent("the leader gets a late Hello of %s at %v", node.Name, sent.hello.Position)
		c.applyInput(func(leader *core.Core) { leader.ConnectStore(node.Name, sent.session.id, sent.hello) })
		w.scheduleFaultEnd(w.drawFaultDuration(), func() {
			if current.close(); c.connected[node.Name] == nil {
				c.applyInput(func(leader *core.Core) { leader.DisconnectStore(node.Name) })
			}
		})
		return true
	})
}

// repeatStoreCommands delivers old configurations, orders to drop and proposals, as a deposed leader might.
func (w *world) repeatStoreCommands() (isInjected bool) {
	for _, d := range w.stores {
		if commands := w.getStoreMachine(w.GetNode(d.name)).commands; len(commands) > 0 && d.session.isOpen() {
			d.handleCommand(d.session, drawChoice(w.Scheduler, commands[w.Random.IntN(len(commands)):]...))
			isInjected = true
		}
	}
	return isInjected
}
