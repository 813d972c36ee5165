package replica

import (
	"errors"
	"fmt"

	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// ErrNewIncarnation ends a Session, so that every command belongs to the incarnation of its Hello.
var ErrNewIncarnation = errors.New("the node has taken a new incarnation")

// Session is the node's side of one stream to a controller. It does no I/O, and is
// not safe for concurrent use. After an error the stream must end; the controller
// repeats its commands after the next Hello.
type Session struct {
	node        *Node
	incarnation uint64
	// descriptionRequests wait for a heartbeat.
	descriptionRequests []descriptionRequest
	snapshots           snapshotReporter
}

// OpenSession returns a session, which replaces the previous one, and its Hello. The
// caller adds the node's location. It must commit the engine before it sends the
// Hello, or the controller could learn of an incarnation that a crash undoes.
func (n *Node) OpenSession() (*Session, *nodepb.StoreHello) {
	session := &Session{node: n, incarnation: n.engine.GetNodeState().Incarnation}
	hello := &nodepb.StoreHello{Features: feature.ListNames(), RecoveredPosition: encodePosition(n.engine.GetRecoveredState())}
	hello.HighestTerm = n.witness.getTerm()
	n.takeChangedReports()
	for _, report := range n.ListReports() {
		hello.Segments = append(hello.Segments, report.encode())
	}
	// The position is read last, so that it covers the reports.
	hello.Position = encodePosition(n.engine.GetNodeState())
	hello.Position.Incarnation = session.incarnation
	for _, record := range n.witness.boots {
		hello.Boots = append(hello.Boots, &nodepb.StoreBoot{Id: record.Boot, EndPosition: record.End})
	}
	return session, hello
}

func encodePosition(state engine.NodeState) *nodepb.StorePosition {
	return &nodepb.StorePosition{Incarnation: state.Incarnation, BootCount: state.BootCount, LogPosition: state.Position}
}

// ApplyCommand executes a command of the controller. Later heartbeats have the answers.
func (s *Session) ApplyCommand(command *nodepb.StoreCommand) error {
	n := s.node
	if err := n.witness.enforceTerm(command.GetTerm()); err != nil {
		return err
	}
	switch body := command.GetBody().(type) {
	case *nodepb.StoreCommand_Refuse:
		return fmt.Errorf("the controller refused this store node: %s", body.Refuse.GetReason())
	case *nodepb.StoreCommand_Admit:
		n.witness.applyAdmission(s.incarnation, body.Admit)
		s.snapshots.resetReports(n)
	case *nodepb.StoreCommand_ConfirmConfigurations:
		n.witness.confirmConfigurations(body.ConfirmConfigurations)
	case *nodepb.StoreCommand_SearchFormerReplicas:
		for _, set := range body.SearchFormerReplicas.GetSets() {
			n.setFormerReplicas(set)
		}
	case *nodepb.StoreCommand_Describe:
		s.descriptionRequests = append(s.descriptionRequests, n.beginDescription(body.Describe))
	}
	for _, release := range command.GetReleaseOwners().GetReleases() {
		n.releaseOwner(release)
	}
	// A segment without space does not hold up the others, whose drops may free some.
	var spaceErr error
	checkError := func(err error) {
		if errors.Is(err, engine.ErrFull) {
			spaceErr = err
		} else if err != nil {
			n.config.Logger.Error("cannot apply a command of the controller", "error", err)
		}
	}
	for _, token := range command.GetInstall().GetSegments() {
		checkError(n.installSegment(token, command.GetInstall().GetAbandonedRecoveryTimes()))
	}
	for _, proposal := range command.GetPropose().GetProposals() {
		checkError(n.proposeSuccessor(proposal.GetConfiguration(), proposal.GetBallot(), proposal.GetSuccessor()))
	}
	for _, disk := range command.GetDelete().GetDiskIds() {
		checkError(n.DeleteDisk(vdisk.ID(disk)))
	}
	if deletion := command.GetDeleteSnapshots(); deletion != nil {
		checkError(n.applySnapshotDeletion(deletion))
	}
	if exchange := command.GetExchangeManifests(); exchange != nil {
		checkError(s.snapshots.exchangeManifests(n, exchange))
	}
	return spaceErr
}

// CreateHeartbeat returns the node's position and the reports that changed since the
// previous call. The caller adds the state of the node's disk. It must send a heartbeat that has reports.
func (s *Session) CreateHeartbeat() (*nodepb.StoreHeartbeat, error) {
	n := s.node
	reports := s.appendDescriptions(append(n.takeChangedReports(), n.deletionReports.takeAll()...))
	state := n.engine.GetNodeState()
	if state.Incarnation != s.incarnation {
		return nil, ErrNewIncarnation
	}
	return &nodepb.StoreHeartbeat{
		Position: encodePosition(state), Segments: reports, SlowPeers: n.repairer.listSlowPeers(),
		Snapshots:       s.snapshots.takeReports(n, reports),
		StaleWriteCount: n.staleWriteCount.Load(), RepairedBlockCount: n.repairedBlockCount.Load(),
	}, nil
}
