package standin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/hugepage"
	"drainless/internal/vmm"
	"drainless/internal/vmm/standin/spec"
)

// channelBufferBytes gathers scattered pages. Longer runs bypass the buffer.
const channelBufferBytes = 64 << 10

// sender writes the chunks of one connection: the attempt's stream, or a channel.
type sender struct {
	outgoing     *outgoing
	sink         vmm.ChunkSink
	maxPageCount int
	// channel and writer are nil for the attempt's stream.
	channel io.ReadWriter
	writer  *bufio.Writer

	nextSequence uint32
	// pages have been cleared in the dirty log and not sent.
	pages  []uint64
	prefix []byte
	parts  [][]byte
}

func newChannelSender(o *outgoing, channel io.ReadWriter) *sender {
	writer := bufio.NewWriterSize(channel, channelBufferBytes)
	return &sender{outgoing: o, maxPageCount: maxChannelChunkPages, channel: channel, writer: writer, sink: func(parts ...[]byte) (err error) {
		for _, part := range parts {
			_, err = writer.Write(part) // It repeats its first error.
		}
		return err
	}}
}

// sendWindows sends the dirty pages of the round's unclaimed windows. Its last chunk has lastKind.
func (s *sender) sendWindows(ctx context.Context, lastKind chunkKind) error {
	o := s.outgoing
	defer s.restorePages()
	for {
		windowIndex := o.claimedWindowCount.Add(1) - 1
		if windowIndex >= uint64(len(o.windows)) {
			break
		}
		if err := s.sendWindow(ctx, windowIndex); err != nil {
			return err
		}
	}
	if len(s.pages) > 0 || lastKind == chunkFinal {
		if err := s.sendPages(ctx, lastKind, s.pages); err != nil {
			return err
		}
	}
	s.pages = s.pages[:0]
	return nil
}

// sendWindow leaves up to a chunk of pages for the next window.
func (s *sender) sendWindow(ctx context.Context, windowIndex uint64) error {
	firstIndex := len(s.pages)
	s.pages = s.outgoing.windows[windowIndex].CollectPages(s.pages)
	for index := firstIndex; index < len(s.pages); index++ {
		s.pages[index] += windowIndex * windowPages
	}
	sentCount, err := 0, s.sendEmptyHugePages(firstIndex)
	for err == nil && len(s.pages)-sentCount > s.maxPageCount {
		if err = s.sendPages(ctx, chunkPages, s.pages[sentCount:][:s.maxPageCount]); err == nil {
			sentCount += s.maxPageCount
		}
	}
	s.pages = slices.Delete(s.pages, 0, sentCount)
	return err
}

// sendEmptyHugePages sends the holes and the zero huge pages that s.pages covers from
// firstIndex on, and removes their pages. It reads no hole, which would allocate it.
func (s *sender) sendEmptyHugePages(firstIndex int) error {
	if s.channel == nil {
		return nil
	}
	memory := s.outgoing.instance.memory
	var holes, zeros []uint64
	kept, rest := s.pages[:firstIndex], s.pages[firstIndex:]
	for len(rest) >= pagesPerHugePage {
		index, pageCount := rest[0]/pagesPerHugePage, pagesPerHugePage
		switch {
		case rest[pageCount-1]/pagesPerHugePage != index:
			kept, pageCount = append(kept, rest[0]), 1
		case memory.isHole(index*hugepage.PageBytes, hugepage.PageBytes):
			holes = append(holes, index)
		case isZero(memory.Guest[index*hugepage.PageBytes:][:hugepage.PageBytes]):
			zeros = append(zeros, index)
		default:
			kept = append(kept, rest[:pageCount]...)
		}
		rest = rest[pageCount:]
	}
	kept = append(kept, rest...)
	if s.pages = kept; len(holes) > 0 {
		if err := s.sendChunk(chunkHoles, holes); err != nil {
			return err
		}
	}
	if len(zeros) > 0 {
		return s.sendChunk(chunkZeros, zeros)
	}
	return nil
}

var zeroPage [spec.PageBytes]byte

func isZero(memory []byte) bool {
	for page := range slices.Chunk(memory, spec.PageBytes) {
		if !bytes.Equal(page, zeroPage[:]) {
			return false
		}
	}
	return true
}

// restorePages marks the unsent pages dirty again.
func (s *sender) restorePages() {
	for _, page := range s.pages {
		s.outgoing.dirtyLog.Mark(page*spec.PageBytes, spec.PageBytes)
	}
	s.pages = s.pages[:0]
}

func (s *sender) sendPages(ctx context.Context, kind chunkKind, pages []uint64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.sendChunk(kind, pages)
}

// sendChunk passes the sink views of guest memory, one for each run of pages.
func (s *sender) sendChunk(kind chunkKind, indexes []uint64) error {
	if s.outgoing.isClosed.Load() {
		return errOutgoingEnded
	}
	memory := s.outgoing.instance.memory.Guest
	header := chunkHeader{kind: kind, sequence: s.nextSequence, memoryBytes: uint64(len(memory)), sendTime: clock.Now()}
	s.prefix = appendChunkPrefix(s.prefix[:0], header, indexes)
	if s.parts = append(s.parts[:0], s.prefix); kind.hasPages() {
		s.parts = slices.AppendSeq(s.parts, iterateRuns(memory, indexes, spec.PageBytes))
	}
	if err := s.sink(s.parts...); err != nil {
		return err
	}
	s.nextSequence++
	return nil
}

// sendChannelRound returns once the destination has loaded what it has sent, also if ctx has ended it.
func (s *sender) sendChannelRound(ctx context.Context) error {
	roundErr := s.sendWindows(ctx, chunkPages)
	err := cmp.Or(s.sendChunk(chunkSync, nil), s.writer.Flush())
	if err == nil {
		_, err = io.ReadFull(s.channel, make([]byte, 1))
	}
	if err != nil {
		s.outgoing.hasLostChunks.Store(true)
	}
	return cmp.Or(roundErr, err)
}
