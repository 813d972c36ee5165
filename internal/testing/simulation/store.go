//go:build testhooks

package simulation

import (
	"crypto/ed25519"
	"slices"
	"time"

	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

const heartbeatInterval = 500 * time.Millisecond

// storeDaemon is the stream from one process of a store node to the controller.
type storeDaemon struct {
	*world
	name          string
	engine        *engine.Engine
	session       *session
	nodeSession   *replica.Session
	heartbeatTime time.Duration
	// hasChanged is set by a mutation, whose report is due once it is durable.
	hasChanged, isHeartbeatScheduled bool
}

// configureStore runs at each start of a store node. The first starts precede w.Cluster.
func (w *world) configureStore(scheduler *storetest.Scheduler, config *replica.Config) {
	d := &storeDaemon{world: w, name: config.Name, engine: config.Engine}
	w.stores = append(slices.DeleteFunc(w.stores, func(other *storeDaemon) bool { return other.name == d.name }), d)
	requestCommit := config.RequestCommit
	config.RequestCommit = func() {
		requestCommit()
		d.noteChange()
	}
	config.OnReport = d.noteChange
	config.OnIncarnation = func() { d.session.close() }
	config.Recorder = &replicaObserver{oracle: &w.oracle, node: d.name}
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
	s.store = d
	nodeSession, hello := node.Replica.OpenSession()
	d.nodeSession, hello.Address = nodeSession, d.name
	_, err := d.engine.Commit()
	d.checkError("commit before a Hello", err)
	d.recordEvent("%s connects with %+v %+v", d.name, d.engine.GetNodeState(), node.Replica.ListReports())
	s.sendHello(func(leader *core.Core) { leader.ConnectStore(d.name, s.id, hello) })
	d.noteChange()
}

func (d *storeDaemon) handleCommand(s *session, command *nodepb.StoreCommand) {
	node := d.getNode()
	if node == nil || !s.isOpen() {
		return
	}
	for _, token := range command.GetInstall().GetSegments() {
		if d.isTraced() {
			d.recordEvent("%s installs %s", d.name, token[2:len(token)-ed25519.SignatureSize])
		}
	}
	if err := d.nodeSession.ApplyCommand(command); err != nil {
		d.recordEvent("%s ends its stream: %v", d.name, err)
		s.close()
	}
	node.ScheduleTick()
	d.noteChange()
}

func (d *storeDaemon) noteChange() {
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
	if d.hasChanged {
		d.noteChange()
		d.hasChanged = false
	}
	heartbeat, err := d.nodeSession.CreateHeartbeat()
	if err != nil {
		d.session.close()
		return
	}
	if len(heartbeat.Segments) > 0 {
		d.recordEvent("%s reports %+v", d.name, node.Replica.ListReports())
	} else if d.Now()-d.heartbeatTime < heartbeatInterval {
		return
	}
	d.heartbeatTime = d.Now()
	d.session.sendToLeader(func(leader *core.Core) { leader.HandleStoreHeartbeat(d.name, heartbeat) })
}
