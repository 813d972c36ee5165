package qemu

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"drainless/internal/platform/rawsocket"
	"drainless/internal/vmm"
)

// maxQMPMessageBytes bounds one line from QEMU. The longest has the whole console.
const maxQMPMessageBytes = 4 * maxConsoleBytes

// object is a JSON object.
type object = map[string]any

// qmpMessage is a greeting, a reply or an event.
type qmpMessage struct {
	ID     uint64          `json:"id"`
	Return json.RawMessage `json:"return"`
	Error  *commandError   `json:"error"`
	Event  string          `json:"event"`
	Data   json.RawMessage `json:"data"`
	// Timestamp is on the wall clock.
	Timestamp struct{ Seconds, Microseconds int64 } `json:"timestamp"`
}

// commandError is QEMU's refusal of a command.
type commandError struct {
	Description string `json:"desc"`
}

func (e *commandError) Error() string { return e.Description }

func isRefusal(err error) bool {
	_, isCommandError := errors.AsType[*commandError](err)
	return isCommandError
}

// qmpClient is a connection to QEMU's monitor. QEMU runs the commands in the
// order in which they were sent, whether or not their callers still wait.
type qmpClient struct {
	socket *net.UnixConn
	// ended is closed when the reader has stopped, for endErr.
	ended  chan struct{}
	endErr error

	// writeSlot admits one writer at a time.
	writeSlot chan struct{}
	mutex     sync.Mutex
	// lastID starts at a random value, because a reply to an earlier agent's
	// command can arrive on this connection.
	lastID  uint64
	waiters map[uint64]chan<- qmpMessage
}

func newQMPClient(socket *net.UnixConn) *qmpClient {
	return &qmpClient{socket: socket, ended: make(chan struct{}), writeSlot: make(chan struct{}, 1), lastID: rand.Uint64N(1 << 52), waiters: map[uint64]chan<- qmpMessage{}}
}

// readMessages delivers replies and events until the connection ends.
// handleEvent must not block.
func (c *qmpClient) readMessages(handleEvent func(name string, data json.RawMessage, eventTime time.Time)) {
	defer close(c.ended)
	err := decodeMessages(c.socket, func(message qmpMessage) {
		if message.Event != "" {
			handleEvent(message.Event, message.Data, time.Unix(message.Timestamp.Seconds, 1000*message.Timestamp.Microseconds))
		} else if waiter := c.takeWaiter(message.ID); waiter != nil {
			waiter <- message
		}
	})
	if c.endErr = err; err == nil || errors.Is(err, syscall.ECONNRESET) {
		c.endErr = vmm.ErrNotRunning
	}
}

// decodeMessages calls handle for each line of source, and returns nil at its end.
// It skips lines that are not messages: a connection can start with the rest of a
// reply to an earlier agent, and end in the middle of one.
func decodeMessages(source io.Reader, handle func(qmpMessage)) error {
	scanner := bufio.NewScanner(source)
	scanner.Buffer(nil, maxQMPMessageBytes)
	for scanner.Scan() {
		var message qmpMessage
		if json.Unmarshal(scanner.Bytes(), &message) == nil {
			handle(message)
		}
	}
	return scanner.Err()
}

func (c *qmpClient) hasEnded() bool {
	select {
	case <-c.ended:
		return true
	default:
		return false
	}
}

func (c *qmpClient) takeWaiter(id uint64) chan<- qmpMessage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	waiter := c.waiters[id]
	delete(c.waiters, id)
	return waiter
}

// execute runs a command and decodes its result into result, unless that is nil.
func (c *qmpClient) execute(ctx context.Context, command string, arguments object, result any) error {
	return c.executeWithFile(ctx, command, arguments, nil, result)
}

// executeWithFile is execute for a command that takes a descriptor.
func (c *qmpClient) executeWithFile(ctx context.Context, command string, arguments object, file *os.File, result any) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	replies := make(chan qmpMessage, 1)
	c.mutex.Lock()
	c.lastID++
	id := c.lastID
	c.waiters[id] = replies
	c.mutex.Unlock()
	defer c.takeWaiter(id)

	request := object{"execute": command, "id": id}
	if arguments != nil {
		request["arguments"] = arguments
	}
	err := c.writeRequest(ctx, request, file)
	if err == nil {
		err = c.waitForReply(ctx, replies, result)
	}
	if err != nil {
		return fmt.Errorf("QMP command %s: %w", command, err)
	}
	return nil
}

func (c *qmpClient) writeRequest(ctx context.Context, request object, file *os.File) error {
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	var ancillary []byte
	if file != nil {
		ancillary = syscall.UnixRights(int(file.Fd()))
	}
	select {
	case c.writeSlot <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-c.writeSlot }()
	defer rawsocket.InterruptOnCancel(ctx, c.socket.SetWriteDeadline)()
	// A request is far smaller than a socket buffer, so it is written whole or not at all.
	_, _, err = c.socket.WriteMsgUnix(encoded, ancillary, nil)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return ctx.Err()
	} else if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		return vmm.ErrNotRunning
	}
	return err
}

func (c *qmpClient) waitForReply(ctx context.Context, replies <-chan qmpMessage, result any) error {
	select {
	case reply := <-replies:
		if reply.Error != nil {
			return reply.Error
		}
		if result == nil {
			return nil
		}
		return json.Unmarshal(reply.Return, result)
	case <-c.ended:
		return c.endErr
	case <-ctx.Done():
		return ctx.Err()
	}
}
