package gateway

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/relay"
	"drainless/internal/controller/witness"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// Positions travel apart from the Hellos. A leader needs its witnesses before it can
// release anything, and the store nodes' Hellos are the last that it takes.

// reportStorePositions spares a new leader the wait for its witnesses' next heartbeats.
func (g *Gateway) reportStorePositions(link *leaderLink) {
	g.mutex.Lock()
	sessions := slices.Collect(maps.Values(g.sessions))
	g.mutex.Unlock()
	for _, s := range sessions {
		s.reportStorePosition(link)
	}
}

func (s *session[Message, Command]) reportStorePosition(link *leaderLink) {
	if s.role != pki.RoleStore {
		return
	}
	s.relayMutex.Lock()
	defer s.relayMutex.Unlock()
	if !s.hasHello || s.isClosed || link != s.gateway.link.Load() {
		return
	}
	if err := s.checkPosition(link); err != nil {
		s.cancel(err)
	}
}

// checkPosition returns a gRPC status if the node may not follow the leader of link. It needs relayMutex, and a Hello in the mirror.
func (s *session[Message, Command]) checkPosition(link *leaderLink) error {
	if link == nil || link == s.checkedLink {
		return nil
	}
	s.mutex.Lock()
	report := s.mirror.buildPositionReport()
	report.Position, report.CanWitness = s.position.GetPosition(), s.canWitness
	err := witness.CheckPosition(link.leadership.GetLineage(), report.Position, time.Now())
	if err == nil {
		s.checkedLink = link
	}
	s.mutex.Unlock()
	// Only the leader knows whether its records are still unused.
	mayDisprove := report.HasData && link.leadership.GetLineage().GetIsUnused()
	if report.IsStore || mayDisprove || err != nil && link.getBacklog() < hostReplayBacklog {
		link.send(s.addIdentity(&relay.Envelope{Body: &relay.Envelope_PositionReport{PositionReport: report}}))
	}
	if err != nil {
		return status.Errorf(codes.FailedPrecondition, "%v; %s", err, witness.Remedy)
	}
	return nil
}

// advancePosition returns the position for the answer to a heartbeat, or nil. link has passed checkPosition.
func (s *session[Message, Command]) advancePosition(link *leaderLink) *nodepb.LogPosition {
	if link == nil {
		return nil
	}
	position := link.witnessedPosition.Load()
	if position.GetRecordsId() == 0 || position.IsUnused {
		return nil
	}
	s.position.FollowPosition(position)
	return position
}

// GetFollowedPosition returns the last witnessed position that any leader has sent, or nil.
func (g *Gateway) GetFollowedPosition() *nodepb.LogPosition { return g.followedPosition.Load() }

// SetFollowedPosition gives a Gateway that does not run yet the position of the process whose etcd member it continues.
func (g *Gateway) SetFollowedPosition(position *nodepb.LogPosition) {
	g.followedPosition.Store(position)
}

// takesHellos is false while the leader's records are closed.
func (l *leaderLink) takesHellos() bool { return l.witnessedPosition.Load() != nil }

func (g *Gateway) applyWitnessedPosition(link *leaderLink, position *nodepb.LogPosition) {
	if link.witnessedPosition.Store(position); position.RecordsId != 0 {
		g.followedPosition.Store(position)
	}
}
