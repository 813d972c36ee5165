//go:build testhooks

package simulation

import (
	"bytes"
	"slices"
	"time"

	"drainless/internal/controller/core"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
)

const heartbeatInterval = 500 * time.Millisecond

// storeDaemon is the stream from one process of a store node to the controller.
type storeDaemon struct {
	*world
	name    string
	engine  *engine.Engine
	session *session
	// incarnation is that of the last Hello.
	incarnation   uint64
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
	state := d.engine.GetNodeState()
	d.incarnation = state.Incarnation
	node.Replica.TakeChangedReports()
	reports := node.Replica.ListReports()
	hello := &nodepb.StoreHello{
		Features: feature.ListNames(),
		Address:  d.name, Position: encodePosition(state), RecoveredPosition: encodePosition(d.engine.GetRecoveredState()),
		Segments: encodeReports(reports),
	}
	// The controller must not learn of an incarnation that a crash could undo.
	_, err := d.engine.Commit()
	d.checkError("commit before a Hello", err)
	d.recordEvent("%s connects with %+v %+v", d.name, state, reports)
	s.sendHello(func(leader *core.Core) { leader.ConnectStore(d.name, s.id, hello) })
	d.noteChange()
}

func (d *storeDaemon) handleCommand(s *session, command *nodepb.StoreCommand) {
	node := d.getNode()
	if node == nil || !s.isOpen() {
		return
	}
	if admit := command.GetAdmit(); admit != nil {
		node.Replica.Admit(d.incarnation, admit.IsRolledBack)
	}
	for _, token := range command.GetInstall().GetSegments() {
		if d.isTraced() {
			d.recordEvent("%s installs %s", d.name, token[2:bytes.LastIndex(token, []byte("]}"))+2])
		}
		if err := node.Replica.InstallSegment(token); err != nil {
			d.recordEvent("%s refuses the configuration: %v", d.name, err)
		}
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
	state, reports := d.engine.GetNodeState(), node.Replica.TakeChangedReports()
	if state.Incarnation != d.incarnation {
		d.session.close()
		return
	}
	heartbeat := &nodepb.StoreHeartbeat{Position: encodePosition(state)}
	if len(reports) > 0 {
		d.recordEvent("%s reports %+v", d.name, reports)
		heartbeat.Segments = encodeReports(reports)
	} else if d.Now()-d.heartbeatTime < heartbeatInterval {
		return
	}
	d.heartbeatTime = d.Now()
	d.session.sendToLeader(func(leader *core.Core) { leader.HandleStoreHeartbeat(d.name, heartbeat) })
}

func encodePosition(state engine.NodeState) *nodepb.StorePosition {
	return &nodepb.StorePosition{Incarnation: state.Incarnation, BootCount: state.BootCount, LogPosition: state.Position}
}

func encodeReports(reports []replica.Report) []*nodepb.SegmentReport {
	var encoded []*nodepb.SegmentReport
	for _, report := range reports {
		encoded = append(encoded, &nodepb.SegmentReport{
			DiskId: uint64(report.Key.Disk), Index: report.Key.Index,
			ConfigurationVersion: report.ConfigVersion, IsVoting: report.IsVoting, Configuration: report.Config,
		})
	}
	return encoded
}
