// Package gate decides when libvirt may start the vCPUs of one copy of a VM. It has no I/O, so the
// simulation runs it too.
//
// Invariants:
//   - A lease is granted only between Open, which follows the saved right to run, and the next close.
//   - A source hands its guest over only if it has granted no lease since the migration began.
package gate

import (
	"errors"
	"fmt"

	"drainless/internal/handoff"
	"drainless/internal/vmm"
)

// ErrResumed ends an attempt whose source libvirt has resumed.
var ErrResumed = errors.New("libvirt has resumed the domain on the source")

// Decision answers a request for the lease.
type Decision uint8

// The values of Decision.
const (
	// Wait means that the request is repeated after the next change of the Gate.
	Wait Decision = iota
	Grant
	Deny
)

// Gate is closed at first. It is not safe for concurrent use.
type Gate struct {
	// HasGranted must survive the agent, and is saved before libvirt gets a Grant.
	HasGranted bool

	isOpen, isDestroyed, isFirstStepForbidden bool
	hasRequest, hasGrantedInMigration         bool
}

// Open follows the saved right to run the guest.
func (g *Gate) Open() { g.isOpen = true }

// IsOpen reports whether Request would grant the lease.
func (g *Gate) IsOpen() bool { return g.isOpen && !g.isDestroyed && !g.isFirstStepForbidden }

// Request precedes every start of the vCPUs by libvirt.
func (g *Gate) Request() Decision {
	switch g.hasRequest = true; {
	case g.isDestroyed || g.isFirstStepForbidden:
		return Deny
	case !g.isOpen:
		return Wait
	}
	g.HasGranted, g.hasGrantedInMigration, g.hasRequest = true, true, false
	return Grant
}

// HasRequest reports whether libvirt has asked for a lease that it has not got. On a destination, its QEMU then has the complete guest.
func (g *Gate) HasRequest() bool { return g.hasRequest }

// BeginMigration precedes the first byte of an outgoing migration.
func (g *Gate) BeginMigration() { g.hasGrantedInMigration = false }

// RecordResume follows a start of the vCPUs that has asked for no lease.
func (g *Gate) RecordResume() { g.hasGrantedInMigration = true }

// CheckMigration returns ErrResumed if the memory that the destination gets may be outdated.
func (g *Gate) CheckMigration() error {
	if g.hasGrantedInMigration {
		return ErrResumed
	}
	return nil
}

// CloseForHandoff is CheckMigration, and after its success grants nothing until Open.
func (g *Gate) CloseForHandoff() error {
	err := g.CheckMigration()
	g.isOpen = g.isOpen && err != nil
	return err
}

// ForbidFirstStep denies every request unless one has been granted, and reports whether it does.
func (g *Gate) ForbidFirstStep() bool {
	g.isFirstStepForbidden = !g.HasGranted
	return g.isFirstStepForbidden
}

// Destroy denies every request.
func (g *Gate) Destroy() { g.isDestroyed = true }

// GetResumeError is the error of a destination whose QEMU has ended before it was seen to run.
func (g *Gate) GetResumeError() error {
	if g.HasGranted {
		return fmt.Errorf("%w: %w", vmm.ErrNotRunning, handoff.ErrMayHaveRun)
	}
	return vmm.ErrNeverRan
}
