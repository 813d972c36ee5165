package qemu

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
)

// A guest's request to reset, power off or suspend only sets a flag for QEMU's main loop, and the
// migration stream lacks that flag. If QEMU stops the guest in between, only the source acts on it.

// suspendMarkerName is an empty file that exists from chunkSuspendRequest until repeatSuspendRequest.
const suspendMarkerName = "qemu.suspending"

var (
	errGuestReset = errors.New("the guest has reset itself as QEMU stopped it")
	// suspendAbortPattern matches the abort that follows a request to suspend in a migration's final phase.
	suspendAbortPattern = regexp.MustCompile(`invalid runstate transition: ('(finish-migrate|postmigrate)' -> 'suspended'|'suspended' -> 'postmigrate')`)
)

// flushGuestRequests follows a completed migration, and returns once the events of the guest's last
// requests have arrived. If hasSuspendRequest, QEMU has aborted or will, and the stream is the only copy.
func (i *instance) flushGuestRequests(ctx context.Context) (hasSuspendRequest bool, err error) {
	// An iteration of the main loop can run one command before it checks the flags.
	runState, err := i.getRunState(ctx)
	if err == nil {
		runState, err = i.getRunState(ctx)
	}
	if runState == runStateSuspended || i.isSuspendAbort(err) {
		return true, nil
	}
	return false, err
}

// isSuspendAbort reports whether err is the end of a QEMU that has printed suspendAbortPattern.
func (i *instance) isSuspendAbort(err error) bool {
	if !errors.Is(err, vmm.ErrNotRunning) || !suspendAbortPattern.MatchString(i.output.readMessages()) {
		return false
	}
	<-i.qmp.ended // A write can fail before the reader has seen QEMU's last events.
	return true
}

// recordProcessExit postpones the report of an isSuspendAbort, which would end the attempt that can save the guest.
func (i *instance) recordProcessExit() {
	if current := i.getOutgoing(); current != nil && i.isSuspendAbort(i.qmp.endErr) {
		<-current.decided.Done()
	}
	i.recordExit(apiv1.GuestState_GUEST_STATE_UNSPECIFIED)
}

func (o *outgoing) sendSuspendRequest() error {
	return o.sendChunk(chunkSuspendRequest)
}

func (i *instance) saveSuspendRequest() error {
	return syscall.Mknod(filepath.Join(i.directory, suspendMarkerName), syscall.S_IFREG|0o600, 0)
}

// finishSuspend suspends a guest that has selected that sleep type. A wake-up clears the selection.
func (i *instance) finishSuspend(ctx context.Context) error {
	// A suspended guest needs no request, and could wake between the read and the write.
	if runState, err := i.getRunState(ctx); err != nil || runState == runStateSuspended {
		return err
	}
	value, err := i.readPort(ctx, portWord, acpiControlPort)
	if err == nil && value&sleepTypeMask == suspendSleepType {
		err = i.writePort(ctx, portWord, acpiControlPort, value|sleepEnableBit)
	}
	return err
}

// repeatSuspendRequest suspends a running guest after saveSuspendRequest. Until then the guest
// polls for its wake-up, as ACPI prescribes. QEMU ignores the request of a suspended guest.
func (i *instance) repeatSuspendRequest(ctx context.Context) error {
	path := filepath.Join(i.directory, suspendMarkerName)
	if syscall.Access(path, syscall.F_OK) != nil {
		return nil //nolint:nilerr // Without the marker there is no request.
	}
	err := i.finishSuspend(ctx)
	if err == nil {
		_ = os.Remove(path) // An error would make the caller destroy a healthy guest.
	}
	return err
}
