package storetest

import (
	"drainless/internal/rpc/nodepb"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
)

// admission is what the authority knows of a node.
type admission struct {
	// session is nil until the authority has checked the current process.
	session *replica.Session
	// remembered is the latest durable state of the node's disk, and positions has that of each incarnation.
	remembered engine.NodeState
	positions  map[uint64]engine.Position
	// reportedPosition is that of the latest report on which the authority has acted.
	reportedPosition engine.Position
	// isRollbackIgnored is true if only the ignored heartbeats show that the current process was rolled back.
	isRollbackIgnored bool
	// admittedBoot is the boot of the latest Hello.
	admittedBoot uint64
}

// GetIncarnation returns the latest incarnation that the authority has admitted.
func (n *Node) GetIncarnation() uint64 { return n.remembered.Incarnation }

// GetReport returns the zero Report if the node is down or has no replica of the segment.
func (n *Node) GetReport(key engine.SegmentKey) replica.Report {
	if n.IsRunning() {
		for _, report := range n.Replica.ListReports() {
			if report.Key == key {
				return report
			}
		}
	}
	return replica.Report{}
}

// ApplyCommand passes a command to a running node that the authority has admitted.
func (n *Node) ApplyCommand(command *nodepb.StoreCommand) {
	if n.session.ApplyCommand(command) != nil {
		n.cluster.Authority.scheduleReconcile()
	}
	n.ScheduleTick()
}

// ReleaseOwner is ApplyCommand for one release.
func (n *Node) ReleaseOwner(release *nodepb.OwnerRelease) {
	n.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_ReleaseOwners{ReleaseOwners: &nodepb.ReleaseOwners{Releases: []*nodepb.OwnerRelease{release}}}})
}

// ConfirmConfigurations completes the admission by an authority with IsRestored.
func (n *Node) ConfirmConfigurations(unreportedStores ...string) {
	confirmation := &nodepb.ConfirmConfigurations{UnreportedStores: unreportedStores}
	n.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_ConfirmConfigurations{ConfirmConfigurations: confirmation}})
}

// TakeReports returns the reports of the node's next heartbeat.
func (n *Node) TakeReports() []*nodepb.SegmentReport {
	heartbeat, err := n.session.CreateHeartbeat()
	if err != nil {
		var hello *nodepb.StoreHello
		n.session, hello = n.Replica.OpenSession()
		return hello.GetSegments()
	}
	return heartbeat.GetSegments()
}

func (n *Node) applyAdmission(isRolledBack bool) {
	admit := &nodepb.AdmitStore{IsRolledBack: isRolledBack, PreviousBootId: n.admittedBoot, MayLackConfigurations: n.cluster.Authority.IsRestored}
	for _, d := range n.cluster.Authority.disks {
		for index, config := range d.Configs {
			if config.Version > max(1, n.GetReport(d.GetKey(index)).ConfigVersion) {
				admit.OutdatedSegments = append(admit.OutdatedSegments, &nodepb.SegmentVersion{DiskId: uint64(d.ID), Index: config.Index, ConfigurationVersion: config.Version})
			}
		}
	}
	n.ApplyCommand(&nodepb.StoreCommand{Body: &nodepb.StoreCommand_Admit{Admit: admit}})
}

// SetIgnoresHeartbeats makes the authority admit a node that was rolled back, unless
// it lacks a report on which the authority has acted. A controller does that if the
// rollback is shorter than its heartbeat interval. Ending it detects those rollbacks.
func (a *Authority) SetIgnoresHeartbeats(ignoresHeartbeats bool) {
	a.ignoresHeartbeats = ignoresHeartbeats
	for _, n := range a.cluster.Nodes {
		if n.isRollbackIgnored && !ignoresHeartbeats && n.IsRunning() && n.session != nil {
			n.isRollbackIgnored = false
			n.applyAdmission(true)
		}
	}
}

// admitNode compares a new process of a node with what the authority remembers.
func (a *Authority) admitNode(n *Node) {
	if n.session != nil || (a.isDown && n.remembered.Incarnation != 0) {
		return
	}
	var hello *nodepb.StoreHello
	n.session, hello = n.Replica.OpenSession()
	recovered := n.Engine.GetRecoveredState()
	isRolledBack := recovered.Position < n.positions[recovered.Incarnation]
	if isRolledBack {
		// The incarnation stays behind, however far its log grows again.
		n.positions[recovered.Incarnation] = ^engine.Position(0)
	}
	n.isRollbackIgnored = isRolledBack && a.ignoresHeartbeats && recovered.Position >= n.reportedPosition
	n.applyAdmission(isRolledBack && !n.isRollbackIgnored)
	n.admittedBoot = hello.Boots[len(hello.Boots)-1].Id
	n.rememberState()
}

func (n *Node) rememberState() {
	if n.positions == nil {
		n.positions = map[uint64]engine.Position{}
	}
	n.remembered = n.Engine.GetNodeState()
	n.positions[n.remembered.Incarnation] = max(n.positions[n.remembered.Incarnation], n.remembered.Position)
}

func (a *Authority) recordCommit(n *Node) {
	if n.session != nil {
		n.rememberState()
	}
}
