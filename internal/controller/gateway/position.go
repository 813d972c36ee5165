package gateway

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/record"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// checkPosition returns a gRPC status if the node may not follow the leader of link. It needs relayMutex.
func (s *session[Message, Command]) checkPosition(link *leaderLink) error {
	if link == nil || link == s.link {
		return nil
	}
	leadership := link.getLeadership()
	err := record.CheckPosition(leadership, s.position.GetPosition())
	if err == nil {
		return nil
	}
	if isStore := s.role == pki.RoleStore; isStore || !link.hasRefusedHost.Swap(true) {
		refusal := &relay.PositionRefusal{IsStore: isStore, IsRolledBack: errors.Is(err, record.ErrRolledBack), Cause: err.Error()}
		link.send(&relay.Envelope{Node: s.node, Body: &relay.Envelope_PositionRefusal{PositionRefusal: refusal}})
	}
	return status.Error(codes.FailedPrecondition, err.Error())
}

// hasPosition reports whether the node has followed the records of the leader of link.
func (s *session[Message, Command]) hasPosition(link *leaderLink) bool {
	id := s.position.GetPosition().GetRecordsId()
	return id != 0 && id == link.getLeadership().GetLineage().GetRecordsId()
}

// advancePosition returns the position for the answer to a heartbeat, or nil. link has passed checkPosition.
func (s *session[Message, Command]) advancePosition(link *leaderLink) *nodepb.LogPosition {
	if link == nil || !s.expectsPosition {
		return nil
	}
	// A leader of an earlier release has no lineage, and confirms nothing.
	if link.leadership.GetLineage() != nil && !link.areRecordsConfirmed.Load() {
		return nil
	}
	position := s.gateway.config.GetPosition(link.getLeadership())
	s.position.FollowPosition(position)
	return position
}

// getLeadership returns the latest leader key of the link's term.
func (l *leaderLink) getLeadership() *record.Leadership {
	if l.getLeader != nil {
		if current, _, _ := l.getLeader(); current.Term == l.leadership.Term {
			return current
		}
	}
	return l.leadership
}
