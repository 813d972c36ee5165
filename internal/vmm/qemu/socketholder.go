package qemu

import (
	"context"
	"os"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process/launcher"
)

// Before 10.0.4, QEMU aborts if a disk's connection is reset while it starts the dirty log, and
// survives an end of file. The kernel resets a connection whose owner dies with a request unread.
// A socket holder is a process that shares the connections meanwhile, and ends them cleanly.
const (
	socketHolderName    = "drainless-socket-holder"
	firstHeldDescriptor = 3
)

// The holder never reaches main. Its input has one byte if the agent has released it.
func init() {
	if len(os.Args) != 1 || os.Args[0] != socketHolderName {
		return
	}
	buffer := make([]byte, pageBytes)
	if count, _ := os.Stdin.Read(buffer); count == 0 {
		for socket := firstHeldDescriptor; unix.Shutdown(socket, unix.SHUT_RDWR) == nil; socket++ {
			for count = 1; count > 0; {
				count, _ = unix.Read(socket, buffer)
			}
		}
	}
	os.Exit(0)
}

// holdDiskSockets keeps a socket holder until QEMU has started the dirty log, or ctx has ended.
// It ignores errors, because the VM must be able to leave a broken host.
func (i *instance) holdDiskSockets(ctx context.Context) {
	if i.version.isAtLeast(10, 1) || i.duplicateDiskSockets == nil {
		return
	}
	input, release, err := os.Pipe()
	if err != nil {
		return
	}
	defer input.Close()
	sockets := i.duplicateDiskSockets()
	for _, socket := range sockets {
		defer socket.Close()
	}
	command := launcher.Command{Executable: "/proc/self/exe", Arguments: []string{socketHolderName}, Environment: []string{"GOMAXPROCS=1"}}
	_ = launcher.Start(context.WithoutCancel(ctx), command, append([]*os.File{0: input, firstHeldDescriptor - 1: nil}, sockets...))
	go func() {
		defer release.Close()
		_, _ = i.waitForMigration(ctx, hasStartedDirtyLog)
		_, _ = release.Write([]byte{0})
	}()
}

func hasStartedDirtyLog(_ string, pass uint64) bool { return pass > 0 }
