// Package vmm is the interface between the host agent and a virtual machine
// monitor. The agent serves the disks over vhost-user; a VMM runs the guest
// and moves its memory.
package vmm

import (
	"context"
	"errors"
	"fmt"

	apiv1 "drainless/api/v1"
)

// ErrNotRunning reports that the VMM process of a VM does not exist.
var ErrNotRunning = errors.New("the VMM process is not running")

// ErrNeverRan reports that the VMM process has ended, and that its guest has
// taken no step since the Launch or Adopt.
var ErrNeverRan = fmt.Errorf("%w, and its guest has not run", ErrNotRunning)

// MaxChunkBytes bounds one chunk of a migration stream.
const MaxChunkBytes = 1 << 20

// Config describes one copy of a VM on one host.
type Config struct {
	Spec *apiv1.VmSpec
	// Host is the name of this host.
	Host string
	// GrantNumber identifies the copy: every copy of a VM has a higher one than
	// the copies before it.
	GrantNumber uint32
	// Directory is the copy's private runtime directory, on tmpfs.
	Directory string
	// DiskSockets are the listening vhost-user sockets, in the order of Spec.Disks.
	DiskSockets []string
	// IsIncoming is true when the state comes from a migration, not from a boot.
	IsIncoming bool
}

// Monitor starts and finds VMM processes. They outlive the agent.
type Monitor interface {
	// Launch starts a VMM with its guest paused. When it returns, everything that
	// the first Resume needs is connected, mapped and populated. ctx bounds the
	// call, not the process.
	Launch(ctx context.Context, config Config) (Instance, error)
	// Adopt connects to the VMM that an earlier agent launched, whatever that
	// agent was doing, and ends any outgoing migration and throttling. It leaves
	// the guest paused or running as it was, or returns ErrNotRunning.
	Adopt(ctx context.Context, config Config) (Instance, error)
	// Destroy kills the VMM that was launched in directory, if any, even if its
	// launch was interrupted, and returns once it can execute nothing more.
	Destroy(directory string) error
}

// Instance is a connection to one VMM process. It is safe for concurrent use.
type Instance interface {
	// Resume starts the queues and the vCPUs, and returns once the guest has
	// taken a step. It is idempotent, and is ordered after an earlier Pause even
	// if that call was cancelled. It returns ErrNeverRan only with proof.
	Resume(ctx context.Context) error
	// Pause stops the vCPUs and then the queues, without a drain. When it
	// returns, nothing modifies guest memory. If drain is not nil, it is called
	// between the two, and the queues stop after it has returned.
	Pause(ctx context.Context, drain func() error) error
	// StartOutgoing starts dirty tracking for a migration to sink.
	StartOutgoing(ctx context.Context, sink ChunkSink) (Outgoing, error)
	// LoadChunk applies the next chunk of an incoming migration. It does not
	// retain chunk.
	LoadChunk(chunk []byte) error
	// FinishIncoming returns once all chunks are applied and Resume can succeed,
	// also from a later agent.
	FinishIncoming(ctx context.Context) error
	// ControlGuest sends a workload command and returns the guest's status.
	ControlGuest(ctx context.Context, action apiv1.GuestAction) (*apiv1.GuestStatus, error)
	// Shutdown asks the guest to finish its pending requests and power off.
	Shutdown(ctx context.Context) error
	// Exited is closed when the process has ended.
	Exited() <-chan struct{}
	// Close releases the agent's resources and leaves the process as it is.
	Close() error
}

// ChunkSink sends the concatenation of parts as one chunk of at most
// MaxChunkBytes. It copies the parts before it returns and blocks for
// backpressure.
type ChunkSink func(parts ...[]byte) error

// Outgoing is the source side of one memory transfer. The agent decides when
// to throttle and when to pause.
type Outgoing interface {
	// SendRound sends the memory that is dirty; in the first round, all of it.
	SendRound(ctx context.Context) error
	// GetRemainingBytes returns how much memory is dirty now.
	GetRemainingBytes() uint64
	// SetThrottle stops the vCPUs for this fraction of the time, in fine slices.
	SetThrottle(ctx context.Context, fraction float64) error
	// SendFinal sends the remaining state of the paused guest.
	SendFinal(ctx context.Context) error
	// Close ends dirty tracking and throttling. It does not resume the guest.
	Close() error
}
