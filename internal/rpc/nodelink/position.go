package nodelink

import (
	"cmp"
	"context"
	"sync"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
)

// positionKey is the metadata key of the highest position that the node has been told.
const positionKey = "drainless-position-bin"

// PositionTracker keeps the highest position of the controllers' log. Nodes remember it,
// so that a controller whose data directory was rolled back can learn that before it votes.
type PositionTracker struct {
	mutex   sync.Mutex
	highest *nodepb.LogPosition
}

// CompareLogs orders two positions of one log.
func CompareLogs(a, b *nodepb.LogPosition) int {
	return cmp.Or(cmp.Compare(a.GetEntryTerm(), b.GetEntryTerm()), cmp.Compare(a.GetEntryIndex(), b.GetEntryIndex()))
}

func compareWrites(a, b *nodepb.LogPosition) int {
	return cmp.Or(cmp.Compare(a.GetLeaderTerm(), b.GetLeaderTerm()), cmp.Compare(a.GetWriteCount(), b.GetWriteCount()))
}

// FollowPosition is NotePosition for a controller that has admitted the node, whose records replace any others.
func (t *PositionTracker) FollowPosition(position *nodepb.LogPosition) {
	t.mutex.Lock()
	if id := position.GetRecordsId(); id != 0 && id != t.highest.GetRecordsId() {
		t.highest = position
	}
	t.mutex.Unlock()
	t.NotePosition(position)
}

// NotePosition keeps position, which may be nil, if it is the highest.
func (t *PositionTracker) NotePosition(position *nodepb.LogPosition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cmp.Or(compareWrites(position, t.highest), CompareLogs(position, t.highest)) > 0 {
		t.highest = position
	}
}

// GetPosition returns the highest position, or nil.
func (t *PositionTracker) GetPosition() *nodepb.LogPosition {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.highest
}

// NoteStream notes the position of the node whose stream a controller serves in ctx,
// and reports whether that node expects positions in the answers to its heartbeats.
func (t *PositionTracker) NoteStream(ctx context.Context) bool {
	values, position := metadata.ValueFromIncomingContext(ctx, positionKey), &nodepb.LogPosition{}
	if len(values) == 0 || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal([]byte(values[0]), position) != nil {
		return false
	}
	t.NotePosition(position)
	return true
}

func (t *PositionTracker) appendToContext(ctx context.Context) context.Context {
	encoded, _ := proto.Marshal(t.GetPosition()) // It has only integers.
	return metadata.AppendToOutgoingContext(ctx, positionKey, string(encoded))
}
