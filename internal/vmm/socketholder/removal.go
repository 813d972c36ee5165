package socketholder

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"drainless/internal/virtio/vhostuser"
	"drainless/internal/vmm/process/launcher"
)

// A reset of the guest ejects a disk whose removal is pending. QEMU crashes if it has found that
// disk disconnected in the same reset, as it does when it waits for a frozen agent that is then killed.
const (
	removalHolderName = "drainless-removal-holder"
	// successorTimeout is the time in which an agent that has inherited the connections reads a message.
	successorTimeout = 500 * time.Millisecond
	// resetTimeout is how long the holder answers.
	resetTimeout = time.Second
)

// HoldUntilRemoval shares sockets with a process that outlives the caller until stop. If
// QEMU is waiting for the caller when that ends, the process lets it finish the stop of its disks.
func HoldUntilRemoval(ctx context.Context, sockets []*os.File) (stop func(), err error) {
	input, holderInput, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer input.Close()
	stop = func() {
		_, _ = holderInput.Write([]byte{0}) // It fails only if the holder has ended.
		holderInput.Close()
	}
	if err := launcher.Start(ctx, newCommand(removalHolderName, strconv.Itoa(len(sockets))), listInheritedFiles(append([]*os.File{input}, sockets...)...)); err != nil {
		stop()
		return nil, err
	}
	return stop, nil
}

func runRemovalHolder(socketCount int) {
	var sockets []*net.UnixConn
	for index := range socketCount {
		if socket, err := openSocket(firstDescriptor + 1 + index); err == nil {
			sockets = append(sockets, socket)
		}
	}
	if _, err := os.NewFile(firstDescriptor, "agent").Read(make([]byte, 1)); !errors.Is(err, io.EOF) || !isAnyMessageIgnored(sockets) {
		return
	}
	var group sync.WaitGroup
	for _, socket := range sockets {
		_ = socket.SetReadDeadline(time.Now().Add(resetTimeout)) // It fails only if the socket is closed.
		group.Go(func() {
			_ = vhostuser.FailStops(socket) // QEMU reconnects after any error.
			socket.Close()
		})
	}
	group.Wait()
}

// isAnyMessageIgnored reports whether one of sockets has an unread message throughout successorTimeout.
func isAnyMessageIgnored(sockets []*net.UnixConn) bool {
	for _, socket := range sockets {
		for deadline := time.Now().Add(successorTimeout); hasUnreadMessage(socket); time.Sleep(sampleInterval) {
			if time.Now().After(deadline) {
				return true
			}
		}
	}
	return false
}
