//go:build testhooks

package simulation

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
	"drainless/internal/vmm/libvirt/gate"
)

// driver implements vmm.Driver. A run has either the stand-in's order of events or QEMU's:
//
//	          stand-in                        QEMU
//	pause     on request, after the disks     by itself, before the disks and the agent
//	resume    before or after the disks       after the disks, which may also stay stopped
//	adoption  the disks reconnect             also a stop and a start
type driver struct{ agent *agent }

func (w *world) hasQEMUOrder() bool { return w.seed%2 == 0 || w.profile.hasLibvirtOrder }

func (d driver) GetCapabilities(*apiv1.VmSpec) vmm.Capabilities {
	isQEMU := d.agent.world.hasQEMUOrder()
	return vmm.Capabilities{Name: "the simulated VMM", CanDrain: !isQEMU, CanLeaveDisksStopped: isQEMU}
}

func (d driver) GetExtraDiskFeatures(vmm.Config) uint64 { return 0 }

func (d driver) Launch(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	return d.connect(ctx, config, false)
}

func (d driver) Adopt(ctx context.Context, config vmm.Config) (vmm.Instance, error) {
	return d.connect(ctx, config, true)
}

func (d driver) connect(ctx context.Context, config vmm.Config, isAdopted bool) (vmm.Instance, error) {
	g := d.agent.host.findDirectory(config.Directory).guest
	i := &instance{agent: d.agent, guest: g, grantNumber: config.GrantNumber, isAdopted: isAdopted}
	method, probability := "Launch", 0.05
	if isAdopted {
		method, probability = "Adopt", 0.4
	}
	if err := cmp.Or(i.waitForProcess(ctx, 0), g.drawExtraError(method, probability)); err != nil {
		if g.profile.hasLibvirtOrder && isAdopted && errors.Is(err, vmm.ErrNotRunning) {
			return nil, (&gate.Gate{HasGranted: g.libvirt.hasGranted}).GetResumeError()
		}
		// Even grants stand for a VMM that leaves a proof, and odd ones for one that does not.
		if isAdopted && errors.Is(err, vmm.ErrNotRunning) && !g.hasReadResume && config.GrantNumber%2 == 0 {
			return nil, vmm.ErrNeverRan
		}
		return nil, err
	}
	g.selfPause, g.isStepForbidden = nil, false
	if g.profile.hasLibvirtOrder {
		return i.wrapForLibvirt(), nil
	}
	return i, nil
}

func (d driver) Destroy(path string) error {
	if directory := d.agent.host.findDirectory(path); directory != nil {
		if err := directory.guest.drawExtraError("Destroy", 0.05); err != nil {
			return err
		}
		directory.guest.checkKill()
		if directory.guest.kill(); directory.guest.backend != nil {
			directory.guest.backend.handleGuestExit()
		}
	}
	return nil
}

// checkKill requires a cause for the kill of the only copy that has a boot's latest step: a fault or
// a forced stop, each of which sets mayLoseGuest, or a later boot, which has the higher fence.
func (g *guest) checkKill() {
	hasLatestStep := func(other *guest) bool {
		return !other.isKilled && other.loadWord(bootNumberAddress) != 0 && other.getBoot().endTime == never && other.loadWord(stepCountAddress) == other.getBoot().stepCount
	}
	if !g.profile.failsEveryVMMCall || g.faults.mayLoseGuest || !hasLatestStep(g) {
		return
	}
	for _, h := range g.hosts {
		if !g.isRunning && slices.ContainsFunc(h.directories, func(d *copyDirectory) bool { return d.guest != g && hasLatestStep(d.guest) }) {
			return
		}
	}
	g.reportViolation(SingleRun, "%s has killed the only current copy of boot %d without a cause", g.host.name, g.getBoot().number)
}

// GetFenceDelay implements lifecycle.Priority. A striped disk postpones its fences, as in a storm.
func (a *agent) GetFenceDelay() time.Duration {
	if a.world.profile.isStriped {
		return 20 * time.Millisecond
	}
	return 0
}

// RaiseGuest, ScheduleReplay and WaitForTeardownTurn implement lifecycle.Priority for a host with one VM.
func (a *agent) RaiseGuest(guest vmm.Instance) (lower func()) { return guest.RaisePriority() }
func (a *agent) ScheduleReplay(replay func())                 { replay() }
func (a *agent) WaitForTeardownTurn()                         {}

// instance implements vmm.Instance.
type instance struct {
	agent       *agent
	guest       *guest
	grantNumber uint32
	isAdopted   bool
	// canUndoPause is true while a migration's pause is only the VMM's own.
	canUndoPause bool
}

// waitForProcess is the time of one message to or from the VMM, besides delay.
func (i *instance) waitForProcess(ctx context.Context, delay time.Duration) error {
	for g := i.guest; ; delay = g.thawTime - g.Now() {
		i.agent.WaitForSignal(ctx, g.exited, delay)
		switch {
		case g.isKilled:
			return vmm.ErrNotRunning
		case ctx.Err() != nil:
			return ctx.Err()
		case g.thawTime <= g.Now():
			return g.drawCallError()
		}
	}
}

var errVMMCall = errors.New("the simulated VMM has refused a command")

// drawExtraError is drawCallError for a call that waits for no reply of the VMM, or that is rare.
func (g *guest) drawExtraError(method string, probability float64) error {
	if !g.profile.failsEveryVMMCall || g.isKilled || g.faults.isSettling || !g.DrawChance(probability) {
		return nil
	}
	return g.countFailure(method, errVMMCall)
}

// countFailure returns err.
func (g *guest) countFailure(method string, err error) error {
	if errors.Is(err, errVMMCall) {
		g.incrementCount("vmm.failed." + method)
	}
	return err
}

func (g *guest) drawCallError() error {
	if g.profile.hasFailingVMMCalls && !g.faults.isSettling && g.DrawChance(0.02) {
		g.incrementCount("vmm.call-failed")
		return errVMMCall
	}
	return nil
}

func (i *instance) Resume(ctx context.Context) error {
	i.guest.selfPause, i.canUndoPause = nil, false
	err := i.guest.countFailure("Resume", i.resumeGuest(ctx))
	if errors.Is(err, vmm.ErrNotRunning) && !i.guest.hasRun {
		return vmm.ErrNeverRan
	}
	return err
}

func (i *instance) ForbidFirstStep() bool {
	i.guest.isStepForbidden = !i.guest.hasRun
	return i.guest.isStepForbidden
}

// resumeGuest lets a fault come between any two of its steps, and after the last.
func (i *instance) resumeGuest(ctx context.Context) error {
	g := i.guest
	boot := func() { g.bootIfEmpty(i.grantNumber) }
	var startDelay time.Duration
	steps := []func(){boot, g.resume, func() { g.scheduleDeviceStart(startDelay) }}
	switch {
	case !g.hasQEMUOrder() && g.DrawChance(0.5):
	case g.hasQEMUOrder() && g.workload == nil && g.DrawChance(0.05):
		startDelay = g.DrawDuration(0, 500*time.Millisecond)
	case g.hasQEMUOrder() && i.isAdopted:
		steps = []func(){boot, g.stopWithDevice, g.backend.startDevice, g.resume}
	default:
		steps = []func(){boot, g.backend.startDevice, g.resume}
	}
	for _, step := range steps {
		if err := i.waitForProcess(ctx, 0); err != nil {
			return err
		}
		g.hasReadResume = true
		if step(); g.DrawChance(0.2) {
			g.reachPhase(phaseRunning)
		}
	}
	i.isAdopted = false
	return i.waitForProcess(ctx, 0)
}

func (i *instance) Migrate(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) error {
	copyAndPause := i.copyAndPauseOnRequest
	if i.guest.hasQEMUOrder() {
		copyAndPause = i.copyUntilSelfPause
	}
	if err := copyAndPause(ctx, stream, options); err != nil {
		return i.guest.countFailure("Migrate", err)
	}
	if err := stream.ConfirmPause(); err != nil {
		return err
	}
	return i.sendPages(ctx, stream)
}

func (i *instance) copyAndPauseOnRequest(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions) error {
	g := i.guest
	sendRound := func() error { return i.sendRound(ctx, stream) }
	steps := []func() error{
		sendRound,
		func() error { return waitForPausePermission(stream, sendRound) },
		func() error { return i.waitForProcess(ctx, g.addLastRequests()) },
		stream.BeginPause,
	}
	stopCPU := func() error {
		err := i.waitForProcess(ctx, 0)
		if err == nil {
			g.pause()
		}
		return err
	}
	suspendDisks := func() error {
		stream.SuspendDisks()
		g.backend.isStarted = false
		return nil
	}
	if options.MustDrain {
		steps = append(steps, stopCPU, func() error { g.backend.startDevice(); return stream.DrainDisks() }, suspendDisks)
	} else {
		steps = append(steps, suspendDisks, stopCPU)
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	g.saveBases(nil)
	return nil
}

func (i *instance) copyUntilSelfPause(ctx context.Context, stream vmm.Stream, _ vmm.MigrationOptions) error {
	g := i.guest
	err := waitForPausePermission(stream, func() error {
		_, err := stream.WaitForChunkAck()
		return err
	})
	if err == nil {
		err = i.sendRound(ctx, stream)
	}
	if err == nil {
		err = ctx.Err()
	}
	if err != nil {
		return err
	}
	i.canUndoPause = true
	if paused := g.scheduleSelfPause(g.addLastRequests()); !i.agent.WaitForSignal(ctx, paused, 2*handoff.VMMTimeout) {
		return errors.New("the VMM has not paused")
	}
	if err := stream.BeginPause(); err != nil {
		return err
	}
	i.canUndoPause = false
	return nil
}

func waitForPausePermission(stream vmm.Stream, keepAlive func() error) error {
	for {
		_, isPermitted, err := stream.WaitForPausePermission(250 * time.Millisecond)
		if err == nil && !isPermitted {
			err = keepAlive()
		}
		if err != nil || isPermitted {
			return err
		}
	}
}

func (i *instance) sendRound(ctx context.Context, stream vmm.Stream) error {
	i.guest.addDemand(1)
	if err := i.sendPages(ctx, stream); err != nil {
		return err
	}
	if _, err := stream.WaitForChunkAck(); err != nil {
		return err
	}
	stream.ReportRound()
	return nil
}

func (i *instance) sendPages(ctx context.Context, stream vmm.Stream) error {
	if err := i.waitForProcess(ctx, 0); err != nil {
		return err
	}
	for _, number := range i.guest.collectPages(stream.GetSentBytes() == 0) {
		if err := stream.SendChunk(binary.LittleEndian.AppendUint64(nil, number), i.guest.getPage(number)); err != nil {
			return err
		}
	}
	return nil
}

func (i *instance) EndMigration(ctx context.Context) error {
	if err := i.guest.drawExtraError("EndMigration", 0.05); err != nil {
		return err
	}
	if i.guest.selfPause = nil; i.canUndoPause && !i.guest.isRunning {
		err := i.resumeGuest(ctx)
		i.canUndoPause = err != nil
		return err
	}
	return nil
}

func (i *instance) GetSelfPauseTime(context.Context) (time.Time, error) {
	return i.guest.selfPauseTime, i.guest.drawExtraError("GetSelfPauseTime", 0.3)
}

func (i *instance) LoadChunk(chunk []byte) error {
	if i.guest.isKilled {
		return vmm.ErrNotRunning
	}
	if binary.LittleEndian.Uint64(chunk) == 0 { // Otherwise few attempts would get through their chunks.
		if err := i.guest.drawExtraError("LoadChunk", 0.02); err != nil {
			return err
		}
	}
	copy(i.guest.getPage(binary.LittleEndian.Uint64(chunk)), chunk[8:])
	return nil
}

func (i *instance) FinishIncoming(ctx context.Context) error {
	return i.guest.countFailure("FinishIncoming", i.waitForProcess(ctx, 0))
}

func (i *instance) ControlGuest(ctx context.Context, _ *nodepb.ControlCopy) (*apiv1.GuestStatus, error) {
	return &apiv1.GuestStatus{}, i.guest.countFailure("ControlGuest", i.waitForProcess(ctx, 0))
}

// Shutdown lets the guest run on for a while.
func (i *instance) Shutdown(ctx context.Context) error {
	err := cmp.Or(i.waitForProcess(ctx, 0), i.guest.drawExtraError("Shutdown", 0.5))
	if err == nil {
		i.guest.schedulePowerOff()
	}
	return err
}

func (i *instance) GetExitCause() (apiv1.GuestState, error) { return i.guest.exitState, nil }
func (i *instance) Exited() <-chan struct{}                 { return i.guest.exited }
func (i *instance) GetMachine() *apiv1.QemuMachine          { return nil }
func (i *instance) Describe() []byte                        { return nil }
func (i *instance) GetLoadReport() []byte                   { return nil }
func (i *instance) RaisePriority() (lower func())           { return func() {} }
func (i *instance) Close() error                            { return nil }
