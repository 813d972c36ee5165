// Package vmm is the interface between the host agent and a virtual machine
// monitor. The agent serves the disks over vhost-user and decides who may run the
// guest; a driver runs it and moves its memory.
package vmm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
)

// ErrNotRunning reports that the VMM process of a VM does not exist.
var ErrNotRunning = errors.New("the VMM process is not running")

// ErrNeverRan reports that the VMM process has ended, and that its guest has
// taken no step since the Launch or Adopt.
var ErrNeverRan = fmt.Errorf("%w, and its guest has not run", ErrNotRunning)

// ErrPoweredOff reports that the VMM process has ended because its guest powered off.
var ErrPoweredOff = fmt.Errorf("%w, since its guest has powered off", ErrNotRunning)

// ErrIncomplete reports that a guest can never run, because it lacks part of its state.
var ErrIncomplete = errors.New("the guest's incoming migration has not finished")

// ErrIncompatible marks an error that this host will repeat for this VM.
var ErrIncompatible = errors.New("the host is incompatible with the VM")

// ErrUnloadable marks a load that would fail on any host, for a state that the guest has caused.
var ErrUnloadable = errors.New("the guest's driver has left a device in a state that cannot be migrated")

// ErrCannotConverge marks a migration that would need more than Stream.GetMaxThrottle.
var ErrCannotConverge = errors.New("the guest writes its memory too fast to migrate")

// Capabilities describes a kind of VMM.
type Capabilities struct {
	Name string
	// CanDrain is true if the vCPUs can stop while the queues run on.
	CanDrain bool
	// CanLeaveDisksStopped is true if a guest can run without starting its disks,
	// as a real one does before it has loaded a driver.
	CanLeaveDisksStopped bool
	// CanExceedQueueDepth is true if a ring can be larger than the spec's queue depth.
	CanExceedQueueDepth bool
	// CanLoseNotifications is true if the guest's barriers are no barriers of the host.
	CanLoseNotifications bool
	// LoadsWithoutProcess is true if an incoming migration finishes while the VMM is frozen.
	LoadsWithoutProcess bool
}

// CheckHandoffOptions returns an error if no attempt with options can succeed.
func (c Capabilities) CheckHandoffOptions(options *apiv1.HandoffOptions) error {
	if options.GetMode() == apiv1.HandoffMode_HANDOFF_MODE_DRAIN && !c.CanDrain {
		return fmt.Errorf("%s stops vCPUs and queues together, so it has no drain mode; use --handoff drainless", c.Name)
	}
	return nil
}

// Config describes one instance of a VM on one host.
type Config struct {
	// KeepsFirstStepForbidden is for an Adopt after which the source may still resume.
	// The guest then takes no step before the driver is connected and can observe it.
	KeepsFirstStepForbidden bool

	Spec *apiv1.VmSpec
	// Host is the name of this host.
	Host string
	// GrantNumber identifies the instance: every instance of a VM has a higher one
	// than those before it.
	GrantNumber uint32
	// Directory is the instance's private runtime directory, on tmpfs.
	Directory string
	// DiskSockets are the listening vhost-user sockets, in the order of Spec.Disks.
	DiskSockets []string
	Disks       Disks
	// DuplicateDiskSockets returns new descriptors of the agent's ends of the disks' connections.
	DuplicateDiskSockets func() []*os.File
	// HasMissedDisconnect reports whether some disk has no handshake on its current connection.
	// It is set for an Adopt, and does not block.
	HasMissedDisconnect func() bool
	// HasKeptDisks is for an Adopt whose disks have continued their connections, so that the VMM has noticed nothing.
	HasKeptDisks bool
	// Taps are the open tap devices for a Launch, in the order of Spec.Nics. The caller closes them.
	Taps []*os.File
	// IsIncoming is true when the state comes from a migration, not from a boot.
	IsIncoming bool
	// Description is the source's Instance.Describe.
	Description []byte
	// CPU is that of the source's Instance.GetMachine, if it has sent one.
	CPU *apiv1.QemuCpu
	// OnGuestState is called from one goroutine whenever the state of a guest that
	// can still run changes. It does not block, and may be nil.
	OnGuestState func(state apiv1.GuestState, detail string)
	// OnBriefStop gets the length of each stop of the guest that avoids a fault of the VMM, and is no pause of a handoff. It may be nil.
	OnBriefStop func(duration time.Duration)
	// Flash is nil without Spec.UefiVariablesDisk.
	Flash *Flash
	// UEFIVariables is the last value of OnUEFIVariables before a cold start, if any. An empty Flash gets them.
	UEFIVariables []byte
	// OnUEFIVariables gets the variables of a VM without Flash after a change, at the latest in Instance.Close. It may be nil.
	OnUEFIVariables func(compressed []byte)
}

// Driver starts and finds VMM processes. They outlive the agent.
type Driver interface {
	// GetCapabilities describes the VMM that runs spec.
	GetCapabilities(spec *apiv1.VmSpec) Capabilities
	// GetExtraDiskFeatures returns the virtio features that the disks must offer
	// besides the usual ones, for a Launch with config. It does not block.
	GetExtraDiskFeatures(config Config) uint64
	// Launch starts a VMM with its guest paused. When it returns, everything that
	// the first Resume needs is connected, mapped and populated. ctx bounds the
	// call, not the process.
	Launch(ctx context.Context, config Config) (Instance, error)
	// Adopt connects to the VMM that an earlier agent launched, whatever that
	// agent was doing, and ends any outgoing migration and throttling. It leaves
	// the guest paused or running as it was. After any error but ErrNotRunning it
	// may be called again.
	Adopt(ctx context.Context, config Config) (Instance, error)
	// Destroy kills the VMM that was launched in directory, if any, even if its
	// launch was interrupted, and returns once it can execute nothing more.
	Destroy(directory string) error
}

// Announcer is an Instance that can have NICs. While paused, it sends no frame unasked.
type Announcer interface {
	// AnnounceAddresses broadcasts one frame from each NIC's address without waiting for
	// the guest, and asks the guest to announce its other addresses.
	AnnounceAddresses(ctx context.Context) error
}

// Instance is a connection to one VMM process. It is safe for concurrent use. A
// method returns at the latest when the process has been destroyed, and one
// without a context waits for it only if its comment says so.
type Instance interface {
	Process
	Migrator
}

// Process decides when a guest runs and observes its end, whoever moves its memory.
type Process interface {
	// Resume starts the queues and the vCPUs, and returns once the guest has
	// taken a step. It is idempotent, and is ordered after an earlier pause even
	// if that was cancelled. It returns ErrNeverRan only with proof. The caller repeats
	// it after any error but ErrNotRunning and ErrIncomplete.
	Resume(ctx context.Context) error
	// ForbidFirstStep keeps a guest that has not run since the Launch or Adopt from
	// running, even for a Resume in progress, and reports whether it came in time. The
	// caller then destroys the process at once. It blocks for a bounded, short time.
	// A successful Adopt undoes it.
	ForbidFirstStep() bool
	// RaisePriority gives the process real-time priority until lower is called, if
	// its threads do bounded work per wake-up.
	RaisePriority() (lower func())

	// ControlGuest sends a command and returns the guest's status. Every
	// action, also the unspecified one, needs an answer from the process.
	ControlGuest(ctx context.Context, request *nodepb.ControlCopy) (*apiv1.GuestStatus, error)
	// Shutdown asks the guest to finish its pending requests and power off.
	Shutdown(ctx context.Context) error
	// Exited is closed when the guest can never run again.
	Exited() <-chan struct{}
	// GetExitCause returns what is known about the end, once Exited is closed.
	GetExitCause() (state apiv1.GuestState, cause error)
	// Close releases the agent's resources and leaves the process as it is.
	Close() error
}

// Migrator moves a guest's memory and device state through the agents' link.
type Migrator interface {
	// Describe returns what a destination needs to launch the same machine.
	Describe() []byte
	// GetMachine returns the virtual hardware of a QEMU guest, which is read-only, or nil.
	GetMachine() *apiv1.QemuMachine
	// Migrate copies the guest to stream until the rest fits the pause, pauses it
	// and sends the rest. The driver chooses its rounds and any throttling.
	Migrate(ctx context.Context, stream Stream, options MigrationOptions) error
	// EndMigration follows each Migrate, once the attempt is decided. It ends dirty
	// tracking and throttling. After Stream.ConfirmPause, only Resume runs the guest.
	// The caller repeats it like Resume.
	EndMigration(ctx context.Context) error
	// GetSelfPauseTime returns when an adopted VMM paused its guest by itself for a
	// migration, or the zero time.
	GetSelfPauseTime(ctx context.Context) (time.Time, error)
	// LoadChunk applies the next chunk of an incoming migration, and may wait a
	// bounded time for the process. It does not retain chunk, and is called concurrently for channels.
	LoadChunk(chunk []byte) error
	// GetLoadReport returns the reply to the source's Stream.WaitForChunkAck.
	GetLoadReport() []byte
	// FinishIncoming returns once all chunks are applied and Resume can succeed,
	// also from a later agent.
	FinishIncoming(ctx context.Context) error
}
