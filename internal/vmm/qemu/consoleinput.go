package qemu

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// inputTimeout bounds each wait for the guest to empty the FIFO.
	inputTimeout = 100 * time.Millisecond
	// maxPendingInputBytes bounds the accepted input that the guest's UART has not taken yet.
	maxPendingInputBytes = 256
	// minRemainingBytesForInput is the part of a migration's round in which input waits, because QEMU may stop the guest.
	minRemainingBytesForInput = 64 << 20
)

var errInputInDoubt = errors.New("QEMU has read console input while it stopped the guest, and may not have saved it")

// consoleInput writes to the FIFO of the guest's first serial port. It never reads from it: QEMU
// reads in blocking mode, and would hang with its global lock if the bytes that it has polled were gone.
type consoleInput struct {
	fifoPath string

	mutex       sync.Mutex
	log         inputLog
	isLogLoaded bool
	// pendingBytes is the most accepted input that QEMU can have left in the FIFO when it stopped the guest.
	pendingBytes int
}

// getMarkerTime returns the FIFO's modification time from before the request is saved until it is written.
func (r inputRequest) getMarkerTime() time.Time { return time.Unix(int64(r.id%(1<<30)), 0) }

func newConsoleInput(fifoPath string) *consoleInput {
	return &consoleInput{fifoPath: fifoPath, log: inputLog{path: filepath.Join(filepath.Dir(fifoPath), inputLogFileName)}}
}

// useFIFO calls use with the mutex held.
func (c *consoleInput) useFIFO(use func(fifo *os.File) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fifo, err := openFIFO(c.fifoPath)
	if err != nil {
		return err
	}
	defer fifo.Close()
	return use(fifo)
}

// loadRequests omits a request that the previous agent has saved but not written.
func (c *consoleInput) loadRequests() error {
	if c.isLogLoaded {
		return nil
	}
	info, err := os.Stat(c.fifoPath)
	if err == nil {
		err = c.log.loadFile()
	}
	if last := c.log.getLastRequest(); err == nil && last.acceptedBytes > 0 && info.ModTime().Equal(last.getMarkerTime()) {
		err = c.log.removeLastRequest()
	}
	c.isLogLoaded = err == nil
	return err
}

// useLog calls use with the mutex held.
func (c *consoleInput) useLog(use func(log *inputLog) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.loadRequests(); err != nil {
		return err
	}
	return use(&c.log)
}

// writeRequest writes text, which may be empty, to an empty FIFO, and records that.
func (c *consoleInput) writeRequest(fifo *os.File, requestID uint64, text []byte) error {
	request := inputRequest{id: requestID, acceptedBytes: len(text)}
	if len(text) == 0 {
		return c.log.addRequests(request)
	}
	if err := os.Chtimes(c.fifoPath, time.Time{}, request.getMarkerTime()); err != nil {
		return err
	}
	if err := c.log.addRequests(request); err != nil {
		return err
	}
	if _, err := fifo.Write(text); err != nil { // It is atomic below PIPE_BUF.
		return errors.Join(fmt.Errorf("write console input: %w", err), c.log.removeLastRequest())
	}
	c.pendingBytes += len(text)
	return nil
}

// sendInputRequests sends the requests that the destination lacks, so that it recognizes their repetitions.
func (o *outgoing) sendInputRequests() error {
	if o.instance.serial == nil {
		return nil
	}
	var encoded []byte
	err := o.instance.serial.input.useLog(func(log *inputLog) error {
		encoded, o.inputSequence = log.encodeRequestsAfter(o.inputSequence)
		return nil
	})
	// A QEMU of an earlier release has no log if its host was full at the adoption, and has then taken no input.
	if err != nil && !errors.Is(err, unix.ENOSPC) {
		return err
	}
	for payload := range slices.Chunk(encoded, streamBufferBytes) {
		if err := o.sendChunk(chunkInputRequests, payload); err != nil {
			return err
		}
	}
	return nil
}

// importRequests takes the payload of chunkInputRequests.
func (c *consoleInput) importRequests(payload []byte) error {
	return c.useLog(func(log *inputLog) error { return log.addRequests(decodeInputRequests(payload)...) })
}

// waitForEmptyFIFO reports whether QEMU has read all input within inputTimeout.
func (i *instance) waitForEmptyFIFO(fifo *os.File) bool {
	for deadline := time.Now().Add(inputTimeout); hasUnreadBytes(fifo.Fd()); time.Sleep(pollInterval) {
		if i.isStopped.Load() || time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// canTakeInput is false while the guest is stopped, or a migration is close to stopping it.
func (i *instance) canTakeInput(ctx context.Context) bool {
	if !i.hasResumed.Load() || i.isStopped.Load() {
		return false
	}
	if current := i.getOutgoing(); current == nil || current.hasEnded.Load() {
		return true
	}
	info, err := i.queryMigration(ctx)
	return err == nil && info.RAM.RemainingBytes >= minRemainingBytesForInput && !i.isStopped.Load()
}

// writeConsole returns the length of the prefix of text that the guest gets exactly once.
func (i *instance) writeConsole(ctx context.Context, requestID uint64, text []byte) (acceptedBytes int, err error) {
	if i.serial == nil {
		return 0, errors.New("an earlier release started this QEMU, so its console takes input only after 'vm migrate' or 'vm reboot'")
	}
	input := i.serial.input
	err = input.useFIFO(func(fifo *os.File) error {
		if err := input.loadRequests(); err != nil {
			return err
		}
		if request, isFound := input.log.findRequest(requestID); isFound && requestID != 0 {
			acceptedBytes = request.acceptedBytes
			return nil
		}
		if !i.waitForEmptyFIFO(fifo) || !i.canTakeInput(ctx) {
			return input.writeRequest(fifo, requestID, nil)
		}
		text = text[:min(len(text), maxPendingInputBytes)]
		if err := input.writeRequest(fifo, requestID, text); err != nil {
			return err
		}
		acceptedBytes = len(text)
		i.waitForEmptyFIFO(fifo)
		i.updatePendingInput(ctx, fifo)
		return nil
	})
	return acceptedBytes, err
}

// updatePendingInput sets pendingBytes to what the FIFO has, if the guest still runs afterwards.
func (i *instance) updatePendingInput(ctx context.Context, fifo *os.File) {
	if count := countUnreadBytes(fifo.Fd()); count != i.serial.input.pendingBytes {
		if runState, err := i.getRunState(ctx); err == nil && runState == runStateRunning {
			i.serial.input.pendingBytes = count
		}
	}
}

// confirmInput notes the input that the guest has taken, before and during an outgoing migration.
func (i *instance) confirmInput(ctx context.Context, shouldWait bool) error {
	if i.serial == nil {
		return nil
	}
	return i.serial.input.useFIFO(func(fifo *os.File) error {
		if shouldWait {
			i.waitForEmptyFIFO(fifo)
		}
		i.updatePendingInput(ctx, fifo)
		return nil
	})
}

// peekPendingInput returns the accepted input that the saved state of the UART lacks. QEMU also
// reads after it has saved that state, so nothing may have left the FIFO since updatePendingInput.
func (c *consoleInput) peekPendingInput() (text []byte, err error) {
	err = c.useFIFO(func(fifo *os.File) error {
		if hasUnreadBytes(fifo.Fd()) {
			if text, err = peekFIFO(fifo); err != nil {
				return err
			}
		}
		if len(text) != c.pendingBytes {
			return errInputInDoubt
		}
		return nil
	})
	return text, err
}

// peekFIFO returns the contents of fifo, and leaves them there.
func peekFIFO(fifo *os.File) ([]byte, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	defer writer.Close()
	if _, err := unix.Tee(int(fifo.Fd()), int(writer.Fd()), fifoCapacityBytes, unix.SPLICE_F_NONBLOCK); err != nil && !errors.Is(err, unix.EAGAIN) {
		return nil, fmt.Errorf("copy the pending console input: %w", err)
	}
	text := make([]byte, fifoCapacityBytes)
	count, err := readAvailable(reader, text)
	return text[:count], err
}

// loadPendingInput takes another host's peekPendingInput, once QEMU has loaded the UART.
func (c *consoleInput) loadPendingInput(text []byte) error {
	return c.useFIFO(func(fifo *os.File) error {
		_, err := fifo.Write(text)
		return err
	})
}
