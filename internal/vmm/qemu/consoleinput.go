package qemu

import (
	"context"
	"encoding/json"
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
	// inputLogFileName has the recent requests, so that the next agent recognizes a repetition.
	inputLogFileName = "console.requests"
	// inputTimeout bounds each wait for the guest to empty the FIFO.
	inputTimeout = 100 * time.Millisecond
	// maxPendingInputBytes bounds the accepted input that the guest's UART has not taken yet.
	maxPendingInputBytes = 256
	// rememberedInputCount is the number of requests whose repetition has no effect.
	rememberedInputCount = 16
	// minRemainingBytesForInput is the part of a migration's round in which input waits, because QEMU may stop the guest.
	minRemainingBytesForInput = 64 << 20
)

var errInputInDoubt = errors.New("QEMU has read console input while it stopped the guest, and may not have saved it")

// consoleInput writes to the FIFO of the guest's first serial port. It never reads from it: QEMU
// reads in blocking mode, and would hang with its global lock if the bytes that it has polled were gone.
type consoleInput struct {
	fifoPath, logPath string

	mutex sync.Mutex
	// recentRequests is nil until it is loaded from logPath.
	recentRequests []inputRequest
	// pendingBytes is the most accepted input that QEMU can have left in the FIFO when it stopped the guest.
	pendingBytes int
}

type inputRequest struct {
	ID            uint64
	AcceptedBytes int
}

// getMarkerTime returns the FIFO's modification time from before the request is saved until it is written.
func (r inputRequest) getMarkerTime() time.Time { return time.Unix(int64(r.ID%(1<<30)), 0) }

func newConsoleInput(fifoPath string) *consoleInput {
	return &consoleInput{fifoPath: fifoPath, logPath: filepath.Join(filepath.Dir(fifoPath), inputLogFileName)}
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
func (c *consoleInput) loadRequests(fifo *os.File) error {
	if c.recentRequests != nil {
		return nil
	}
	info, err := fifo.Stat()
	if err != nil {
		return err
	}
	requests := []inputRequest{}
	if contents, err := os.ReadFile(c.logPath); err == nil {
		_ = json.Unmarshal(contents, &requests) // A damaged log must not block input for good.
	}
	if last := len(requests) - 1; last >= 0 && info.ModTime().Equal(requests[last].getMarkerTime()) {
		requests = requests[:last]
		if err := c.saveRequests(requests); err != nil {
			return err
		}
	}
	c.recentRequests = requests
	return nil
}

func (c *consoleInput) saveRequests(requests []inputRequest) error {
	contents, _ := json.Marshal(requests) // Numbers always encode.
	return replaceFile(c.logPath, contents)
}

// writeRequest writes text, which may be empty, to an empty FIFO, and records that.
func (c *consoleInput) writeRequest(fifo *os.File, requestID uint64, text []byte) error {
	request := inputRequest{requestID, len(text)}
	requests := slices.Concat(c.recentRequests[max(0, len(c.recentRequests)+1-rememberedInputCount):], []inputRequest{request})
	if len(text) > 0 {
		err := os.Chtimes(c.fifoPath, time.Time{}, request.getMarkerTime())
		if err == nil {
			err = c.saveRequests(requests)
		}
		if err == nil {
			_, err = fifo.Write(text) // It is atomic below PIPE_BUF.
		}
		if err != nil {
			return fmt.Errorf("write console input: %w", err)
		}
	}
	c.recentRequests, c.pendingBytes = requests, c.pendingBytes+len(text)
	return nil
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
		if err := input.loadRequests(fifo); err != nil {
			return err
		}
		if index := slices.IndexFunc(input.recentRequests, func(r inputRequest) bool { return r.ID == requestID }); index >= 0 && requestID != 0 {
			acceptedBytes = input.recentRequests[index].AcceptedBytes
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
