package qemu

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"

	"drainless/internal/vmm"
)

// The format of a multifd channel: a greeting, and then packets, each a header and the data of its
// pages. Numbers are big-endian.
const (
	multifdGreetingBytes = 64
	// multifdMagic is the magic number and the version.
	multifdMagic    = "\x11\x22\x33\x44\x00\x00\x00\x01"
	multifdSyncFlag = 1

	packetFlagsOffset     = 8
	packetDataCountOffset = 16
	packetZeroCountOffset = 32
	packetBlockOffset     = 64
	// packetPagesOffset is the start of the pages' offsets. Those with data come first.
	packetPagesOffset = 320
	packetHeaderBytes = packetPagesOffset + 8*maxFramePageCount
)

const (
	// ackIntervalBytes is half of what a channel may have sent that the destination has not applied.
	ackIntervalBytes = 1 << 20
	// frameDataPageCount keeps a frame in the CPU's cache and within one socket write, and lets QEMU
	// refill its socket while the agent encrypts.
	frameDataPageCount = 15
	// maxOtherPageCount bounds the firmware and tables that a sender buffers.
	maxOtherPageCount = 4 * maxFirmwareBytes / pageBytes
)

// multifdRelay sends the pages of QEMU's multifd channels as frames. It implements multifdMerger.
//
// QEMU sends a page at most once between two sync points, which it marks on every channel and on
// the main stream. No reader passes one before all have reached it.
type multifdRelay struct {
	// ctx ends every wait.
	ctx   context.Context
	pages *pageTracker
	slots *sendSlots
	// sendChunk sends the payload of a chunkPages.
	sendChunk func(frame []byte) error
	senders   []*channelSender
	// arrivals receives from each sender, at each sync point, its pages of other blocks.
	arrivals chan []blockPage
	// frameCount counts the frames so far. requiredCount is its value at the last sync point.
	frameCount    atomic.Uint64
	requiredCount uint64
	// zeroFrame collects the zero pages of the main stream, which has them before QEMU 9.0.
	zeroFrame frameHeader
}

func newMultifdRelay(ctx context.Context, pages *pageTracker, channels []vmm.Channel, paused <-chan struct{}, sendChunk func([]byte) error) *multifdRelay {
	r := &multifdRelay{ctx: ctx, pages: pages, slots: newSendSlots(len(channels), paused), sendChunk: sendChunk, arrivals: make(chan []blockPage, len(channels))}
	for _, channel := range channels {
		r.senders = append(r.senders, &channelSender{relay: r, channel: channel, released: make(chan struct{}, 1)})
	}
	return r
}

func (r *multifdRelay) waitForSync() (otherPages []blockPage, err error) {
	if r.zeroFrame.countPages() > 0 {
		if err := r.sendZeroFrame(); err != nil {
			return nil, err
		}
	}
	for range r.senders {
		select {
		case pages := <-r.arrivals:
			otherPages = append(otherPages, pages...)
		case <-r.ctx.Done():
			return nil, context.Cause(r.ctx)
		}
	}
	r.requiredCount = r.frameCount.Load()
	for _, sender := range r.senders {
		sender.released <- struct{}{}
	}
	return otherPages, nil
}

func (r *multifdRelay) addZeroPage(index uint32) error {
	if r.zeroFrame.zeroIndexes = append(r.zeroFrame.zeroIndexes, index); r.zeroFrame.countPages() < maxFramePageCount {
		return nil
	}
	return r.sendZeroFrame()
}

func (r *multifdRelay) finishPages() error { return r.sendZeroFrame() }

func (r *multifdRelay) sendZeroFrame() error { return r.sendChunk(r.encodeFrame(&r.zeroFrame, nil)) }

// encodeFrame counts a frame, appends its header to buffer, and resets header.
func (r *multifdRelay) encodeFrame(header *frameHeader, buffer []byte) []byte {
	defer header.reset()
	r.frameCount.Add(1)
	header.requiredCount = r.requiredCount
	return header.appendTo(buffer)
}

// channelSender relays one multifd channel.
type channelSender struct {
	relay   *multifdRelay
	channel vmm.Channel
	// released receives a value once all readers have reached a sync point.
	released chan struct{}

	packet [packetHeaderBytes]byte
	// buffer has room for a frame's header ahead of a packet's data.
	buffer     []byte
	frame      frameHeader
	otherPages []blockPage
	hasSlot    bool
	// unrequestedBytes were sent since the last frame that asked for an acknowledgement.
	unrequestedBytes int
	pendingAckCount  int
}

// run returns nil if source ends between two packets.
func (s *channelSender) run(source io.Reader) error {
	s.buffer = make([]byte, maxFrameHeaderBytes+frameDataPageCount*pageBytes)
	_, err := io.ReadFull(source, s.packet[:multifdGreetingBytes])
	for err == nil {
		if _, err = io.ReadFull(source, s.packet[:]); err == nil {
			err = s.relayPacket(source)
		}
	}
	if err == io.EOF { //nolint:errorlint // An EOF of the channel is wrapped, and is a failure.
		return nil
	}
	return err
}

func (s *channelSender) relayPacket(source io.Reader) error {
	getField := func(offset int) int { return int(binary.BigEndian.Uint32(s.packet[offset:])) }
	flags, dataCount, zeroCount := getField(packetFlagsOffset), getField(packetDataCountOffset), getField(packetZeroCountOffset)
	if !bytes.HasPrefix(s.packet[:], []byte(multifdMagic)) || flags&^multifdSyncFlag != 0 || dataCount+zeroCount > maxFramePageCount {
		return fmt.Errorf("QEMU's multifd packet starts with %x, expected version 1 with at most %d uncompressed pages", s.packet[:packetBlockOffset], maxFramePageCount)
	}
	if dataCount > 0 && !s.hasSlot {
		if s.hasSlot = s.relay.slots.acquire(s.relay.ctx); s.relay.ctx.Err() != nil {
			return context.Cause(s.relay.ctx)
		}
	}
	for position := 0; position < dataCount; position += frameDataPageCount {
		if err := s.sendFrame(false); err != nil {
			return err
		}
		data := s.buffer[maxFrameHeaderBytes:][:min(frameDataPageCount, dataCount-position)*pageBytes]
		if err := readFramePart(source, data); err != nil {
			return fmt.Errorf("read QEMU's multifd packet: %w", err)
		}
		if err := s.collectPages(position, len(data)/pageBytes, data); err != nil {
			return err
		}
	}
	if err := s.collectPages(dataCount, zeroCount, nil); err != nil {
		return err
	}
	isSyncPoint := flags&multifdSyncFlag != 0
	// A sender that finds only zero pages must not keep the others from finding theirs.
	isLastInSlot := s.hasSlot && (isSyncPoint || !s.relay.slots.recordPacket(dataCount*pageBytes))
	if err := s.sendFrame(isLastInSlot); err != nil {
		return err
	}
	if isLastInSlot {
		s.hasSlot = false
		s.relay.slots.release()
	}
	if !isSyncPoint {
		return nil
	}
	s.relay.arrivals <- s.otherPages
	s.otherPages = nil
	select {
	case <-s.released:
		return nil
	case <-s.relay.ctx.Done():
		return context.Cause(s.relay.ctx)
	}
}

// collectPages adds pages of the current packet to frame or to otherPages. data is nil for zero pages.
func (s *channelSender) collectPages(firstPosition, pageCount int, data []byte) error {
	block, _, _ := bytes.Cut(s.packet[packetBlockOffset:packetPagesOffset], []byte{0})
	for position := range pageCount {
		offset := binary.BigEndian.Uint64(s.packet[packetPagesOffset+8*(firstPosition+position):])
		var page []byte
		if len(data) > 0 {
			page, data = data[:pageBytes], data[pageBytes:]
		}
		if string(block) != memoryID {
			if len(s.otherPages) == maxOtherPageCount {
				return fmt.Errorf("QEMU has sent over %d pages outside the guest's memory, the last of block %q", maxOtherPageCount, block)
			}
			s.otherPages = append(s.otherPages, blockPage{string(block), offset, bytes.Clone(page)})
			continue
		}
		switch isNeeded, err := s.relay.pages.recordPage(offset, page); {
		case err != nil:
			return err
		case page != nil:
			s.frame.dataIndexes = append(s.frame.dataIndexes, uint32(offset/pageBytes))
		case isNeeded:
			s.frame.zeroIndexes = append(s.frame.zeroIndexes, uint32(offset/pageBytes))
		}
	}
	return nil
}

// sendFrame sends the collected pages, if any. Until the pause, it then waits until the destination has
// applied all but the last ackIntervalBytes, or everything if mustDrain is set.
func (s *channelSender) sendFrame(mustDrain bool) error {
	dataBytes := len(s.frame.dataIndexes) * pageBytes
	s.unrequestedBytes += dataBytes
	if !isClosed(s.relay.slots.paused) && (s.unrequestedBytes >= ackIntervalBytes || mustDrain && s.unrequestedBytes > 0) {
		s.frame.needsAck, s.unrequestedBytes = true, 0
		s.pendingAckCount++
	}
	if s.frame.countPages() > 0 || s.frame.needsAck {
		encoded := s.buffer[maxFrameHeaderBytes-s.frame.getEncodedBytes() : maxFrameHeaderBytes+dataBytes]
		s.relay.encodeFrame(&s.frame, encoded[:0])
		if _, err := s.channel.Write(encoded); err != nil {
			return fmt.Errorf("send guest memory: %w", err)
		}
	}
	for ; !isClosed(s.relay.slots.paused) && (s.pendingAckCount > 1 || mustDrain && s.pendingAckCount > 0); s.pendingAckCount-- {
		if _, err := io.ReadFull(s.channel, s.buffer[:1]); err != nil {
			return fmt.Errorf("wait for the destination to apply guest memory: %w", err)
		}
	}
	return nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
