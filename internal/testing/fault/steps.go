package fault

import (
	"context"
	"io"
	"net"
	"path/filepath"
)

// A step of an agent's replacement is reported through a socket in the runtime directory,
// because the new agent has no fault port of its own yet.
const stepSocketName = "replacement-steps.sock"

// ReachReplacementStep returns once a subscriber of runtimeDirectory, if any, has handled step.
func ReachReplacementStep(runtimeDirectory, step string) {
	socket, err := net.Dial("unixpacket", filepath.Join(runtimeDirectory, stepSocketName))
	if err != nil {
		return
	}
	defer socket.Close()
	if _, err := io.WriteString(socket, step); err == nil {
		_, _ = io.Copy(io.Discard, socket) // Only the end of the connection matters.
	}
}

// SubscribeReplacementSteps calls handle for each step of the agents of runtimeDirectory, until ctx ends.
func SubscribeReplacementSteps(ctx context.Context, runtimeDirectory string, handle func(step string)) error {
	listener, err := net.Listen("unixpacket", filepath.Join(runtimeDirectory, stepSocketName))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer socket.Close()
				step := make([]byte, 64)
				if count, err := socket.Read(step); err == nil {
					handle(string(step[:count]))
				}
			}()
		}
	}()
	return nil
}
