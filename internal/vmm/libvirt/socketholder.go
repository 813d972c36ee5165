package libvirt

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/launcher"
)

// QEMU 11.1 crashes if it saves a disk that is disconnected. A socket holder is a process that shares
// the connections of a paused domain, so that QEMU does not notice a crash of the agent.
const (
	socketHolderName    = "drainless-paused-domain"
	firstHeldDescriptor = 3
)

// The holder never reaches main. It exits when QEMU has sent a message or has ended, so it keeps no request waiting.
func init() {
	if len(os.Args) != 2 || os.Args[0] != socketHolderName {
		return
	}
	var sockets []unix.PollFd
	for socket := firstHeldDescriptor; ; socket++ {
		if _, err := unix.Getsockname(socket); err != nil {
			break
		}
		sockets = append(sockets, unix.PollFd{Fd: int32(socket), Events: unix.POLLIN})
	}
	err := errors.Join(process.RecordSelf(os.Args[1]), os.Stdout.Close())
	for isWaiting := err == nil; isWaiting; isWaiting = errors.Is(err, unix.EINTR) {
		_, err = unix.Poll(sockets, -1)
	}
	os.Exit(0)
}

func getHolderPIDPath(directory string) string { return filepath.Join(directory, "holder.pid") }

func (i *instance) hasSocketHolder() bool {
	_, pidfd, _ := process.OpenRecorded(getHolderPIDPath(i.config.Directory)) // An unreadable file names none.
	return pidfd != nil && pidfd.Close() == nil
}

// startSocketHolder returns once killSocketHolder can find the process.
func (i *instance) startSocketHolder() error {
	sockets := i.config.DuplicateDiskSockets()
	for _, socket := range sockets {
		defer socket.Close()
	}
	if len(sockets) == 0 {
		return nil
	}
	output, holderOutput, err := os.Pipe()
	if err != nil {
		return err
	}
	defer output.Close()
	command := launcher.Command{Executable: "/proc/self/exe", Arguments: []string{socketHolderName, getHolderPIDPath(i.config.Directory)}, Environment: []string{"GOMAXPROCS=1"}}
	err = errors.Join(launcher.Start(i.ctx, command, append([]*os.File{1: holderOutput, firstHeldDescriptor - 1: nil}, sockets...)), holderOutput.Close())
	if err == nil {
		_, err = io.Copy(io.Discard, output)
	}
	return err
}

func killSocketHolder(directory string) error {
	return process.SignalRecorded(getHolderPIDPath(directory), unix.SIGKILL)
}
