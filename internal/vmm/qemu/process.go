package qemu

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/launcher"
)

// The files in a copy's directory.
const (
	// lockFileName has a flock from before the fork until QEMU has exited.
	lockFileName = "qemu.lock"
	// pidFileName has QEMU's own POSIX lock, whose holder the kernel reports.
	pidFileName = "qemu.pid"
	// outputFileName is a non-blocking FIFO, so QEMU's messages can neither fill
	// the runtime directory nor block it.
	outputFileName  = "qemu.output"
	socketFileName  = "qemu.sock"
	streamFileName  = "qemu.stream"
	consoleFileName = "console.log"
)

const (
	pollInterval   = 2 * time.Millisecond
	maxOutputBytes = 1024
)

// findBinary returns the absolute path and the version of a QEMU executable.
func findBinary(ctx context.Context, name string) (path string, found version, err error) {
	if path, err = exec.LookPath(name); err == nil {
		path, err = filepath.Abs(path)
	}
	var output []byte
	if err == nil {
		output, err = readVersionOutput(ctx, path)
	}
	if err == nil {
		_, err = fmt.Sscanf(string(output), "QEMU emulator version %d.%d", &found.major, &found.minor)
	}
	if err == nil && !found.isAtLeast(7, 2) {
		err = fmt.Errorf("it has version %d.%d, expected at least 7.2", found.major, found.minor)
	}
	if err != nil {
		return "", found, fmt.Errorf("--qemu-binary %s: %w", name, err)
	}
	return path, found, nil
}

func readVersionOutput(ctx context.Context, binary string) ([]byte, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { reader.Close() })()
	if err := errors.Join(launcher.Start(ctx, newCommand("", binary, "--version"), []*os.File{os.Stdin, writer, os.Stderr}), writer.Close()); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, maxOutputBytes))
}

// openImage opens a regular file in imageDirectory, and follows no symbolic link
// out of it. An empty name gives a nil file.
func openImage(imageDirectory, name string) (*os.File, error) {
	if name == "" {
		return nil, nil
	}
	if imageDirectory == "" {
		return nil, fmt.Errorf("the VM needs the image %q, and this host has no --image-directory", name)
	}
	root, err := os.OpenRoot(imageDirectory)
	if err != nil {
		return nil, fmt.Errorf("--image-directory: %w", err)
	}
	defer root.Close()
	// O_NONBLOCK keeps a FIFO from blocking the open.
	file, err := root.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("--image-directory %s: %w", imageDirectory, err)
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, errors.Join(fmt.Errorf("image %q in %s is not a regular file", name, imageDirectory), err, file.Close())
	}
	return file, nil
}

// getDescriptorCount returns an upper estimate of QEMU's open descriptors, within
// the usual limit of 1,024.
func getDescriptorCount(spec *apiv1.VmSpec) int {
	const baseCount, countPerQueue, maxCount = 128, 4, 1000
	count := baseCount + int(spec.VcpuCount)
	for _, disk := range spec.Disks {
		count += countPerQueue * int(disk.QueueCount)
	}
	return min(count, maxCount)
}

// startProcess starts QEMU in its own session. The QMP socket already listens,
// so a connection succeeds exactly as long as QEMU exists.
func (m *monitor) startProcess(ctx context.Context, config vmm.Config) error {
	binary, qemuVersion, err := findBinary(ctx, m.config.Binary)
	if err != nil {
		return err
	}
	spec := config.Spec.GetQemu()
	openers := []process.Opener{
		0:                  func() (*os.File, error) { return os.Open(os.DevNull) },
		1:                  func() (*os.File, error) { return os.OpenFile(os.DevNull, os.O_WRONLY, 0) },
		2:                  func() (*os.File, error) { return openOutput(config.Directory) },
		listenerDescriptor: func() (*os.File, error) { return process.Listen(config.Directory, socketFileName, unix.SOCK_STREAM) },
		lockDescriptor:     func() (*os.File, error) { return createLockFile(config.Directory) },
		kernelDescriptor:   func() (*os.File, error) { return openImage(m.config.ImageDirectory, spec.Kernel) },
		initrdDescriptor:   func() (*os.File, error) { return openImage(m.config.ImageDirectory, spec.Initrd) },
	}
	// A high descriptor makes the kernel size QEMU's table now. QEMU would otherwise
	// grow it when it starts its queues, and wait in the pause for an RCU grace period.
	openers = append(openers, make([]process.Opener, getDescriptorCount(config.Spec)-len(openers))...)
	openers[len(openers)-1] = openers[0]
	return process.Start(ctx, newCommand(config.Directory, binary, buildArguments(config, qemuVersion)...), openers)
}

func newCommand(directory, binary string, arguments ...string) launcher.Command {
	return launcher.Command{
		Arguments:   append([]string{binary}, arguments...),
		Environment: []string{"PATH=" + os.Getenv("PATH")},
		Directory:   directory,
	}
}

// openOutput opens the FIFO for reading and writing, so that a write never
// raises SIGPIPE. os.OpenFile would clear O_NONBLOCK for the child.
func openOutput(directory string) (*os.File, error) {
	path := filepath.Join(directory, outputFileName)
	if err := unix.Mkfifo(path, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// addOutput appends the end of QEMU's unread messages to cause.
func addOutput(cause error, output *os.File) error {
	buffer := make([]byte, 64<<10)
	count, _ := readAvailable(output, buffer) // cause matters more than a failure to read.
	if text := bytes.TrimSpace(buffer[max(0, count-maxOutputBytes):count]); len(text) > 0 {
		return fmt.Errorf("%w; QEMU printed %q", cause, text)
	}
	return cause
}

// readAvailable reads from a non-blocking descriptor without waiting. It returns
// zero if nothing is buffered.
func readAvailable(source syscall.Conn, buffer []byte) (count int, err error) {
	raw, err := source.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { count, err = unix.Read(int(descriptor), buffer) })
	if errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	return max(count, 0), errors.Join(controlErr, err)
}

func createLockFile(directory string) (*os.File, error) {
	lock, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", lock.Name(), err), lock.Close())
	}
	return lock, nil
}

// killProcess kills the QEMU of directory and waits until it has exited. One that
// has only just been forked holds the lock file, and its pid file follows.
func killProcess(directory string) error {
	lock, err := os.Open(filepath.Join(directory, lockFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	for deadline := time.Now().Add(process.KillTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if err := unix.Flock(int(lock.Fd()), unix.LOCK_SH|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		if err := process.KillLockHolder(filepath.Join(directory, pidFileName)); err != nil {
			return err
		}
	}
	return fmt.Errorf("the process has not exited within %s", process.KillTimeout)
}
