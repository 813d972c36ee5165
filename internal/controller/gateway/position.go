package gateway

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// storeRefusal is the cause for which a store node was refused in term.
type storeRefusal struct {
	term  uint64
	cause error
}

// GetStoreRefusal returns an error if a store node has shown that the records of term lack writes.
func (g *Gateway) GetStoreRefusal(term uint64) error {
	if refusal := g.storeRefusal.Load(); refusal != nil && refusal.term == term {
		return refusal.cause
	}
	return nil
}

// checkPosition returns a gRPC status if the node may not follow the leader of link. It needs relayMutex.
func (s *session[Message, Command]) checkPosition(link *leaderLink) error {
	if link == nil || link == s.link {
		return nil
	}
	leadership := link.getLeadership()
	err := etcd.CheckPosition(leadership, s.position.GetPosition())
	if err == nil {
		return nil
	}
	if s.role == pki.RoleStore {
		s.gateway.storeRefusal.Store(&storeRefusal{term: leadership.Term, cause: fmt.Errorf("store node %s is refused: %w", s.node, err)})
	}
	return status.Error(codes.FailedPrecondition, err.Error())
}

// advancePosition returns the position for the answer to a heartbeat, or nil. link has passed checkPosition.
func (s *session[Message, Command]) advancePosition(link *leaderLink) *nodepb.LogPosition {
	if link == nil || !s.expectsPosition {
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
