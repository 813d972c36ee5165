package nodelink

import (
	"context"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A stamp tells a delayed stream from the one that replaced it. It is the node's clock at the start
// of the stream, raised above every stamp that the node has used or that the leader has named.

// stampKey is the metadata key of a stream's stamp.
const stampKey = "drainless-stamp"

// GetStamp returns the stamp of the stream that a controller serves in ctx, or zero.
func GetStamp(ctx context.Context) int64 {
	stamp, _ := strconv.ParseInt(strings.Join(metadata.ValueFromIncomingContext(ctx, stampKey), ""), 10, 64)
	return stamp
}

// NewReplacedError returns a gRPC status after which the node opens a stream with a higher stamp than stamp.
func NewReplacedError(stamp int64) error {
	replaced := status.New(codes.Unavailable, "the leader has a later stream of this node, or moves it to another controller")
	replaced, _ = replaced.WithDetails(wrapperspb.Int64(stamp)) // It fails only for the code OK.
	return replaced.Err()
}

// advanceStamp returns a stamp above both minStamp and every earlier result.
func (s *linkState) advanceStamp(minStamp int64) int64 {
	s.stampMutex.Lock()
	defer s.stampMutex.Unlock()
	s.lastStamp = max(s.lastStamp, minStamp) + 1
	return s.lastStamp
}

func (s *linkState) recordStreamError(err error) {
	for _, detail := range status.Convert(err).Details() {
		if stamp, isStamp := detail.(*wrapperspb.Int64Value); isStamp {
			s.advanceStamp(stamp.Value)
		}
	}
}
