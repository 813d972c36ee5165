package qemu

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
)

const (
	// reconnectTimeout bounds the wait for an adopted QEMU's disks, which retry every second.
	reconnectTimeout      = 5 * time.Second
	reconnectPollInterval = 20 * time.Millisecond
	exitTimeout           = time.Second
)

const (
	runStateRunning   = "running"
	runStateSuspended = "suspended"
	// runStateFinishMigrate lasts from QEMU's own stop of the guest to the end of the migration.
	runStateFinishMigrate = "finish-migrate"
	runStatePostMigrate   = "postmigrate"
	// runStatePrelaunch also follows the reset of a stopped guest.
	runStatePrelaunch = "prelaunch"
)

// instance implements vmm.Instance.
type instance struct {
	*guestState
	directory string
	qmp       *qmpClient
	output    *outputLog
	// events is QEMU's second monitor, or nil.
	events *os.File
	// spec, nicCount, memoryBytes, version, threads and machine are constant once Launch or Adopt has returned.
	spec        *apiv1.QemuSpec
	nicCount    int
	memoryBytes uint64
	version     version
	threads     processThreads
	machine     *apiv1.QemuMachine
	console     *consoleLog
	// hasMissedDisconnect is that of vmm.Config for an adopted QEMU, or nil.
	hasMissedDisconnect func() bool
	// hasKeptDisks is that of vmm.Config for an adopted QEMU.
	hasKeptDisks bool
	// duplicateDiskSockets is that of vmm.Config, or nil.
	duplicateDiskSockets func() []*os.File
	// disks is that of vmm.Config, or nil.
	disks     vmm.Disks
	ejections ejections
	// removalHolders maps the id of a disk whose removal is pending to the function that stops its socket holder.
	removalHolders sync.Map
	// cancelledPauseTime is the start of a pause that the adoption has ended, or zero.
	cancelledPauseTime time.Time
	// serial is nil for a QEMU of release 58714f6, and variables without UEFI.
	serial    *serialPort
	variables *variablesWatcher
	migration *migrationEvents
	// variablesPath is the file with the flash memory of the UEFI variables, if the guest has any.
	variablesPath string
	// hasResumed is set by the RESUME event, which QEMU writes to the monitor before
	// it starts any device or vCPU.
	hasResumed atomic.Bool
	// isStopped is true from a STOP event until a RESUME event.
	isStopped atomic.Bool
	// hasResetSinceStop is true from a RESET event until a STOP event.
	hasResetSinceStop atomic.Bool
	// isInBriefStop is true from beginBriefStop until endBriefStop.
	isInBriefStop atomic.Bool
	// timedStopTime is not nil from stopTimed until the guest continues. onBriefStop is that of vmm.Config, or nil.
	timedStopTime atomic.Pointer[time.Time]
	onBriefStop   func(time.Duration)
	// hasStaleDirtyLog is true from the end of a migration in which the guest has suspended until endStaleDirtyLog.
	hasStaleDirtyLog atomic.Bool

	mutex sync.Mutex
	// incoming is not nil from the Launch of an incoming copy until FinishIncoming.
	incoming *incoming
	// isIncomplete forbids `cont`, which during an incoming migration would make
	// QEMU start by itself at its end.
	isIncomplete bool
	outgoing     *outgoing
	// isAdopted is true from an adoption until Resume has restarted the disks.
	isAdopted bool
	// isStopReserved is true while restoreACPIRegisters stops and continues the guest.
	isStopReserved bool
}

func connectInstance(ctx context.Context, directory string) (*instance, error) {
	console, err := openConsoleLog(filepath.Join(directory, consoleFileName))
	if err != nil {
		return nil, err
	}
	socket, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: filepath.Join(directory, socketFileName)})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, vmm.ErrNotRunning
	} else if err != nil {
		return nil, err
	}
	i := &instance{directory: directory, qmp: newQMPClient(socket), console: console, migration: newMigrationEvents(), guestState: newGuestState()}
	if i.output, err = openOutputLog(directory); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	if i.serial, err = openSerialPort(directory); err != nil {
		return nil, errors.Join(err, i.Close())
	}
	go func() {
		// QEMU closes its monitor only when it exits.
		if i.qmp.readMessages(i.handleEvent); !errors.Is(i.qmp.endErr, net.ErrClosed) {
			i.recordProcessExit()
		}
	}()
	if err := i.qmp.execute(ctx, "qmp_capabilities", nil, nil); err != nil {
		_ = i.Close()
		return nil, err
	}
	return i, nil
}

func (i *instance) handleEvent(name string, data json.RawMessage, eventTime time.Time) {
	switch name {
	case "RESUME":
		i.hasResumed.Store(true)
		i.isStopped.Store(false)
		time.AfterFunc(stateCheckDelay, i.stopStepTrace)
	case "STOP":
		i.isStopped.Store(true)
		i.hasResetSinceStop.Store(false)
	case "RESET":
		i.hasResetSinceStop.Store(true)
	}
	i.handleStateEvent(name, data)
	if name != "STOP" || !i.isInBriefStop.Load() {
		i.migration.handleEvent(name, data, eventTime)
	}
}

func (i *instance) prepareLaunch(ctx context.Context, config vmm.Config) (err error) {
	i.onBriefStop = config.OnBriefStop
	if err := cmp.Or(i.saveMachine(), shrinkFIFO(i.serial.input.fifoPath), i.reserveFiles()); err != nil {
		return err
	}
	if err := i.startWatching(ctx, config); err != nil {
		return err
	}
	if err := i.setCapabilities(ctx); err != nil {
		return err
	}
	if !config.IsIncoming {
		return i.allocateMemory(ctx)
	}
	i.isIncomplete = true
	i.uncheckedWakeupCount.Add(1)
	if err := i.startStepTrace(ctx); err != nil {
		return err
	}
	var nicRingLimits []ringSizes
	if i.version.isAtLeast(11, 1) { // Earlier versions load a ring of any size.
		if nicRingLimits, err = i.listNICRingSizes(ctx); err != nil {
			return err
		}
	}
	i.incoming, err = startIncoming(ctx, i, nicRingLimits)
	return err
}

// reserveFiles creates what the console and a migration need, so that they work in a full runtime directory.
func (i *instance) reserveFiles() error {
	i.console.loadTail(nil, i.console.endOffset)
	err := createStreamFIFO(i.directory)
	if i.serial != nil {
		err = errors.Join(err, i.serial.input.log.allocateFile())
	}
	return err
}

// startWatching makes QEMU outlive a power-off, so that an agent can tell it from a
// crash, also after a restart.
func (i *instance) startWatching(ctx context.Context, config vmm.Config) error {
	if err := i.qmp.execute(ctx, "set-action", object{"shutdown": "pause", "panic": "none"}, nil); err != nil {
		return err
	}
	if err := i.watchPanics(); err != nil {
		return err
	}
	i.spec, i.nicCount, i.threads = config.Spec.GetQemu(), len(config.Spec.Nics), i.findThreads(ctx)
	i.disks = config.Disks
	i.memoryBytes, i.duplicateDiskSockets = config.Spec.MemoryBytes+i.machine.GetMemoryPaddingBytes(), config.DuplicateDiskSockets
	go i.watchState(config.OnGuestState)
	if i.serial != nil {
		go i.watchConsole()
	}
	return i.startWatchingVariables(config)
}

func (i *instance) prepareAdoption(ctx context.Context, config vmm.Config, discarded <-chan struct{}) error {
	i.onBriefStop = config.OnBriefStop
	if err := cmp.Or(i.loadMachine(ctx, config.Spec), i.inspectVersion(ctx)); err != nil {
		return err
	}
	i.assumeFixedRingSize(config.Spec) // The machine that release 0.4.0 has saved lacks it.
	i.hasMissedDisconnect, i.hasKeptDisks = config.HasMissedDisconnect, config.HasKeptDisks
	if err := i.takeOverProcess(ctx, discarded); err != nil {
		return err
	}
	_ = i.reserveFiles() // Only a QEMU of an earlier release lacks them, and their first use tries again.
	return i.startWatching(ctx, config)
}

func (i *instance) takeOverProcess(ctx context.Context, discarded <-chan struct{}) error {
	runState, err := i.getRunState(ctx)
	if i.isIncomplete = runState == "inmigrate"; err != nil || i.isIncomplete || i.checkGuestAlive() != nil {
		return err
	}
	i.isAdopted = true
	i.uncheckedWakeupCount.Add(1)
	i.hasStaleDirtyLog.Store(runState == runStateSuspended)
	// Before QEMU 9.0, no RESUME event follows for a suspended guest.
	if runState == runStateRunning || runState == runStateSuspended {
		i.hasResumed.Store(true)
	}
	// QEMU aborts if it ends dirty logging on a disk whose disconnect it has missed.
	if err := i.waitForDisks(ctx); err != nil {
		return err
	}
	if err := i.closeUnusedStream(ctx); err != nil {
		return err
	}
	if info, err := i.queryMigration(ctx); err == nil && info.Status == statusPreSwitchover {
		i.cancelledPauseTime, _ = i.GetSelfPauseTime(ctx) // Without it, only a metric is missing.
	}
	if err := i.endMigration(ctx, discarded); err != nil {
		return err
	}
	// A migration that fails in its stop makes QEMU run a guest that has just suspended, without waking it.
	if info, err := i.queryMigration(ctx); err == nil && info.Status == statusFailed {
		_ = i.finishSuspend(ctx) // A QEMU without these commands must still be adopted.
	}
	return i.setCapabilities(ctx)
}

func (i *instance) getRunState(ctx context.Context) (string, error) {
	var result struct{ Status string }
	err := i.qmp.execute(ctx, "query-status", nil, &result)
	i.recordRunState(result.Status)
	return result.Status, err
}

func (i *instance) Resume(ctx context.Context) error {
	err := i.resumeGuest(ctx)
	if !errors.Is(err, vmm.ErrNotRunning) || errors.Is(err, errGuestEnded) {
		return err
	}
	// A write can fail before the reader has seen QEMU's last events.
	<-i.qmp.ended
	if errors.Is(i.qmp.endErr, vmm.ErrNotRunning) && !i.hasResumed.Load() {
		return vmm.ErrNeverRan
	}
	return err
}

func (i *instance) resumeGuest(ctx context.Context) error {
	i.mutex.Lock()
	isIncomplete, isAdopted, previous := i.isIncomplete, i.isAdopted, i.outgoing
	i.mutex.Unlock()
	if isIncomplete {
		return vmm.ErrIncomplete
	}
	// A migration that outlived `cont` could still complete, and stop the guest.
	if previous != nil {
		if err := previous.end(ctx); err != nil {
			return err
		}
	}
	err := i.continueGuest(ctx)
	if err == nil && isAdopted {
		err = i.restartDisks(ctx)
	}
	if err != nil {
		return err
	}
	return i.repeatSuspendRequest(ctx)
}

// continueGuest sends `cont`, which QEMU refuses between a migration's last
// status and the end of its thread.
func (i *instance) continueGuest(ctx context.Context) error {
	for hasLeftMigration := false; ; {
		if err := i.checkGuestAlive(); err != nil {
			return err
		}
		err := i.qmp.execute(ctx, "cont", nil, nil)
		if err == nil {
			i.reportTimedStop()
		}
		if !isRefusal(err) || hasLeftMigration {
			return err
		}
		runState, err := i.getRunState(ctx)
		if err != nil {
			return err
		}
		hasLeftMigration = runState != runStateFinishMigrate
		time.Sleep(pollInterval)
	}
}

// restartDisks finishes an adoption. Only a stop and a start bring back a disk
// whose disconnect QEMU has missed, as versions before 9.1 can, or one that it
// started while paused and the agent refused.
func (i *instance) restartDisks(ctx context.Context) error {
	if !i.hasKeptDisks {
		if err := i.stopTimed(ctx); err != nil {
			return err
		}
		if err := i.continueGuest(ctx); err != nil {
			return err
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isAdopted = false
	return nil
}

// waitForDisks waits, for at most reconnectTimeout, until every disk's socket is connected.
func (i *instance) waitForDisks(ctx context.Context) error {
	type characterDevice struct{ Label, Filename string }
	for deadline := time.Now().Add(reconnectTimeout); time.Now().Before(deadline); time.Sleep(reconnectPollInterval) {
		var devices []characterDevice
		if err := i.qmp.execute(ctx, "query-chardev", nil, &devices); err != nil {
			return err
		}
		if !slices.ContainsFunc(devices, func(device characterDevice) bool {
			return strings.HasPrefix(device.Label, diskIDPrefix) && strings.HasPrefix(device.Filename, "disconnected:")
		}) {
			break
		}
	}
	return nil
}

// Pause returns after QEMU has received the base of every queue.
func (i *instance) Pause(ctx context.Context) error {
	if current := i.getOutgoing(); current != nil && !current.hasEnded.Load() {
		current.isPauseRequested.Store(true)
		if current.isPaused() && i.isStopped.Load() {
			return nil
		}
	}
	return i.qmp.execute(ctx, "stop", nil, nil)
}

// waitUntilResumed wakes the guest, and waits for checkWakeups and for a Resume that is in
// progress, whose `cont` or `stop` must not meet a migration.
func (i *instance) waitUntilResumed(ctx context.Context) error {
	for deadline := time.Now().Add(2 * reconnectTimeout); ; time.Sleep(reconnectPollInterval) {
		i.mutex.Lock()
		isAdopted := i.isAdopted
		i.mutex.Unlock()
		if err := cmp.Or(i.checkGuestAlive(), i.wakeGuest(ctx)); err != nil {
			return err
		}
		runState, err := i.getRunState(ctx)
		if err != nil || runState == runStateRunning && !isAdopted && i.uncheckedWakeupCount.Load() == 0 {
			return err
		}
		i.requestStateCheck()
		if time.Now().After(deadline) {
			return fmt.Errorf("the guest has not resumed; QEMU's run state is %s", runState)
		}
	}
}

func (i *instance) StartOutgoing(ctx context.Context, sink vmm.ChunkSink) (*outgoing, error) {
	if err := i.waitUntilResumed(ctx); err != nil {
		return nil, err
	}
	if err := i.checkEjections(ctx); err != nil {
		return nil, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.outgoing != nil && !i.outgoing.hasEnded.Load() {
		return nil, errors.New("the guest already has an outgoing migration")
	}
	if i.isStopReserved {
		return nil, errGuestSuspended
	}
	started, err := createOutgoing(ctx, i, sink)
	if err != nil {
		return nil, err
	}
	i.outgoing = started
	return started, nil
}

func (i *instance) getOutgoing() *outgoing {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.outgoing
}

func (i *instance) getIncoming() (*incoming, bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.incoming, i.isIncomplete
}

func (i *instance) LoadChunk(chunk []byte) error {
	current, _ := i.getIncoming()
	if current == nil {
		return errors.New("the guest has no open incoming migration")
	}
	if err := current.loadChunk(chunk); err != nil {
		return i.explainLoadError(err)
	}
	return nil
}

// explainLoadError waits briefly for QEMU's exit, because it may close the stream
// before it prints the cause.
func (i *instance) explainLoadError(err error) error {
	select {
	case <-i.qmp.ended:
	case <-time.After(exitTimeout):
	}
	return addOutput(err, i.output)
}

func (i *instance) FinishIncoming(ctx context.Context) error {
	current, isIncomplete := i.getIncoming()
	if !isIncomplete {
		return nil
	}
	if current == nil {
		return errors.New("the guest's incoming migration was interrupted")
	}
	if err := current.finish(ctx); err != nil {
		return i.explainLoadError(err)
	}
	if len(current.pendingInput) > 0 {
		if err := i.serial.input.loadPendingInput(current.pendingInput); err != nil {
			return err
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.incoming, i.isIncomplete = nil, false
	return nil
}

func (i *instance) ControlGuest(ctx context.Context, request *nodepb.ControlCopy) (*apiv1.GuestStatus, error) {
	switch request.Action {
	case apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED:
		_, err := i.getRunState(ctx)
		return &apiv1.GuestStatus{QemuMachine: i.machine}, err
	case apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE:
		if err := i.collectConsole(ctx); err != nil {
			return nil, err
		}
		text, endOffset := i.console.getTail(request.ConsoleOffset)
		if request.ConsoleOffset > endOffset {
			text, endOffset = i.console.getTail(0)
		}
		return &apiv1.GuestStatus{Console: text, ConsoleEndOffset: endOffset}, nil
	case apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE:
		acceptedBytes, err := i.writeConsole(ctx, request.RequestId, request.ConsoleInput)
		return &apiv1.GuestStatus{AcceptedInputBytes: uint32(acceptedBytes)}, err
	}
	return nil, fmt.Errorf("a QEMU guest does not support %s", request.Action)
}

// Shutdown presses the ACPI power button.
func (i *instance) Shutdown(ctx context.Context) error {
	if err := i.pressPowerButton(ctx); !errors.Is(err, vmm.ErrNotRunning) {
		return err
	}
	return nil
}

func (i *instance) Close() error {
	for id := range i.removalHolders.Range {
		i.stopRemovalHolder(id)
	}
	err := errors.Join(i.qmp.socket.Close(), i.output.fifo.Close(), i.variables.Close())
	if i.serial != nil {
		err = errors.Join(err, i.serial.output.Close())
		_ = i.collectConsole(context.Background()) // It waits for a write of the log, which must not follow the directory's removal.
	}
	if i.events != nil {
		err = errors.Join(err, i.events.Close())
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	// These may be closed already.
	if i.incoming != nil {
		_ = i.incoming.stream.Close()
		i.incoming.pageLoad.close()
	}
	if i.outgoing != nil {
		i.outgoing.markDecided()
		_ = i.outgoing.stream.Load().Close()
		i.outgoing.repairer.closeBlocks()
		i.outgoing.pageCopy.Load().close(0)
		i.outgoing.throttle.stop()
	}
	return err
}
