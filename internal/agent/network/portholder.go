package network

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process/launcher"
)

// A port holder is a process that keeps a tap open while the agent sends heartbeats. The kernel
// has no timeout for one forwarding entry, but deletes a tap's entries with its last descriptor.
const (
	portHolderName    = "drainless-port-holder"
	heartbeatInterval = 100 * time.Millisecond
	heartbeatTimeout  = 2 * time.Second
)

// The holder never reaches main.
func init() {
	if len(os.Args) != 1 || os.Args[0] != portHolderName {
		return
	}
	for waitForHeartbeat(unix.Stdin) {
	}
	os.Exit(0)
}

func waitForHeartbeat(pipe int) (hasArrived bool) {
	count, err := unix.Poll([]unix.PollFd{{Fd: int32(pipe), Events: unix.POLLIN}}, int(heartbeatTimeout.Milliseconds()))
	if count > 0 {
		var buffer [64]byte
		count, err = unix.Read(pipe, buffer[:])
	}
	return count > 0 || errors.Is(err, unix.EINTR)
}

// startPortHolder moves the descriptor of port to a new holder, which ends when heartbeats is
// closed. After an error the port is deleted.
func startPortHolder(port *tap) (heartbeats *os.File, err error) {
	defer port.file.Close()
	input, heartbeats, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer input.Close()
	command := launcher.Command{Executable: "/proc/self/exe", Arguments: []string{portHolderName}, Environment: []string{"GOMAXPROCS=1"}}
	if err := launcher.Start(context.Background(), command, []*os.File{input, nil, nil, port.file}); err != nil {
		return nil, errors.Join(err, heartbeats.Close())
	}
	go func() {
		for err := error(nil); err == nil; time.Sleep(heartbeatInterval) {
			_, err = heartbeats.Write([]byte{0})
		}
	}()
	return heartbeats, nil
}
