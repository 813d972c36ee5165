package vmm

import (
	"time"

	"drainless/internal/rpc/nodepb"
)

// MaxChunkBytes bounds one chunk of a migration stream.
const MaxChunkBytes = 1 << 20

// ChunkSink sends the concatenation of parts as one chunk of at most
// MaxChunkBytes. It copies the parts before it returns and blocks for
// backpressure.
type ChunkSink func(parts ...[]byte) error

// Channel is a further connection of an attempt, for one goroutine at a time. Its chunks reach
// Instance.LoadChunk in order, but concurrently with those of other channels and of the Stream.
type Channel interface {
	// SendChunk is a ChunkSink without a buffer.
	SendChunk(parts ...[]byte) error
	// IsFast reports whether a chunk of MaxChunkBytes would now delay no other traffic on the link.
	IsFast() bool
	// IsContended reports whether disk writes fill the link, so that each connection gets only a small share of it.
	IsContended() bool
	// WaitForChunkAck returns once the destination has loaded the channel's chunks so far.
	WaitForChunkAck() error
}

// MigrationOptions are the settings of one attempt.
type MigrationOptions struct {
	// Command names the attempt and its destination.
	Command     *nodepb.StartAttempt
	MemoryBytes uint64
	// MaxPause is the pause after which the attempt rolls back.
	MaxPause time.Duration
	// MustDrain asks for Stream.DrainDisks in the pause. It needs Capabilities.CanDrain.
	MustDrain bool
}

// Stream connects the source's driver to the destination's for one attempt. Its
// methods fail once the attempt has ended.
//
// A pause is WaitForPausePermission, BeginPause and ConfirmPause, in this order.
// The guest may stop at any time after the permission.
type Stream interface {
	// SendChunk is a ChunkSink. The chunk may stay in a buffer until Flush,
	// WaitForChunkAck or the end of Migrate.
	SendChunk(parts ...[]byte) error
	Flush() error
	// GetSentBytes returns the size of all chunks so far.
	GetSentBytes() uint64
	// CountSentBytes adds memory that the VMM has sent by itself to GetSentBytes and to the progress.
	CountSentBytes(sentBytes uint64)
	// WaitForChunkAck returns the destination's Instance.GetLoadReport once it has
	// loaded every chunk so far.
	WaitForChunkAck() (report []byte, err error)
	// GetMarkerTimeout returns how long one connection of the destination may wait for the chunks of
	// the others in a pause. It is zero for a destination of release 0.4.0, which cannot wait.
	GetMarkerTimeout() time.Duration
	// OpenChannels returns as many channels as suit the guest's size, possibly none. It is called at most once.
	OpenChannels() ([]Channel, error)
	// SendBulk runs send as one of the few bulk copies that a host allows at once.
	// Its chunks wait for the host's pauses, so the guest must not pause meanwhile.
	SendBulk(send func() error) error
	// BeginRound describes the round that starts now, for the operator.
	BeginRound(remainingBytes, dirtyBytesPerSecond uint64)
	// GetMaxThrottle returns the highest fraction that ReportThrottle may get.
	GetMaxThrottle() float64
	// ReportRound counts a finished round, and ReportThrottle the fraction of time
	// for which the vCPUs are stopped from now on.
	ReportRound()
	ReportThrottle(fraction float64)
	// LimitDiskReads bounds the rate at which the disks dirty memory, until the attempt ends.
	LimitDiskReads(bytesPerSecond uint64)

	// WaitForPausePermission waits for at most timeout until the destination is
	// ready and earlier replays have completed. barrierTime is zero without a barrier.
	WaitForPausePermission(timeout time.Duration) (barrierTime time.Time, isPermitted bool, err error)
	// AnnouncePause gives both hosts priority ahead of BeginPause, and fails if the
	// destination is too far away for the pause. It is optional.
	AnnouncePause() error
	// BeginPause starts the pause deadline. It may be called while SendChunk blocks.
	BeginPause() error
	// ReportSelfStop follows BeginPause if the VMM began to stop by itself. The reported pause then counts from startTime.
	ReportSelfStop(startTime time.Time)
	// DrainDisks waits for every pending request.
	DrainDisks() error
	// SuspendDisks stops the disks without the VMM. Afterwards none accesses guest
	// memory or accepts a start until Resume.
	SuspendDisks()
	// ConfirmPause declares that the vCPUs and the disks have stopped.
	ConfirmPause() error
}
