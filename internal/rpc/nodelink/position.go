package nodelink

import (
	"cmp"
	"context"
	"sync"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
)

const (
	// positionKey is the metadata key of the highest position that the node has been told.
	positionKey = "drainless-position-bin"
	// witnessKey is in the metadata of a node that answers StoreCommand.position_to_save.
	witnessKey = "drainless-witness"
)

// PositionTracker keeps the highest position of the controllers' records that a node has been told.
type PositionTracker struct {
	mutex   sync.Mutex
	highest *nodepb.LogPosition
}

// FollowPosition keeps position, which may be nil, if it is the highest or is in other records.
func (t *PositionTracker) FollowPosition(position *nodepb.LogPosition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	order := cmp.Or(cmp.Compare(position.GetLeaderTerm(), t.highest.GetLeaderTerm()), cmp.Compare(position.GetWriteCount(), t.highest.GetWriteCount()))
	if id := position.GetRecordsId(); id != 0 && (id != t.highest.GetRecordsId() || order > 0) {
		t.highest = position
	}
}

// GetPosition returns the highest position, or nil.
func (t *PositionTracker) GetPosition() *nodepb.LogPosition {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.highest
}

// RecordStream follows the position of the node whose stream a controller serves in ctx.
func (t *PositionTracker) RecordStream(ctx context.Context) {
	values, position := metadata.ValueFromIncomingContext(ctx, positionKey), &nodepb.LogPosition{}
	if len(values) > 0 && (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal([]byte(values[0]), position) == nil {
		t.FollowPosition(position)
	}
}

// CanWitness reports whether the store node whose stream a controller serves in ctx saves positions on request.
func CanWitness(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, witnessKey)) > 0
}

func (t *PositionTracker) appendToContext(ctx context.Context) context.Context {
	encoded, _ := proto.Marshal(t.GetPosition()) // It has no string.
	return metadata.AppendToOutgoingContext(ctx, positionKey, string(encoded), witnessKey, "1")
}
