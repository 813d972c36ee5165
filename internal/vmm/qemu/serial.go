package qemu

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
)

const (
	// serialFilePrefix is followed by ".in" and ".out".
	serialFilePrefix = "qemu.serial"
	// collectInterval bounds the agent's work for a guest that floods its console.
	collectInterval = 50 * time.Millisecond
)

// serialPort is the agent's side of the guest's first serial port. QEMU keeps both
// FIFOs open, so output waits there while no agent runs.
type serialPort struct {
	input  *consoleInput
	output *os.File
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
	return &serialPort{input: newConsoleInput(prefix + ".in"), output: output}, nil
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

func countUnreadBytes(fifo uintptr) int {
	count, _ := unix.IoctlGetUint32(int(fifo), unix.TIOCINQ) // It cannot fail on a FIFO.
	return int(count)
}

func hasUnreadBytes(fifo uintptr) bool { return countUnreadBytes(fifo) > 0 }

// collectConsole moves the guest's new output to the log.
func (i *instance) collectConsole(ctx context.Context) error {
	return i.console.collect(func() (text []byte, err error) {
		if i.serial == nil {
			err = i.qmp.execute(ctx, "ringbuf-read", object{"device": consoleID, "size": maxConsoleBytes, "format": "base64"}, &text)
			return text, err
		}
		if text, err = i.console.moveOutput(i.serial.output); err == nil {
			return text, nil
		}
		// The guest must not block on a full runtime directory.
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
