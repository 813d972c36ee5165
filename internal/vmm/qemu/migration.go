package qemu

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A chunk is the format version, its kind and a payload.
const (
	chunkFormatVersion = 1
	chunkHeaderBytes   = 2
)

const (
	// chunkStream has bytes of QEMU's migration stream.
	chunkStream byte = iota + 1
	// chunkConsole has the end offset of a part of the console log, as 8
	// little-endian bytes, and that part.
	chunkConsole
	// chunkEnd says that the source QEMU has reported the migration completed.
	chunkEnd
	// chunkPanicked says that the guest has reported a panic, and has not been reset since.
	chunkPanicked
	// chunkConsoleInput has accepted input that the guest's UART has not taken. It is optional.
	chunkConsoleInput
	// chunkNICRings has the size of each ring of each NIC, as 2 little-endian bytes. It is optional.
	chunkNICRings
	// chunkInputRequests has encoded inputRequests, oldest first. It is optional.
	chunkInputRequests
	// chunkSuspendRequest says that the guest's last instruction has requested a suspend to RAM. It is optional.
	chunkSuspendRequest
	// chunkPages has a chunk of package pages, for the guest's memory. An empty one precedes the first chunkStream. It is optional.
	chunkPages
	// chunkPCIAddresses has encoded barValues, and precedes the first chunkStream. It is optional.
	chunkPCIAddresses
	// chunkPCIBridge has bridgeRegisters and the barValues of the attached disks, and precedes the first chunkStream. It is optional.
	chunkPCIBridge
)

// streamBufferBytes is the capacity of the pipe to or from QEMU. It bounds how far
// QEMU runs ahead of the agent, and so what is queued ahead of the pause.
const streamBufferBytes = 256 << 10

const (
	statusCompleted  = "completed"
	statusFailed     = "failed"
	statusCancelled  = "cancelled"
	statusCancelling = "cancelling"
)

func isFinalStatus(status string) bool {
	return status == statusCompleted || status == statusFailed || status == statusCancelled
}

// migrationInfo is the result of query-migrate.
type migrationInfo struct {
	Status string `json:"status"`
	RAM    struct {
		RemainingBytes uint64 `json:"remaining"`
	} `json:"ram"`
	DowntimeMs       int64  `json:"downtime"`
	ErrorDescription string `json:"error-desc"`
}

func (i *instance) queryMigration(ctx context.Context) (info migrationInfo, err error) {
	err = i.qmp.execute(ctx, "query-migrate", nil, &info)
	return info, err
}

func (i *instance) setCapabilities(ctx context.Context) error {
	return i.qmp.execute(ctx, "migrate-set-capabilities", object{"capabilities": []object{
		{"capability": "events", "state": true},
		// An earlier release has enabled it. Its timer blocks the guest while the stream is unread.
		{"capability": "auto-converge", "state": false},
		{"capability": "multifd", "state": false},
		{"capability": "pause-before-switchover", "state": i.waitsBeforeSwitchover()},
	}}, nil)
}

// endMigration returns once no outgoing migration is active, and its stream is
// discarded. After a cancellation QEMU resumes a guest that it has stopped itself,
// so after statusPreSwitchover, or without it, such a migration is completed instead.
func (i *instance) endMigration(ctx context.Context, discarded <-chan struct{}) error {
	for ; ; time.Sleep(pollInterval) {
		info, err := i.queryMigration(ctx)
		if err != nil {
			return err
		}
		if info.Status == "" || info.Status == "none" || isFinalStatus(info.Status) {
			break
		}
		if err := i.cancelMigration(ctx, info.Status); err != nil {
			return err
		}
	}
	if i.disks != nil {
		i.disks.SetExpectsDirtyLog(false)
	}
	select {
	case <-discarded:
		i.hasStaleDirtyLog.CompareAndSwap(false, i.hasSuspended.Load())
		return i.endBriefStop(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// cancelMigration sends the next command, if any, that ends a migration with status.
func (i *instance) cancelMigration(ctx context.Context, status string) error {
	runState, err := i.getRunState(ctx)
	switch {
	case err != nil || runState == runStateFinishMigrate && status != statusPreSwitchover:
		return err
	case runState == runStateSuspended && status == statusPreSwitchover:
		// QEMU has handled the request after its stop. Without another, it would run the guest without waking it.
		return i.qmp.execute(ctx, "stop", nil, nil)
	case (runState == runStateRunning || runState == runStateSuspended) && !i.isInBriefStop.Load() && (i.canAbortInDirtyLog() || i.canLeaveFlashInactive()):
		return i.beginBriefStop(ctx)
	}
	return i.qmp.execute(ctx, "migrate_cancel", nil, nil)
}

// undoSelfPause runs a guest that QEMU has stopped for a migration that has ended.
func (i *instance) undoSelfPause(ctx context.Context) error {
	runState, err := i.getRunState(ctx)
	if err != nil || runState != runStateFinishMigrate && runState != runStatePostMigrate && runState != runStatePrelaunch {
		return err
	}
	return i.continueGuest(ctx)
}

func resizeStream(pipe *os.File) error {
	if _, err := unix.FcntlInt(pipe.Fd(), unix.F_SETPIPE_SZ, streamBufferBytes); err != nil {
		return fmt.Errorf("resize the migration pipe to %d bytes: %w", streamBufferBytes, err)
	}
	return nil
}

// startStream gives QEMU a pipe for command, which is migrate or migrate-incoming.
func (i *instance) startStream(ctx context.Context, command string, pipe *os.File) error {
	if err := i.passStream(ctx, pipe); err != nil {
		return err
	}
	err := i.qmp.execute(ctx, command, object{"uri": "fd:migration"}, nil)
	if err != nil {
		_ = i.closeUnusedStream(ctx) // err matters more.
	}
	return err
}

// passStream gives QEMU a pipe, which replaces any that it has not started to use.
func (i *instance) passStream(ctx context.Context, pipe *os.File) error {
	return i.qmp.executeWithFile(ctx, "getfd", object{"fdname": "migration"}, pipe, nil)
}

// closeUnusedStream closes a pipe that QEMU has received but not started to use.
func (i *instance) closeUnusedStream(ctx context.Context) error {
	if err := i.qmp.execute(ctx, "closefd", object{"fdname": "migration"}, nil); !isRefusal(err) {
		return err
	}
	return nil
}

// waitForChange waits for a context of migrationEvents.getState.
func (i *instance) waitForChange(ctx, changed context.Context) error {
	select {
	case <-changed.Done():
		return nil
	case <-i.qmp.ended:
		return i.qmp.endErr
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForMigration waits for isDone or a final status, and returns the status.
func (i *instance) waitForMigration(ctx context.Context, isDone func(status string, pass uint64) bool) (string, error) {
	for {
		status, pass, changed := i.migration.getState()
		if isFinalStatus(status) || isDone(status, pass) {
			return status, nil
		} else if err := i.waitForChange(ctx, changed); err != nil {
			return status, err
		}
	}
}

// migrationEvents is what QEMU's events have said about the current migration.
type migrationEvents struct {
	mutex  sync.Mutex
	status string
	pass   uint64
	// paused is closed and cleared at the STOP event, which follows the stop of the
	// queues, or at the completion if the guest was stopped before the migration.
	paused chan struct{}
	// stopStartTime is the end of the last bitmap sync before STOP, other than that of the
	// setup. QEMU has no event for its decision to stop, which directly follows that sync.
	// Without such a sync it is findLastWriteTime.
	stopStartTime time.Time
	setupSyncTime time.Time
	writeSamples  []writeSample
	// changed is cancelled and replaced at each change.
	changed context.Context
	notify  context.CancelFunc
}

func newMigrationEvents() *migrationEvents {
	e := &migrationEvents{}
	e.changed, e.notify = context.WithCancel(context.Background())
	return e
}

func (e *migrationEvents) handleEvent(name string, data json.RawMessage, eventTime time.Time) {
	var fields struct {
		Status string
		Pass   uint64
	}
	if name != "STOP" && (name != "MIGRATION" && name != "MIGRATION_PASS" || json.Unmarshal(data, &fields) != nil) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch name {
	case "MIGRATION":
		e.status = fields.Status
	case "MIGRATION_PASS":
		if e.pass = fields.Pass; e.pass > 1 && e.paused != nil {
			e.stopStartTime = eventTime
		} else if e.pass == 1 {
			e.setupSyncTime = eventTime
		}
	case "STOP":
		e.stopStartTime = cmp.Or(e.stopStartTime, e.findLastWriteTime(eventTime), eventTime)
	}
	if (name == "STOP" || e.status == statusCompleted) && e.paused != nil {
		close(e.paused)
		e.paused = nil
	}
	e.notify()
	e.changed, e.notify = context.WithCancel(context.Background())
}

// reset begins an outgoing migration, and returns a channel that is closed when the guest has stopped.
func (e *migrationEvents) reset() <-chan struct{} {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.status, e.pass, e.paused, e.stopStartTime = "", 0, make(chan struct{}), time.Time{}
	e.setupSyncTime, e.writeSamples = time.Time{}, nil
	return e.paused
}

func (e *migrationEvents) getStopStartTime() time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.stopStartTime
}

// getState returns the latest values, and a context that ends when they change.
func (e *migrationEvents) getState() (status string, pass uint64, changed context.Context) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.status, e.pass, e.changed
}
