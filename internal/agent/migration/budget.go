package migration

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/transport"
)

const (
	maxUnprovenCount = 512
	// A larger frame than smallFrameBytes needs a slot, unless its connection has shown a grant.
	smallFrameBytes     = 64 << 10
	largeFrameSlotCount = 4
)

// peerBudget bounds what other hosts can make this one receive and compute, and allocate without a grant. A grant
// creates at most one copy, so the capacity of the host bounds the other connections.
type peerBudget struct {
	loadSlots       *loadSlots
	sources         *sourceSet
	largeFrameSlots *semaphore.Weighted

	mutex         sync.Mutex
	peers         map[string]*peerUsage
	unprovenCount int
}

type peerUsage struct {
	// connections are the unproven ones, oldest first.
	connections []*unprovenConnection
	// largeFrameSlot keeps one slow peer from taking every slot.
	largeFrameSlot *semaphore.Weighted
}

// unprovenConnection is an accepted connection that has created no copy. A nil one has no limits.
type unprovenConnection struct {
	conn   transport.Conn
	budget *peerBudget
	peer   *peerUsage
	// ctx ends at release.
	ctx    context.Context
	cancel context.CancelFunc
}

func newPeerBudget() *peerBudget {
	return &peerBudget{
		loadSlots: &loadSlots{slotCount: getLoadSlotCount()}, sources: &sourceSet{sources: map[string]*activeSource{}},
		largeFrameSlots: semaphore.NewWeighted(largeFrameSlotCount), peers: map[string]*peerUsage{},
	}
}

// admitConnection makes room by closing the oldest connection of the peer that has the most.
func (b *peerBudget) admitConnection(conn transport.Conn) *unprovenConnection {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unprovenCount == maxUnprovenCount {
		evicted := slices.MaxFunc(slices.Collect(maps.Values(b.peers)), func(first, second *peerUsage) int {
			return len(first.connections) - len(second.connections)
		}).connections[0]
		evicted.conn.Close()
		b.removeConnection(evicted)
	}
	name := conn.Peer().Name
	if b.peers[name] == nil {
		b.peers[name] = &peerUsage{largeFrameSlot: semaphore.NewWeighted(1)}
	}
	u := &unprovenConnection{conn: conn, budget: b, peer: b.peers[name]}
	u.ctx, u.cancel = context.WithCancel(context.Background())
	u.peer.connections = append(u.peer.connections, u)
	b.unprovenCount++
	return u
}

func (b *peerBudget) removeConnection(u *unprovenConnection) {
	index := slices.Index(u.peer.connections, u)
	if index < 0 {
		return
	}
	u.cancel()
	b.unprovenCount--
	if u.peer.connections = slices.Delete(u.peer.connections, index, index+1); len(u.peer.connections) == 0 {
		delete(b.peers, u.conn.Peer().Name)
	}
}

// release is for a connection that has ended or created a copy. It may be repeated.
func (u *unprovenConnection) release() {
	if u != nil {
		u.budget.mutex.Lock()
		defer u.budget.mutex.Unlock()
		u.budget.removeConnection(u)
	}
}

// readFrame reads and handles the stream's next frame, within the budget.
func (s *stream) readFrame(reader *frame.Reader) error {
	payloadBytes, err := reader.PeekLength()
	if err != nil {
		return err
	}
	if u := s.unproven; u != nil && payloadBytes > smallFrameBytes {
		for _, slots := range []*semaphore.Weighted{u.peer.largeFrameSlot, u.budget.largeFrameSlots} {
			if err := slots.Acquire(u.ctx, 1); err != nil {
				return err
			}
			defer slots.Release(1)
		}
	}
	if s.unsyncedBytes += payloadBytes; payloadBytes >= minPacedBytes && s.unsyncedBytes > maxUnslottedStreamBytes {
		s.input.beginLoad()
		defer s.input.endLoad()
	}
	kind, payload, err := reader.Next()
	if err == nil && kind == frameJoin && len(payload) <= smallFrameBytes {
		return s.serveChannel(payload, reader)
	} else if err == nil {
		err = s.handleFrame(kind, payload)
	}
	if s.incoming != nil {
		s.unproven.release()
		s.unproven = nil
	}
	return err
}
