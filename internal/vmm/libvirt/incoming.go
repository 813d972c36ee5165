package libvirt

import (
	"context"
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
)

const (
	// stepTimeout is how long an answer is withheld. The source then repeats the step.
	stepTimeout = 100 * time.Millisecond
	// The domain's state is polled at arrivalInterval, and directly after the grant at firstStepInterval.
	arrivalInterval   = 20 * time.Millisecond
	firstStepInterval = time.Millisecond
)

// loadReport is the destination's progress.
type loadReport struct {
	URI                  string `json:",omitempty"`
	HasProcess, IsLoaded bool
}

// isLoaded needs the mutex. It reports whether libvirt has found the migration complete on both hosts.
func (i *instance) isLoaded() bool {
	return i.mayReceive && (i.saved.Gate.HasRequest() || i.saved.HasStarted) && !i.hasProcessExited
}

// LoadChunk implements vmm.Migrator.
func (i *instance) LoadChunk(chunk []byte) (err error) {
	if len(chunk) != 1 || step(chunk[0]) < stepDescribe || step(chunk[0]) > stepStart {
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
	case stepAwaitProcess:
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

// GetLoadReport implements vmm.Migrator.
func (i *instance) GetLoadReport() []byte {
	report := loadReport{URI: i.driver.config.URI}
	i.driver.read(func() { report.HasProcess, report.IsLoaded = i.hasProcess, i.isLoaded() })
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

// watchIncoming returns once libvirt has finished the migration. It does so without a lease for a domain that stays paused.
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
	for interval := firstStepInterval; i.ctx.Err() == nil; interval = min(interval+firstStepInterval/4, arrivalInterval) {
		state, reason, err := client.DomainGetState(domain, 0)
		var hasGranted, isCurrent bool
		i.driver.read(func() { hasGranted, isCurrent = i.saved.Gate.HasGranted, !i.hasProcessExited })
		switch state, reason := golibvirt.DomainState(state), golibvirt.DomainPausedReason(reason); {
		case err != nil:
			return err
		case !isCurrent:
			<-i.ctx.Done() // The state may be that of a later process.
		case state == golibvirt.DomainPaused && reason == golibvirt.DomainPausedUser,
			hasGranted && (state == golibvirt.DomainRunning || state == golibvirt.DomainPmsuspended || state == golibvirt.DomainCrashed):
			return nil
		case hasGranted:
			_ = clock.Sleep(i.ctx, interval) // The loop's condition has its error.
		default:
			ctx, cancel := context.WithTimeout(i.ctx, arrivalInterval)
			_ = i.driver.waitUntil(ctx, func() bool { return i.saved.Gate.HasGranted }) // The next poll follows either way.
			cancel()
			interval = firstStepInterval
		}
	}
	return i.ctx.Err()
}
