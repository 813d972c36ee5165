package client

import (
	"crypto/sha256"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

const (
	// maxForwardedReadBlocks bounds the data of one Outcome. A larger read is only replayed.
	maxForwardedReadBlocks = 512
	// maxOutcomeBatchBytes ends a batch of Listener.TakeOutcomes.
	maxOutcomeBatchBytes = 256 << 10
	// maxKeptOutcomeBytes bounds, per disk, the outcomes that wait to be taken, and those
	// that wait for their replays. Further ones are dropped.
	maxKeptOutcomeBytes = 16 << 20
)

// OutcomeName identifies a request of one session.
type OutcomeName struct {
	Epoch      vdisk.Epoch
	Counter    uint64
	Operation  vdisk.Operation
	FirstBlock uint64
	BlockCount uint32
}

// Outcome is the success of a request whose device stopped before completing it. It
// may finish that request's replay in the disk's next session, on any host.
type Outcome struct {
	OutcomeName
	// Data is the result of a read, or the SHA-256 digest of a write's payload.
	Data []byte
	// Votes has the replies of the quorum that arrived after the stop. The positions of
	// the others are in the attachment's state.
	Votes []Vote
}

// Vote is the position on which one member's reply depends.
type Vote struct {
	SegmentIndex, ConfigVersion uint32
	Position                    wire.Position
	Tag                         uint64
}

func newOutcomeName(epoch vdisk.Epoch, request *vdisk.Request) OutcomeName {
	return OutcomeName{epoch, request.Counter, request.Operation, request.FirstBlock, request.BlockCount}
}

// getKey returns n, except under a mutation.
func (n OutcomeName) getKey() OutcomeName {
	switch {
	case testhook.IsMutated(testhook.ForwardAnyEpoch):
		n.Epoch = 0
	case testhook.IsMutated(testhook.ForwardAnyCounter):
		n.Counter = 0
	case testhook.IsMutated(testhook.ForwardAnyRange):
		n.Operation, n.FirstBlock = 0, 0
	}
	return n
}

// getMemoryBytes omits the payload of a write, which belongs to its request.
func (o *Outcome) getMemoryBytes() int {
	const overheadBytes, voteBytes = 256, 40
	memoryBytes := overheadBytes + len(o.Votes)*voteBytes
	if o.Operation == vdisk.OperationRead {
		memoryBytes += len(o.Data)
	}
	return memoryBytes
}

func (o *Outcome) hasValidLength() bool {
	switch o.Operation {
	case vdisk.OperationRead:
		return len(o.Data) == int(o.BlockCount)*vdisk.BlockBytes
	case vdisk.OperationWrite:
		return len(o.Data) == sha256.Size
	}
	return len(o.Data) == 0
}

// computeDigest runs without the attachment's mutex, so the size of a write cannot delay Stop.
func computeDigest(payload []byte) []byte {
	digest := sha256.Sum256(payload)
	return digest[:]
}
