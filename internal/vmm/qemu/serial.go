package qemu

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
)

const (
	// serialFilePrefix is followed by ".in" and ".out".
	serialFilePrefix = "qemu.serial"
	// collectInterval bounds the agent's work for a guest that floods its console.
	collectInterval = 50 * time.Millisecond
	// inputTimeout bounds the wait for the guest to take one request's input.
	inputTimeout = 100 * time.Millisecond
	// rememberedInputCount is the number of requests whose repetition has no effect.
	rememberedInputCount = 16
)

// serialPort is the agent's side of the guest's first serial port. QEMU keeps both
// FIFOs open, so output waits there while no agent runs.
type serialPort struct {
	inputPath string
	output    *os.File

	inputMutex   sync.Mutex
	recentInputs []inputResult
}

type inputResult struct {
	requestID     uint64
	acceptedBytes int
}

// createSerialFIFOs precedes QEMU's start.
func createSerialFIFOs(directory string) error {
	prefix := filepath.Join(directory, serialFilePrefix)
	return errors.Join(createFIFO(prefix+".in"), createFIFO(prefix+".out"))
}

// openSerialPort returns nil for a QEMU of release 58714f6, whose port is a ring buffer.
func openSerialPort(directory string) (*serialPort, error) {
	prefix := filepath.Join(directory, serialFilePrefix)
	if _, err := os.Lstat(prefix + ".out"); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	output, err := openFIFO(prefix + ".out")
	if err != nil {
		return nil, err
	}
	return &serialPort{inputPath: prefix + ".in", output: output}, nil
}

// shrinkFIFO saves pages of the user's limit, beyond which no migration could enlarge its pipe.
func shrinkFIFO(path string) error {
	fifo, err := openFIFO(path)
	if err != nil {
		return err
	}
	_, err = unix.FcntlInt(fifo.Fd(), unix.F_SETPIPE_SZ, apiv1.MaxConsoleInputBytes)
	return errors.Join(err, fifo.Close())
}

func hasUnreadBytes(fifo uintptr) bool {
	count, _ := unix.IoctlGetUint32(int(fifo), unix.TIOCINQ) // It cannot fail on a FIFO.
	return count > 0
}

// collectConsole moves the guest's new output to the log.
func (i *instance) collectConsole(ctx context.Context) error {
	return i.console.collect(func() (text []byte, err error) {
		if i.serial == nil {
			err = i.qmp.execute(ctx, "ringbuf-read", object{"device": consoleID, "size": maxConsoleBytes, "format": "base64"}, &text)
			return text, err
		}
		text = make([]byte, fifoCapacityBytes)
		count, err := readAvailable(i.serial.output, text)
		return text[:count], err
	})
}

// watchConsole keeps the output FIFO from filling, until Close.
func (i *instance) watchConsole() {
	raw, err := i.serial.output.SyscallConn()
	for err == nil && raw.Read(hasUnreadBytes) == nil {
		time.Sleep(collectInterval)
		err = i.collectConsole(context.Background())
	}
}

// writeConsole returns how many bytes of text the guest's UART has taken. It takes the
// others back, because bytes in the FIFO would not move with the guest.
func (i *instance) writeConsole(requestID uint64, text []byte) (acceptedBytes int, err error) {
	port := i.serial
	if port == nil {
		return 0, errors.New("an earlier release started this QEMU, so its console takes input only after 'vm migrate' or 'vm reboot'")
	}
	port.inputMutex.Lock()
	defer port.inputMutex.Unlock()
	if index := slices.IndexFunc(port.recentInputs, func(r inputResult) bool { return r.requestID == requestID }); index >= 0 && requestID != 0 {
		return port.recentInputs[index].acceptedBytes, nil
	}
	if !i.hasResumed.Load() || i.isStopped.Load() {
		return 0, nil
	}
	input, err := openFIFO(port.inputPath)
	if err != nil {
		return 0, err
	}
	defer input.Close()
	writtenBytes, err := unix.Write(int(input.Fd()), text)
	if err != nil {
		return 0, fmt.Errorf("write to %s: %w", port.inputPath, err)
	}
	for deadline := time.Now().Add(inputTimeout); hasUnreadBytes(input.Fd()) && !i.isStopped.Load() && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	unreadBytes, err := readAvailable(input, make([]byte, fifoCapacityBytes))
	acceptedBytes = max(0, writtenBytes-unreadBytes)
	port.recentInputs = append(port.recentInputs[max(0, len(port.recentInputs)+1-rememberedInputCount):], inputResult{requestID, acceptedBytes})
	return acceptedBytes, err
}
