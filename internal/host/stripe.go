package host

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"drainless/internal/buffer"
	"drainless/internal/handoff"
)

// One TLS stream is limited by one core on each host, so the pre-copy of a large
// VM is striped: its chunks are numbered and dealt to further connections, which
// encrypt and decrypt in parallel. The destination applies them in order. The
// pause uses only the attempt's own stream, behind a round that has been acknowledged.
const (
	// stripeMemoryBytes of guest memory justify one stripe, with its handshake.
	stripeMemoryBytes = 512 << 20
	maxStripeCount    = 4
	sequenceBytes     = 8
)

// stripeSender deals the chunks of one transfer to its stripes.
type stripeSender struct {
	chunks     chan *buffer.Buffer
	chunkCount uint64
}

// openStripes returns nil if one stream is enough.
func (t *transfer) openStripes(destination *handoff.Peer) (*stripeSender, error) {
	stripeCount := min(maxStripeCount, t.command.Assignment.Spec.MemoryBytes/stripeMemoryBytes)
	if stripeCount < 2 {
		return nil, nil
	}
	sender := &stripeSender{chunks: make(chan *buffer.Buffer, stripeCount)}
	join := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, t.source.vm.id), t.attemptID)
	for range stripeCount {
		s, err := t.source.vm.agent.dialStream(t.ctx, destination, peerTimeout)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(t.ctx, s.close)
		go func() {
			err := s.writeFrame(frameJoin, true, join)
			for err == nil {
				select {
				case chunk := <-sender.chunks:
					err = s.writeFrame(frameStripedChunk, true, chunk.Bytes)
					chunk.Release()
				case <-t.ctx.Done():
					return
				}
			}
			t.fail(err)
		}()
	}
	return sender, nil
}

func (s *stripeSender) sendChunk(ctx context.Context, chunkBytes int, parts [][]byte) error {
	chunk := buffer.Get(sequenceBytes + chunkBytes)
	filled := binary.LittleEndian.AppendUint64(chunk.Bytes[:0], s.chunkCount)
	for _, part := range parts {
		filled = append(filled, part...)
	}
	s.chunkCount++
	select {
	case s.chunks <- chunk:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// encodeCount returns the payload of a frameSync, which waits for that many striped chunks.
func (s *stripeSender) encodeCount() []byte {
	var chunkCount uint64
	if s != nil {
		chunkCount = s.chunkCount
	}
	return binary.LittleEndian.AppendUint64(nil, chunkCount)
}

// stripeOrder counts the striped chunks that a copy has applied.
type stripeOrder struct {
	mutex        sync.Mutex
	appliedCount uint64
	// advanced is closed and cleared when appliedCount rises.
	advanced chan struct{}
}

// waitForCount waits until as many chunks are applied as payload starts with.
func (o *stripeOrder) waitForCount(ctx context.Context, payload []byte) error {
	if len(payload) < sequenceBytes {
		return fmt.Errorf("frame has %d bytes, expected a sequence number", len(payload))
	}
	timeout := time.After(idleTimeout)
	for {
		o.mutex.Lock()
		isReached := o.appliedCount >= binary.LittleEndian.Uint64(payload)
		if o.advanced == nil {
			o.advanced = make(chan struct{})
		}
		advanced := o.advanced
		o.mutex.Unlock()
		if isReached {
			return nil
		}
		select {
		case <-advanced:
		case <-timeout:
			return fmt.Errorf("a striped chunk is missing after %s", idleTimeout)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (o *stripeOrder) advanceCount() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.appliedCount++
	if o.advanced != nil {
		close(o.advanced)
		o.advanced = nil
	}
}

// joinAttempt makes s a stripe of the incoming attempt that payload names.
func (s *stream) joinAttempt(payload []byte) error {
	if len(payload) != 16 || s.attemptID != 0 {
		return errors.New("invalid request to join an attempt")
	}
	v, attemptID := s.agent.getVM(binary.LittleEndian.Uint64(payload)), binary.LittleEndian.Uint64(payload[8:])
	v.update(func(machine *handoff.Machine) {
		if main := v.stream; main != nil && main.attemptID == attemptID && main.conn.Peer() == s.conn.Peer() {
			s.attemptID = attemptID
			s.incoming, _ = machine.GetCopy().(*vmCopy)
		}
	})
	if s.incoming != nil {
		// A stripe may idle for as long as the attempt's own stream lives.
		s.readTimeout = 0
		context.AfterFunc(s.incoming.ctx, s.close)
	}
	return nil
}

func (c *vmCopy) loadStripedChunk(payload []byte) error {
	if err := c.stripeOrder.waitForCount(c.ctx, payload); err != nil {
		return err
	}
	defer c.stripeOrder.advanceCount()
	return c.loadChunk(payload[sequenceBytes:])
}
