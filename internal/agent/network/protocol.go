package network

import (
	"encoding/binary"
	"fmt"
	"time"

	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/transport"
)

// Protocol is that of the connection on which one attempt's frames travel. It shares
// the hosts' listener, but no queue with the memory or the messages of the pause.
var Protocol = frame.Protocol{Name: "drainless-frames", MinVersion: 2, MaxVersion: 2}

// peerTimeout bounds the opening exchange and the closing one.
const peerTimeout = 5 * time.Second

const (
	// messageOpen holds an openRequest, and is answered by an empty messageOpen.
	messageOpen byte = iota + 1
	// messageFrame holds a NIC's index in one byte, and a frame.
	messageFrame
	// messageEnd is empty, and is answered by a messageEnd that holds Counts.
	messageEnd
	// messageMisrouting follows that answer, and holds whether a NIC's unicast frames have reached only the source.
	messageMisrouting
)

type openRequest struct{ VMID, AttemptID uint64 }

// Counts are the frames of one attempt. Duplicates and the guest's own frames are in neither.
type Counts struct{ ForwardedCount, DroppedCount uint64 }

type connection struct {
	transport.Conn
	reader *frame.Reader
	writer *frame.Writer
}

// exchangePreambles leaves conn with a deadline of timeout from now.
func exchangePreambles(conn transport.Conn, protocol frame.Protocol, timeout time.Duration) (*connection, error) {
	c := &connection{Conn: conn, reader: frame.NewReader(conn, 2*maxFrameBytes), writer: frame.NewWriter(conn)}
	version := protocol.SelectVersion(conn.NegotiatedProtocol())
	if err := conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	_ = c.writer.WritePreamble(protocol.Name, version) // Flush returns any error.
	if err := c.writer.Flush(); err != nil {
		return nil, err
	}
	return c, c.reader.ReadPreamble(protocol.Name, version)
}

func (c *connection) sendMessage(kind byte, body any) error {
	payload, err := binary.Append(nil, binary.LittleEndian, body)
	if err != nil {
		return err
	}
	_ = c.writer.Write(kind, payload) // Flush returns any error.
	return c.writer.Flush()
}

func newInvalidMessageError(kind byte, payload []byte) error {
	return fmt.Errorf("the message of kind %d with %d bytes is invalid", kind, len(payload))
}

func (c *connection) receivePayload(expectedKind byte) ([]byte, error) {
	kind, payload, err := c.reader.Next()
	if err == nil && kind != expectedKind {
		err = fmt.Errorf("the message has kind %d, expected %d", kind, expectedKind)
	}
	return payload, err
}

func (c *connection) receiveMessage(expectedKind byte, body any) error {
	payload, err := c.receivePayload(expectedKind)
	if err != nil {
		return err
	}
	_, err = binary.Decode(payload, binary.LittleEndian, body)
	return err
}
