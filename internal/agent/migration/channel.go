package migration

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"drainless/internal/agent/pacer"
	"drainless/internal/handoff"
	"drainless/internal/platform/processors"
	"drainless/internal/rpc/frame"
	"drainless/internal/vmm"
)

const (
	maxChannelCount = 16
	// A smaller guest than minChannelMemoryBytes is copied in less time than its launch takes.
	minChannelMemoryBytes = 256 << 20
	memoryBytesPerChannel = 128 << 20
	channelUnsentBytes    = 1 << 20
	// A yield after every chunk moves the goroutine away from its buffers in the CPU's cache.
	channelYieldInterval = 4 * time.Millisecond
)

// GetChannelCount returns the connections that a guest's migration may open besides its stream.
func GetChannelCount(memoryBytes uint64) int {
	if memoryBytes < minChannelMemoryBytes {
		return 0
	}
	return int(min(memoryBytes/memoryBytesPerChannel, maxChannelCount))
}

// getCopyCPUCount leaves half of the CPUs to the guests and their disks.
func getCopyCPUCount() int { return max(bulkSlotCount, runtime.NumCPU()/2) }

// getLoadSlotCount also leaves the disks a quarter of the agent's Go processors, which a CPU quota or GOMAXPROCS can make few.
func getLoadSlotCount() int { return max(1, min(runtime.NumCPU()/2, processors.GetMaxCount()*3/4)) }

// getMaxWriterCount has a higher minimum, because a writer keeps its turn while it waits for its peer.
func getMaxWriterCount() int { return max(bulkSlotCount, getLoadSlotCount()) }

// joinRequest is the payload of frameJoin, in little-endian order.
type joinRequest struct{ VMID, AttemptID uint64 }

// channelTarget receives the channels of an incoming attempt.
type channelTarget struct {
	incoming Incoming
	// freeCount more channels may join.
	freeCount atomic.Int64
}

// attachChannel closes channel with s. A channel has no idle timeout of its own, and calls recordProgress to restart that of s.
func (s *stream) attachChannel(channel *stream) (recordProgress func()) {
	context.AfterFunc(s.openCtx, channel.close)
	progress := &rate.Sometimes{Interval: time.Second}
	return func() {
		progress.Do(func() { _ = s.conn.SetReadDeadline(time.Now().Add(idleTimeout)) }) // It fails only on a closed stream.
	}
}

// outgoingChannel implements vmm.Channel.
type outgoingChannel struct {
	*stream
	link           *outgoingLink
	paced          *pacer.Connection
	recordProgress func()
	yielding       rate.Sometimes
	header         []byte
	parts          [][]byte
	// reader is nil until the preamble has arrived.
	reader *frame.Reader
}

func (l *outgoingLink) OpenChannels() ([]vmm.Channel, error) {
	channels := make([]vmm.Channel, l.channelCount)
	var group errgroup.Group
	for index := range channels {
		group.Go(func() (err error) {
			channels[index], err = l.openChannel()
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("open %d connections for memory: %w", len(channels), err)
	}
	return channels, nil
}

func (l *outgoingLink) openChannel() (*outgoingChannel, error) {
	c := &outgoingChannel{link: l, yielding: rate.Sometimes{Interval: channelYieldInterval}}
	dialer := l.endpoint.config.Transport.WithReno().WithUnsentLimit(channelUnsentBytes).WithSocketControl(func(_, _ string, socket syscall.RawConn) error {
		c.paced = l.flow.AddSocket(socket)
		return nil
	})
	var err error
	if c.stream, err = l.endpoint.dialStream(l.ctx, dialer, l.destination, peerTimeout); err != nil {
		return nil, attributeDialError(err)
	}
	c.recordProgress = l.attachChannel(c.stream)
	context.AfterFunc(l.ctx, c.close)
	request, _ := binary.Append(nil, binary.LittleEndian, joinRequest{l.key.vmID, l.key.attemptID}) // Its size is fixed.
	return c, c.writeFrame(frameJoin, true, request)
}

func (c *outgoingChannel) SendChunk(parts ...[]byte) error {
	defer c.yielding.Do(processors.Yield)
	return c.link.sendPaced(c.stream, c.paced, parts, true, func() error {
		c.header = frame.AppendHeader(c.header[:0], frameChunk, sumLengths(parts))
		c.parts = append(append(c.parts[:0], c.header), parts...)
		c.recordProgress()
		return c.useWriter(func() error { return c.conn.WriteParts(c.parts) })
	})
}

func (c *outgoingChannel) IsFast() bool {
	return c.link.limiter == nil && c.link.flow.GetWindowBytes() >= maxChannelCount*vmm.MaxChunkBytes
}

func (c *outgoingChannel) IsContended() bool {
	return c.link.endpoint.config.Pacer.IsSaturatedByDisks()
}

func (c *outgoingChannel) WaitForChunkAck() error {
	if err := c.writeFrame(frameSync, true); err != nil {
		return err
	}
	err := c.conn.SetReadDeadline(time.Now().Add(peerTimeout))
	if err == nil && c.reader == nil {
		c.reader = frame.NewReader(c.conn, 0)
		err = c.reader.ReadPreamble(protocolName, c.version)
	}
	kind := frameSynced
	if err == nil {
		kind, _, err = c.reader.Next()
	}
	if err == nil && kind != frameSynced {
		err = fmt.Errorf("frame has kind %d, expected %d", kind, frameSynced)
	}
	if err != nil {
		return fmt.Errorf("wait for %s to load memory: %w", c.conn.Peer().Name, err)
	}
	return nil
}

// joinAttempt handles frameJoin. Only the host whose Prepare has created a copy may add channels to it.
func (s *stream) joinAttempt(payload []byte) (owner *stream, incoming Incoming, err error) {
	var request joinRequest
	if _, err := binary.Decode(payload, binary.LittleEndian, &request); err != nil {
		return nil, nil, fmt.Errorf("decode a join of %d bytes: %w", len(payload), err)
	}
	value, _ := s.endpoint.streams.Load(attemptKey{request.VMID, request.AttemptID})
	if owner, exists := value.(*stream); exists && s.key == (attemptKey{}) && owner.conn.Peer().Name == s.conn.Peer().Name {
		if target := owner.channelTarget.Load(); target != nil && target.freeCount.Add(-1) >= 0 {
			return owner, target.incoming, nil
		}
	}
	return nil, nil, fmt.Errorf("%s cannot join attempt %016x on this connection", s.conn.Peer().Name, request.AttemptID)
}

// serveChannel loads the rest of the connection. Its end fails nothing: a source that still needs the channel notices that itself.
func (s *stream) serveChannel(join []byte, reader *frame.Reader) error {
	owner, incoming, err := s.joinAttempt(join)
	if err != nil {
		return err
	}
	s.unproven.release()
	s.input.joinPrecopy(owner)
	recordProgress := owner.attachChannel(s)
	var loadErr error
	yielding, payload := rate.Sometimes{Interval: channelYieldInterval}, &payloadReader{LimitedReader: io.LimitedReader{R: reader}}
	for err = s.conn.SetReadDeadline(time.Time{}); err == nil; {
		kind, payloadBytes, readErr := reader.NextHeader()
		payload.N = int64(payloadBytes)
		switch {
		case readErr != nil:
			return readErr
		case loadErr != nil: // The source reads the reason on its stream, and must not see a reset first.
			_, err = io.Copy(io.Discard, payload)
		case kind == frameSync && payloadBytes == 0:
			s.input.urgentBytes = urgentChannelBytes
			err = s.writeFrame(frameSynced, true)
		case kind == frameChunk && payloadBytes <= maxFrameBytes:
			s.endpoint.config.Pauses.WaitForPausesUntil(owner.yieldCtx.Done())
			s.input.urgentBytes -= payloadBytes
			s.input.beginLoad()
			loadErr = incoming.ReadChunk(payload, payloadBytes)
			if s.input.endLoad(); payload.connectionErr != nil {
				return payload.connectionErr
			} else if loadErr != nil {
				owner.updateVM(func(machine *handoff.Machine) { machine.FailIncoming(owner.key.attemptID, loadErr) })
				_, err = io.Copy(io.Discard, payload)
			}
			recordProgress()
			s.endpoint.budget.sources.recordChunk(owner)
			yielding.Do(processors.Yield)
		default:
			err = fmt.Errorf("a channel has a frame of kind %d with %d bytes, expected only memory", kind, payloadBytes)
		}
	}
	return err
}

// payloadReader reads one frame's payload, and separates the end of the connection from an invalid chunk.
type payloadReader struct {
	io.LimitedReader
	connectionErr error
}

func (r *payloadReader) Read(destination []byte) (count int, err error) {
	if count, err = r.LimitedReader.Read(destination); r.N > 0 {
		r.connectionErr = err
	}
	return count, err
}

// countedChannel is a channel as a Transfer gives it to the driver.
type countedChannel struct {
	channel  vmm.Channel
	transfer *Transfer
}

func (c countedChannel) SendChunk(parts ...[]byte) error {
	return c.transfer.sendCounted(c.channel.SendChunk, parts)
}

func (c countedChannel) IsFast() bool { return c.channel.IsFast() }

func (c countedChannel) IsContended() bool { return c.channel.IsContended() }

func (c countedChannel) WaitForChunkAck() error { return attributeToLink(c.channel.WaitForChunkAck()) }

// OpenChannels implements vmm.Stream.
func (t *Transfer) OpenChannels() ([]vmm.Channel, error) {
	channels, err := t.link.OpenChannels()
	for index, channel := range channels {
		channels[index] = countedChannel{channel, t}
	}
	return channels, attributeToLink(err)
}
