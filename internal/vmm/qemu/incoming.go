package qemu

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm/process/trace"
)

// loadTimeout bounds the write of one chunk to a QEMU that does not read.
const loadTimeout = 15 * time.Second

// incoming passes the chunks of a migration to a QEMU that waits for them.
type incoming struct {
	instance *instance
	stream   *os.File
	hasEnded atomic.Bool
	pageLoad *pageLoad
	// nicRingLimits is empty if QEMU has none.
	nicRingLimits []ringSizes
	// pendingInput is the payload of chunkConsoleInput. It is constant once hasEnded is set.
	pendingInput []byte
}

func startIncoming(ctx context.Context, i *instance, nicRingLimits []ringSizes) (*incoming, error) {
	load, err := newPageLoad(i.directory, i.memoryBytes)
	if err != nil {
		return nil, err
	}
	remote, stream, err := os.Pipe()
	if err != nil {
		load.close()
		return nil, err
	}
	defer remote.Close()
	if err = resizeStream(remote); err == nil {
		err = i.startStream(ctx, "migrate-incoming", remote)
	}
	if err != nil {
		load.close()
		return nil, errors.Join(err, stream.Close())
	}
	return &incoming{instance: i, stream: stream, pageLoad: load, nicRingLimits: nicRingLimits}, nil
}

// parseChunk checks the header of chunk, and the length of its payload.
func parseChunk(chunk []byte) (kind byte, payload []byte, err error) {
	if len(chunk) < chunkHeaderBytes {
		return 0, nil, fmt.Errorf("the chunk has %d bytes, expected at least %d", len(chunk), chunkHeaderBytes)
	}
	if chunk[0] != chunkFormatVersion {
		return 0, nil, fmt.Errorf("the chunk has format version %d, expected %d", chunk[0], chunkFormatVersion)
	}
	kind, payload = chunk[1], chunk[chunkHeaderBytes:]
	isConsole := kind == chunkConsole && len(payload) >= 8 && binary.LittleEndian.Uint64(payload) >= uint64(len(payload)-8)
	isInput := kind == chunkConsoleInput && len(payload) <= apiv1.MaxConsoleInputBytes
	isInputLog := kind == chunkInputRequests && len(payload)%inputRequestBytes == 0
	isFlag := (kind == chunkEnd || kind == chunkPanicked || kind == chunkSuspendRequest) && len(payload) == 0
	if kind == chunkStream || kind == chunkPages || kind == chunkPCIAddresses || kind == chunkPCIBridge || kind == chunkNICRings || isConsole || isInput || isInputLog || isFlag {
		return kind, payload, nil
	}
	return 0, nil, fmt.Errorf("the chunk of kind %d with %d bytes is invalid", kind, len(payload))
}

func (in *incoming) loadChunk(chunk []byte) error {
	kind, payload, err := parseChunk(chunk)
	switch {
	case err != nil:
		return err
	case in.hasEnded.Load():
		return errors.New("a chunk follows the end of the migration")
	case kind == chunkPages:
		return in.pageLoad.readPages(bytes.NewReader(payload), len(payload))
	case kind == chunkPCIAddresses:
		return in.instance.loadPCIAddresses(payload)
	case kind == chunkPCIBridge:
		return in.instance.loadPCIBridge(payload)
	case kind == chunkEnd:
		in.hasEnded.Store(true)
		return in.pageLoad.finishLoad()
	case kind == chunkPanicked:
		in.instance.setPanicked(true)
		return nil
	case kind == chunkSuspendRequest:
		return in.instance.saveSuspendRequest()
	case kind == chunkNICRings:
		return in.checkNICRings(payload)
	case kind == chunkInputRequests:
		return in.instance.serial.input.importRequests(payload)
	case kind == chunkConsoleInput:
		in.pendingInput = slices.Clone(payload)
		return nil
	case kind == chunkConsole:
		in.instance.console.loadTail(payload[8:], binary.LittleEndian.Uint64(payload))
		return nil
	}
	if err := in.pageLoad.allocateAhead(payload); err != nil {
		return err
	}
	if err = in.stream.SetWriteDeadline(time.Now().Add(loadTimeout)); err == nil {
		_, err = in.stream.Write(payload)
	}
	if err != nil {
		return fmt.Errorf("pass the migration stream to QEMU: %w", err)
	}
	return in.waitForZeroPages(payload)
}

// finish returns once QEMU has loaded everything, and is paused.
func (in *incoming) finish(ctx context.Context) error {
	if !in.hasEnded.Load() {
		return errors.New("the migration stream has not ended")
	}
	// QEMU still reads what is buffered, and fails if the stream is truncated.
	if err := in.stream.Close(); err != nil {
		return err
	}
	// The load can end before State arrives. Loaded must not rest on an event from a
	// QEMU that has frozen since, or its source would be in doubt and not roll back.
	if status, _, _ := in.instance.migration.getState(); status == statusCompleted {
		_, err := in.instance.getRunState(ctx)
		return err
	}
	status, err := in.instance.waitForMigration(ctx, func(string, uint64) bool { return false })
	if err == nil && status != statusCompleted {
		err = fmt.Errorf("QEMU's incoming migration is %s, expected %s", status, statusCompleted)
	}
	return err
}

// ForbidFirstStep implements vmm.Instance. Nothing withdraws a `cont`, so it stops
// the process and then looks for the RESUME event that precedes any step.
func (i *instance) ForbidFirstStep() bool {
	const eventDelay = 50 * time.Millisecond
	// Without the marker, a crash of the agent leaves QEMU stopped but intact.
	_ = syscall.Mknod(filepath.Join(i.directory, stopMarkerName), syscall.S_IFREG|0o600, 0)
	if i.hasResumed.Load() {
		return false
	}
	// The main thread runs `cont`. Unlike SIGSTOP, this hold survives a SIGCONT from outside
	// before the kill. It fails if the pid is unknown, or a security module forbids it. The
	// kill could then follow a step of the only copy, so the guest waits for its QEMU instead.
	decideHold, err := trace.HoldThread(i.threads.pid)
	if err != nil {
		return false
	}
	if signalProcess(i.directory, syscall.SIGSTOP) != nil {
		decideHold(true)
		return false
	}
	time.Sleep(eventDelay)
	hasResumed := i.hasResumed.Load()
	if hasResumed {
		_ = signalProcess(i.directory, syscall.SIGCONT) // The stop has just succeeded.
	}
	// The pid of a QEMU that has exited may belong to another process.
	decideHold(hasResumed || i.qmp.hasEnded())
	return !hasResumed
}

// stopMarkerName is an empty file that precedes the SIGSTOP of ForbidFirstStep.
const stopMarkerName = "qemu.stopped"

// permitFirstStep undoes the ForbidFirstStep of an earlier agent.
func permitFirstStep(directory string) {
	path := filepath.Join(directory, stopMarkerName)
	if _, err := os.Lstat(path); err == nil && signalProcess(directory, syscall.SIGCONT) == nil {
		_ = os.Remove(path) // Another SIGCONT would be harmless.
	}
}
