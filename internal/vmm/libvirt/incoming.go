package libvirt

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"

	"drainless/internal/platform/clock"
)

// step is a chunk of the agents' stream, which carries no memory. The destination answers it with a loadReport.
type step byte

const (
	// stepDescribe is answered at once, and stepExpectHook too, unless no hook is waiting.
	stepDescribe step = iota + 1
	stepExpectHook
	// stepAwaitProcess is answered at the hook "started", and stepStart, which ends that hook, at the lease request.
	stepAwaitProcess
	stepStart
	// stepEnableAutostart needs loadReport.CanEnableAutostart, and is answered at once.
	stepEnableAutostart
	// stepSetImageID needs loadReport.CanSetImageID, and is answered at once. The 8 bytes of an id follow it.
	stepSetImageID
)

const (
	// stepTimeout is how long an answer is withheld. The source then repeats the step.
	stepTimeout = 100 * time.Millisecond
	// After the grant, the domain's state is polled at an interval that grows from firstStepInterval to arrivalInterval.
	arrivalInterval   = 20 * time.Millisecond
	firstStepInterval = time.Millisecond
	// sourceErrorTimeout is how long a destination that libvirt has failed to start leaves the report to the source.
	sourceErrorTimeout = 2 * time.Second
)

// loadReport is the destination's progress.
type loadReport struct {
	URI                  string `json:",omitempty"`
	HasProcess, IsLoaded bool
	// HasEnded is true once libvirt has given up the domain.
	HasEnded bool
	// These are false in release 0.4.0.
	CanEnableAutostart, CanSetImageID bool
}

// isLoaded needs the mutex. It reports whether libvirt has found the migration complete on both hosts.
func (i *instance) isLoaded() bool {
	return i.mayReceive && i.saved.Gate.HasRequest() && !i.hasProcessExited
}

// LoadChunk implements vmm.Migrator.
func (i *instance) LoadChunk(chunk []byte) (err error) {
	if len(chunk) == 1+8 && step(chunk[0]) == stepSetImageID {
		i.driver.read(func() { i.sourceImageID = binary.LittleEndian.Uint64(chunk[1:]) })
		return nil
	}
	if len(chunk) != 1 || step(chunk[0]) < stepDescribe || step(chunk[0]) > stepEnableAutostart {
		return fmt.Errorf("the source has sent the unknown step %.8x", chunk)
	}
	d, isDone := i.driver, func() bool { return true }
	switch step(chunk[0]) {
	case stepExpectHook:
		d.read(func() {
			if !i.isClaimed() && d.starts[i.config.Spec.Id] == nil {
				err = errors.New("libvirt has given up the migration")
			}
		})
	case stepEnableAutostart:
		d.update(func() { i.saved.NeedsAutostart = true }) // The hook "prepare" saves it.
	case stepAwaitProcess:
		d.read(func() { err = i.checkClaim() })
		isDone = func() bool { return i.hasProcess }
	case stepStart:
		d.update(func() { i.mayReceive = i.hasProcess })
		isDone = i.isLoaded
	}
	ctx, cancel := context.WithTimeout(i.ctx, stepTimeout)
	defer cancel()
	_ = d.waitUntil(ctx, isDone) // The report says whether it is done.
	return err
}

// checkClaim needs the mutex.
func (i *instance) checkClaim() error {
	if i.claimDeadline.IsZero() {
		i.claimDeadline = time.Now().Add(startTimeout)
	} else if !i.isClaimed() && time.Now().After(i.claimDeadline) {
		return fmt.Errorf("libvirt has not called the hook for the domain within %s; run 'drainless libvirt check' on the destination", startTimeout)
	}
	return nil
}

// GetLoadReport implements vmm.Migrator.
func (i *instance) GetLoadReport() []byte {
	report := loadReport{URI: i.driver.config.URI, CanEnableAutostart: true, CanSetImageID: true}
	i.driver.read(func() {
		report.HasProcess, report.IsLoaded, report.HasEnded = i.hasProcess, i.isLoaded(), i.endReason != ""
	})
	encoded, _ := json.Marshal(report) // It has only a string and booleans.
	return encoded
}

// FinishIncoming implements vmm.Migrator.
func (i *instance) FinishIncoming(context.Context) (err error) {
	i.driver.read(func() {
		if !i.isLoaded() {
			err = errors.New("libvirt has no complete domain")
		}
	})
	return err
}

// watchIncoming returns once libvirt has finished the migration.
func (i *instance) watchIncoming() {
	for i.useDomain(i.ctx, i.waitForArrival) != nil {
		if clock.Sleep(i.ctx, arrivalInterval) != nil {
			return
		}
	}
	i.driver.update(func() {
		i.saved.HasStarted = true
		_ = i.saveState() // The next agent would ask libvirt again.
	})
}

func (i *instance) waitForArrival(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
	for interval := firstStepInterval; ; interval = min(interval+firstStepInterval/4, arrivalInterval) {
		// After the exit, the domain's state may be that of a later process.
		if err := i.driver.waitUntil(i.ctx, func() bool { return i.saved.Gate.HasGranted && !i.hasProcessExited }); err != nil {
			return err
		}
		state, reason, err := client.DomainGetState(domain, 0)
		switch state := golibvirt.DomainState(state); {
		case err != nil, state == golibvirt.DomainRunning, state == golibvirt.DomainPmsuspended, state == golibvirt.DomainCrashed,
			state == golibvirt.DomainPaused && golibvirt.DomainPausedReason(reason) == golibvirt.DomainPausedUser:
			return err
		}
		if err := clock.Sleep(i.ctx, interval); err != nil {
			return err
		}
	}
}
