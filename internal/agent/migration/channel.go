package migration

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"drainless/internal/agent/pacer"
	"drainless/internal/handoff"
	"drainless/internal/rpc/frame"
	"drainless/internal/rpc/transport"
	"drainless/internal/vmm"
)

const (
	// channelsVersion is the first protocol version with frameJoin.
	channelsVersion = 2
	// channelWriteBytes is the most that a channel sends between two chances to yield.
	channelWriteBytes = 256 << 10
)

// joinRequest is the payload of frameJoin, in little-endian order.
type joinRequest struct {
	VMID, AttemptID uint64
	ChannelIndex    uint8
}

// channelTarget receives the channels of an incoming attempt.
type channelTarget struct {
	incoming Incoming
	// joinedIndexes has a bit for each channel that has joined.
	joinedIndexes atomic.Uint32
}

// channel is either end of a vmm.Channel. It has no read timeout of its own: it
// is closed with the attempt's stream, whose idleTimeout its progress restarts.
type channel struct {
	conn          transport.Conn
	attemptStream *stream
	progress      rate.Sometimes
	// turnWaitTime is how long all calls of Write have waited for their turns.
	turnWaitTime time.Duration
}

func newChannel(conn transport.Conn, attemptStream *stream) *channel {
	context.AfterFunc(attemptStream.openCtx, func() { conn.Close() })
	return &channel{conn: conn, attemptStream: attemptStream, progress: rate.Sometimes{Interval: time.Second}}
}

func (c *channel) recordProgress() {
	c.progress.Do(func() {
		_ = c.attemptStream.conn.SetReadDeadline(time.Now().Add(idleTimeout)) // It fails only on a closed stream.
	})
}

func (c *channel) Read(data []byte) (int, error) {
	defer c.attemptStream.beginTurn(len(data))()
	byteCount, err := c.conn.Read(data)
	if err == nil {
		c.recordProgress()
	}
	return byteCount, err
}

func (c *channel) Write(data []byte) (byteCount int, err error) {
	startTime := time.Now()
	defer c.attemptStream.beginTurn(len(data))()
	c.turnWaitTime += time.Since(startTime)
	if err = c.conn.SetWriteDeadline(time.Now().Add(peerTimeout)); err == nil {
		byteCount, err = c.conn.Write(data)
	}
	if err != nil {
		return 0, fmt.Errorf("send to %s: %w", c.conn.Peer().Name, err)
	}
	c.recordProgress()
	return byteCount, nil
}

func (c *channel) SetWriteDeadline(deadline time.Time) error {
	return c.conn.SetWriteDeadline(deadline)
}

func (c *channel) GetUnacknowledgedBytes() int { return c.conn.GetUnacknowledgedBytes() }

func (c *channel) Close() error { return c.conn.Close() }

// outgoingChannel is the source's end of a vmm.Channel.
type outgoingChannel struct {
	*channel
	link   *outgoingLink
	paced  *pacer.Writer
	blocks blockWriter
	onSent func(byteCount int)
}

// Write compresses only the first round. The later ones must show the rate that the pause will get.
func (c *outgoingChannel) Write(data []byte) (int, error) {
	if err := c.blocks.writeBlocks(data, !c.link.hasSentFirstRound.Load() && c.link.yieldCtx.Err() == nil); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *outgoingChannel) sendPaced(data []byte) (linkTime time.Duration, err error) {
	startTime, startWaitTime := time.Now(), c.turnWaitTime
	for part := range slices.Chunk(data, channelWriteBytes) {
		if err := c.link.waitForBandwidth(len(part)); err != nil {
			return 0, err
		}
		if _, err := c.paced.Write(part); err != nil {
			return 0, err
		}
		c.onSent(len(part))
	}
	return time.Since(startTime) - (c.turnWaitTime - startWaitTime), nil
}

// incomingChannel is the destination's end of a vmm.Channel.
type incomingChannel struct {
	*channel
	blocks blockReader
}

func (c *incomingChannel) Read(data []byte) (int, error) { return c.blocks.Read(data) }

func (l *outgoingLink) OpenChannels(count int, onSent func(byteCount int)) ([]vmm.Channel, error) {
	if l.version < channelsVersion {
		return nil, nil
	}
	channels := make([]vmm.Channel, count)
	var group errgroup.Group
	for index := range channels {
		group.Go(func() (err error) {
			channels[index], err = l.openChannel(index, onSent)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("open %d channels: %w", count, err)
	}
	return channels, nil
}

func (l *outgoingLink) openChannel(index int, onSent func(byteCount int)) (vmm.Channel, error) {
	peer := &handoff.Peer{Name: l.conn.Peer().Name, Address: l.conn.RemoteAddr().String()}
	s, err := l.endpoint.dialStreamWith(l.ctx, l.endpoint.config.Transport.WithBulkWrites(), peer, peerTimeout)
	if err != nil {
		return nil, err
	}
	opened := &outgoingChannel{channel: newChannel(s.conn, l.stream), link: l, onSent: onSent}
	opened.blocks = blockWriter{beginTurn: l.beginTurn, send: opened.sendPaced}
	opened.paced = l.flow.NewWriter(opened.channel, peerTimeout)
	request, _ := binary.Append(nil, binary.LittleEndian, joinRequest{l.key.vmID, l.key.attemptID, uint8(index)}) // Its size is fixed.
	if err := s.writeFrame(frameJoin, true, request); err != nil {
		return nil, err
	}
	// The destination's driver may write at once, so the reader must not read ahead.
	reader := frame.NewReader(singleByteReader{s.conn}, 0)
	if err := reader.ReadPreamble(protocolName, s.version); err != nil {
		return nil, err
	}
	kind, _, err := reader.Next()
	if err == nil && kind != frameJoined {
		err = fmt.Errorf("the answer to a join has kind %d, expected %d", kind, frameJoined)
	}
	return opened, err
}

type singleByteReader struct{ conn transport.Conn }

func (r singleByteReader) Read(data []byte) (int, error) { return r.conn.Read(data[:1]) }

// serveChannel handles frameJoin, and returns when the channel has ended.
func (s *stream) serveChannel(payload []byte) error {
	var request joinRequest
	if _, err := binary.Decode(payload, binary.LittleEndian, &request); err != nil {
		return fmt.Errorf("decode a join of %d bytes: %w", len(payload), err)
	}
	attemptStream, target, err := s.claimChannel(request)
	if err != nil {
		return err
	}
	s.unproven.release()
	joined := &incomingChannel{channel: newChannel(s.conn, attemptStream)}
	joined.blocks = blockReader{source: joined.channel, beginTurn: attemptStream.beginTurn}
	if err = s.conn.SetReadDeadline(time.Time{}); err == nil {
		err = s.writeFrame(frameJoined, true)
	}
	if err == nil {
		err = target.incoming.LoadChannel(int(request.ChannelIndex), joined)
	}
	if err != nil && attemptStream.openCtx.Err() == nil {
		cause := fmt.Errorf("channel %d from %s: %w", request.ChannelIndex, s.conn.Peer().Name, err)
		attemptStream.updateVM(func(machine *handoff.Machine) { machine.FailIncoming(request.AttemptID, cause) })
	}
	return errExchangeFinished
}

// claimChannel admits each index once, and only from the host whose Prepare has created the copy.
func (s *stream) claimChannel(request joinRequest) (attemptStream *stream, target *channelTarget, err error) {
	if value, exists := s.endpoint.streams.Load(attemptKey{request.VMID, request.AttemptID}); exists {
		attemptStream = value.(*stream)
		target = attemptStream.channelTarget.Load()
	}
	if s.key != (attemptKey{}) || target == nil || attemptStream.conn.Peer().Name != s.conn.Peer().Name {
		return nil, nil, fmt.Errorf("%s cannot join attempt %016x on this connection", s.conn.Peer().Name, request.AttemptID)
	}
	if bit := uint32(1) << request.ChannelIndex; request.ChannelIndex >= vmm.MaxChannelCount || target.joinedIndexes.Or(bit)&bit != 0 {
		return nil, nil, fmt.Errorf("channel index is %d, expected an unused one below %d", request.ChannelIndex, vmm.MaxChannelCount)
	}
	return attemptStream, target, nil
}
