package vmm

import (
	"io"
	"time"

	"drainless/internal/platform/processors"
	"drainless/internal/rpc/nodepb"
)

// MaxChunkBytes bounds one chunk of a migration stream.
const MaxChunkBytes = 1 << 20

// ChunkSink sends the concatenation of parts as one chunk of at most
// MaxChunkBytes. It copies the parts before it returns and blocks for
// backpressure.
type ChunkSink func(parts ...[]byte) error

// MaxChannelCount bounds the channels of one attempt.
const MaxChannelCount = 16

// GetChannelLimit returns how many channels this host runs at once. Each keeps a CPU
// busy, and the other half of them stays free for disk requests and pauses.
func GetChannelLimit() int { return min(max(processors.GetMaxCount()/2, 1), MaxChannelCount) }

// Channel is a further connection of one attempt, for memory: a two-way byte stream
// whose format the driver defines. It has no order relative to other channels or to
// chunks, so Instance.FinishIncoming must itself wait for its data.
//
// Write buffers nothing, and is most efficient from 256 KiB up. Until the pause, the
// source's Write waits for bandwidth and for the host's pauses. Calls fail once the
// attempt has ended, which it does if none of its connections makes progress.
// One Read and one Write may run at once.
type Channel = io.ReadWriteCloser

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
	// OpenChannels connects count channels, at most MaxChannelCount, or none if the
	// destination is too old. It may be called once, and not in the pause.
	OpenChannels(count int) ([]Channel, error)
	// GetSentBytes returns the size of all chunks and channel writes so far, after any compression.
	GetSentBytes() uint64
	// WaitForChunkAck returns the destination's Instance.GetLoadReport once it has
	// loaded every chunk so far. An older destination reports nothing.
	WaitForChunkAck() (report []byte, err error)
	// SendBulk runs send as one of the few bulk copies that a host allows at once.
	// Its chunks wait for the host's pauses, so the guest must not pause meanwhile.
	SendBulk(send func() error) error
	// ReportRound counts a finished round, and ReportThrottle the fraction of time
	// for which the vCPUs are stopped from now on.
	ReportRound()
	ReportThrottle(fraction float64)
	// GetLargeReadBytes returns how much guest memory the disks' large reads have written so far.
	GetLargeReadBytes() uint64
	// LimitLargeReads paces them until Migrate returns. They stay pending, and the pause carries them.
	LimitLargeReads(bytesPerSecond uint64)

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
