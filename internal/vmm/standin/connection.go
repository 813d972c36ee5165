package standin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/rawsocket"
	"drainless/internal/vmm"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/standin/control"
)

// ErrPaused refuses a workload command or a shutdown while the guest is paused,
// because it would modify guest memory. The caller may retry after a Resume.
var ErrPaused = errors.New("the guest is paused")

// connection is the agent's end of the control socket. A caller reads its own
// reply, so a call costs no wake-up of a reader goroutine.
type connection struct {
	socket       *net.UnixConn
	lastSequence atomic.Uint32
	// callSlot admits one call at a time, and guards replyBuffer.
	callSlot    chan struct{}
	replyBuffer [control.MaxMessageBytes]byte
}

func dialGuest(directory string) (*connection, error) {
	c := &connection{callSlot: make(chan struct{}, 1)}
	err := process.UseSocketPath(directory, socketFileName, func(path string) (err error) {
		c.socket, err = net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: path})
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ECONNREFUSED) {
		return nil, vmm.ErrNotRunning
	} else if err != nil {
		return nil, err
	}
	return c, nil
}

// send queues a command without blocking and returns its sequence number. The
// guest executes commands in order, whether or not their replies are read.
func (c *connection) send(command control.Command, argument uint32) (uint32, error) {
	request := control.Request{Command: command, Sequence: c.lastSequence.Add(1), Argument: argument}
	err := rawsocket.TrySend(c.socket, request.Append(nil))
	if errors.Is(err, unix.EAGAIN) {
		return 0, errors.New("the guest is not reading its control socket")
	}
	return request.Sequence, convertSocketError(err)
}

func (c *connection) call(ctx context.Context, command control.Command, argument uint32) (control.Status, error) {
	status, _, err := c.exchange(ctx, command, argument, nil)
	return status, err
}

// exchange sends a command and waits for its reply. The reply's ancillary data
// is stored in ancillary, and its length is returned.
func (c *connection) exchange(ctx context.Context, command control.Command, argument uint32, ancillary []byte) (control.Status, int, error) {
	if err := ctx.Err(); err != nil {
		return control.Status{}, 0, err
	}
	select {
	case c.callSlot <- struct{}{}:
	case <-ctx.Done():
		return control.Status{}, 0, ctx.Err()
	}
	defer func() { <-c.callSlot }()
	sequence, err := c.send(command, argument)
	if err != nil {
		return control.Status{}, 0, err
	}
	defer rawsocket.InterruptOnCancel(ctx, c.socket.SetReadDeadline)()
	for {
		received, err := rawsocket.Receive(c.socket, c.replyBuffer[:], ancillary)
		if err != nil && ctx.Err() != nil {
			return control.Status{}, 0, ctx.Err()
		} else if err != nil {
			return control.Status{}, 0, convertSocketError(err)
		}
		reply, err := control.ParseReply(c.replyBuffer[:received.DataBytes])
		switch {
		case err != nil:
		case reply.Sequence != sequence:
			continue
		case reply.Result == control.ResultPaused:
			err = ErrPaused
		case reply.Result == control.ResultFailed:
			err = errors.New(reply.Reason)
		}
		return reply.Status, received.AncillaryBytes, err
	}
}

// attach returns the descriptors that the control.Attached constants index.
func (c *connection) attach(ctx context.Context) ([]int, error) {
	ancillary := make([]byte, unix.CmsgSpace(4*control.AttachedCount))
	_, ancillaryBytes, err := c.exchange(ctx, control.Attach, 0, ancillary)
	var descriptors []int
	if messages, _ := unix.ParseSocketControlMessage(ancillary[:ancillaryBytes]); len(messages) == 1 {
		descriptors, _ = unix.ParseUnixRights(&messages[0]) // The count is checked below.
	}
	if err == nil && len(descriptors) != control.AttachedCount {
		err = fmt.Errorf("received %d descriptors from the guest, expected %d", len(descriptors), control.AttachedCount)
	}
	if err != nil {
		closeDescriptors(descriptors...)
		return nil, err
	}
	return descriptors, nil
}

func closeDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor)
	}
}

// convertSocketError recognizes the end of the guest, which otherwise closes a
// connection only when another agent has adopted it.
func convertSocketError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
		return vmm.ErrNotRunning
	}
	return err
}
