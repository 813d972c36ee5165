package vmm

import (
	"context"
	"net"
	"time"

	"drainless/internal/virtio/guestmem"
)

// Disks are the devices of an instance. Most methods are for a VMM that the agent does not control.
type Disks interface {
	// EnableSaves is for a VMM that can end with its guest in a saved image. onOutdated runs before
	// the reply to a start whose rings are not those of ImportSavedStates, also of an earlier agent's.
	EnableSaves(onOutdated func())
	// ImportSavedStates takes the disks' states from that end.
	ImportSavedStates(states [][]byte) error
	// RecordPause follows a stop of the vCPUs, BeginResume precedes their start, and FinishResume follows it.
	// They decide whether the rings must match the last stop. Like ImportSavedStates, they must precede Driver.Destroy.
	RecordPause()
	BeginResume()
	FinishResume()
	// DeferHolds keeps a disk whose device is stopped from raising its fence, until a call with false.
	DeferHolds(isDeferred bool)
	// RequireMemorySlots precedes the start of a VMM whose memory can have more than 8 regions.
	RequireMemorySlots()
	SetConnectionGuard(guard ConnectionGuard)
	// HasMissedDisconnect is that of Config.
	HasMissedDisconnect() bool
	// SetExpectsDirtyLog with true fails each later start of a ring that CheckRingsLoggable would report.
	SetExpectsDirtyLog(expectsLog bool)
	// CheckRingsLoggable returns an error if dirty logging would crash the VMM.
	CheckRingsLoggable() error
	// CheckStopped returns an error if a device runs.
	CheckStopped() error
	// GetStopTime returns the earliest time at which one of the stopped devices has stopped after since, or the zero time.
	GetStopTime(since time.Time) time.Time
	// HasPausedDevice reports whether a stopped device has stopped after since, and is known not to have been reset.
	HasPausedDevice(since time.Time) bool
}

// ConnectionGuard decides what the disks' back ends serve. Each method may block.
type ConnectionGuard interface {
	// AdmitConnection precedes the first read of a new connection. After false, the back end only closes its descriptor.
	AdmitConnection(diskIndex int, socket *net.UnixConn) bool
	// WaitForStart precedes the replies to a start of a device.
	WaitForStart(ctx context.Context) error
	// PrepareStart follows WaitForStart, and precedes the first request. memory is valid until it returns.
	PrepareStart(memory *guestmem.Memory)
	// FinishStop precedes the reply to a stop of a device. memory is valid until it returns.
	FinishStop(memory *guestmem.Memory)
	// WaitForResume withholds the reply to a start of a restored device with unused rings that its saved state
	// lacks. It calls Disks.FinishResume if the guest's driver has caused that start, and not the resume itself.
	WaitForResume(ctx context.Context) error
}

// Tap is the tap device of one NIC.
type Tap struct {
	Name    string
	Address net.HardwareAddr
}

// TapOwner is an Instance whose VMM creates its taps, after the Launch.
type TapOwner interface {
	// NotifyTaps has onTaps called once the taps of a launched instance exist, and in a PrepareMigration
	// that finds other ones. The migration waits for it.
	NotifyTaps(onTaps func())
	ListTaps() []Tap
	// PrepareMigration precedes each Migrate, and returns once the destination has its taps.
	PrepareMigration(ctx context.Context, stream Stream, options MigrationOptions) error
}
