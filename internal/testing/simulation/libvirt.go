//go:build testhooks

package simulation

import (
	"context"
	"errors"
	"time"

	"drainless/internal/agent/task"
	"drainless/internal/handoff"
	"drainless/internal/vmm"
	"drainless/internal/vmm/libvirt/gate"
)

// libvirtDomain is what libvirt does to a guest, whether or not an agent runs. It moves the memory
// by itself, and may resume a source at any time, but asks for the lease before each start of the vCPU.
type libvirtDomain struct {
	// instance is that of the latest agent, and hasGranted its saved gate.Gate.HasGranted.
	instance   *libvirtInstance
	hasGranted bool
	// isStarting lasts from a request for the lease until the start or the denial, and awaitsLease until the answer.
	isStarting, awaitsLease bool
	// job is closed when the destination of the latest migration asks for its lease.
	job      chan struct{}
	firstRun chan struct{}
}

// libvirtInstance has the order of events of package libvirt, and its gate.
type libvirtInstance struct {
	*instance
	gate gate.Gate
}

func (i *instance) wrapForLibvirt() vmm.Instance {
	domain := &i.guest.libvirt
	domain.instance = &libvirtInstance{instance: i, gate: gate.Gate{HasGranted: domain.hasGranted}}
	if domain.firstRun == nil {
		domain.firstRun = make(chan struct{})
	}
	i.guest.repeatLeaseRequest()
	return domain.instance
}

// requestStart is libvirt's start of a paused guest.
func (g *guest) requestStart() {
	if domain := &g.libvirt; !g.isRunning && !domain.isStarting {
		domain.isStarting, domain.awaitsLease = true, true
		g.repeatLeaseRequest()
	}
}

func (g *guest) repeatLeaseRequest() {
	domain := &g.libvirt
	g.scheduleEvent(g.drawStepDelay(), func() {
		i := domain.instance
		if !domain.awaitsLease || i == nil || i.agent.isDead {
			return
		}
		decision := i.gate.Request()
		if g.profile.ignoresLease && g.hasRun {
			decision = gate.Grant
		}
		domain.hasGranted, domain.awaitsLease, domain.isStarting = i.gate.HasGranted, decision == gate.Wait, decision != gate.Deny
		if decision == gate.Grant {
			g.scheduleEvent(g.drawStepDelay(), func() {
				domain.isStarting = false
				g.bootIfEmpty(i.grantNumber)
				g.startWithDevice()
			})
		}
	})
}

func (g *guest) startWithDevice() {
	g.callBackend((*backend).startDevice)
	hadRun := g.hasRun
	if g.resume(); g.hasRun && !hadRun {
		close(g.libvirt.firstRun)
		g.host.wakeAgent()
		g.reachPhase(phaseRunning)
	}
}

// runMigrationJob pauses g and copies it to destination, unless a later job has replaced job.
func (g *guest) runMigrationJob(job chan struct{}, destination *guest) {
	switch {
	case g.libvirt.job != job || destination.isKilled:
		return
	case !g.isRunning:
		g.scheduleEvent(time.Millisecond, func() { g.runMigrationJob(job, destination) })
		return
	}
	g.stopWithDevice()
	if !g.faults.isSettling && g.DrawChance(0.05) {
		g.incrementCount("libvirt.cancelled-in-pause")
		g.startWithDevice() // QEMU resumes by itself, without a lease.
		destination.kill()
		destination.callBackend((*backend).handleGuestExit)
		return
	}
	copy(destination.bytes, g.bytes)
	destination.requestStart()
	close(job)
	g.host.wakeAgent()
	resumeDelay := time.Second
	if !g.faults.isSettling && g.DrawChance(0.3) {
		g.incrementCount("libvirt.connection-lost")
		resumeDelay = g.DrawDuration(0, 8*(g.profile.hostConditions.MaxDelay+g.profile.maxStepDelay))
	}
	g.scheduleEvent(resumeDelay, g.requestStart)
}

func (i *libvirtInstance) Resume(ctx context.Context) error {
	g := i.guest
	i.gate.Open()
	g.requestStart()
	g.repeatLeaseRequest()
	for !g.hasRun && !g.isKilled && ctx.Err() == nil {
		i.agent.WaitForSignal(ctx, g.libvirt.firstRun, 5*time.Millisecond)
	}
	if g.isKilled {
		return i.gate.GetResumeError()
	}
	return ctx.Err()
}

func (i *libvirtInstance) ForbidFirstStep() bool { return i.gate.ForbidFirstStep() }

func (i *libvirtInstance) Migrate(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) error {
	g := i.guest
	i.gate.BeginMigration()
	var report []byte
	askDestination := func() (err error) {
		if report, err = stream.WaitForChunkAck(); err == nil {
			err = i.gate.CheckMigration()
		}
		if errors.Is(err, gate.ErrResumed) {
			g.incrementCount("libvirt.resumed-before-handoff")
		}
		return err
	}
	if err := waitForPausePermission(stream, askDestination); err != nil {
		return err
	}
	directory := g.findHost(options.Command.Destination).findDirectory(getDirectoryPath(options.Command.Assignment.GrantNumber))
	if directory == nil {
		return errors.New("libvirt has no destination")
	}
	job := make(chan struct{})
	g.libvirt.job = job
	stream.ReportRound()
	g.scheduleEvent(g.addLastRequests(), func() { g.runMigrationJob(job, directory.guest) })
	for deadline := g.Now() + 2*handoff.VMMTimeout; len(report) == 0; {
		if task.PollSignal(job) {
			i.agent.WaitForSignal(ctx, nil, g.drawStepDelay()+time.Microsecond)
		} else {
			i.agent.WaitForSignal(ctx, job, 100*time.Millisecond)
		}
		if err := askDestination(); err != nil {
			return err
		} else if g.Now() > deadline {
			return errors.New("libvirt has not finished the migration")
		}
	}
	if err := i.gate.CloseForHandoff(); err != nil {
		return err
	}
	if err := stream.BeginPause(); err != nil {
		return errors.Join(err, i.Resume(ctx))
	}
	return stream.ConfirmPause()
}

func (i *libvirtInstance) EndMigration(context.Context) error {
	if i.gate.IsOpen() {
		i.guest.requestStart()
	}
	return nil
}

func (i *libvirtInstance) GetLoadReport() []byte {
	if i.gate.HasRequest() {
		return []byte{1}
	}
	return nil
}
