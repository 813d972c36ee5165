package qemu

import (
	"context"
	"io"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process/launcher"
)

// QEMU resumes a guest that it has stopped if a write of the migration fails, and a socket cannot be
// reopened as the FIFO can. A stream holder is a process that shares the agent's ends of the sockets. If the
// agent dies in pre-copy, it exits, which fails the migration. In the pause it lets QEMU complete into nothing.
const streamHolderName = "drainless-stream-holder"

// The holder never reaches main. Its input has one byte once QEMU may save the guest.
func init() {
	if len(os.Args) != 1 || os.Args[0] != streamHolderName {
		return
	}
	if count, _ := io.Copy(io.Discard, os.Stdin); count > 0 {
		var readers sync.WaitGroup
		for descriptor := firstHeldDescriptor; isSocket(descriptor); descriptor++ {
			readers.Go(func() { discardSocket(descriptor) })
		}
		readers.Wait()
	}
	os.Exit(0)
}

func isSocket(descriptor int) bool {
	_, err := unix.Getsockname(descriptor)
	return err == nil
}

func discardSocket(descriptor int) {
	_, _ = io.Copy(io.Discard, os.NewFile(uintptr(descriptor), "migration"))
}

// startStreamHolder returns the holder's input.
func startStreamHolder(ctx context.Context, sockets []syscall.Conn) (*os.File, error) {
	input, control, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer input.Close()
	files := []*os.File{0: input, firstHeldDescriptor - 1: nil}
	for _, socket := range sockets {
		var descriptor int
		if descriptor, err = duplicateDescriptor(socket); err != nil {
			break
		}
		duplicate := os.NewFile(uintptr(descriptor), "migration")
		defer duplicate.Close()
		files = append(files, duplicate)
	}
	if err == nil {
		err = launcher.Start(ctx, launcher.Command{Executable: "/proc/self/exe", Arguments: []string{streamHolderName}, Environment: []string{"GOMAXPROCS=1"}}, files)
	}
	if err != nil {
		_ = control.Close()
		return nil, err
	}
	return control, nil
}

// duplicateDescriptor differs from net.UnixConn.File in that the descriptor joins no poller, and stays non-blocking.
func duplicateDescriptor(file syscall.Conn) (duplicate int, err error) {
	raw, err := file.SyscallConn()
	if err != nil {
		return -1, err
	}
	if controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil {
		return -1, controlErr
	}
	return duplicate, os.NewSyscallError("fcntl", err)
}
