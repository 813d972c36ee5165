package pages

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"drainless/internal/platform/hugepage"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm"
)

const (
	// Less than minParallelBytes is sent faster on the attempt's stream, which needs no round trip afterwards.
	minParallelBytes   = 4 << 20
	minBytesPerChannel = 1 << 20
	// On a link that disks fill, the kernel gives each connection about two packets of 64 KiB in its queue, so the stream alone is too slow.
	minBytesPerContendedChannel = 64 << 10
	// A huge page is allocated as a whole only if this many of its pages are sent together.
	minAllocatedPages = pagesPerHugePage / 2
)

// Link is the part of vmm.Stream that a Sender uses.
type Link interface {
	SendChunk(parts ...[]byte) error
	Flush() error
	GetMarkerTimeout() time.Duration
	WaitForChunkAck() (report []byte, err error)
	OpenChannels() ([]vmm.Channel, error)
}

// SenderConfig has the optional settings of a Sender.
type SenderConfig struct {
	// Prefix begins every chunk, so that the destination's driver can pass the rest to its Loader.
	Prefix []byte
	// OnPage gets each page exactly as it is sent. It is called concurrently, and must not retain sent.
	OnPage func(index uint64, sent []byte)
	// AllocatesZeroPages has the destination allocate every huge page of which any page is sent, even a zero one.
	AllocatesZeroPages bool
}

// Sender is the source's side of one attempt. It is not safe for concurrent use.
type Sender struct {
	link   Link
	memory []byte
	config SenderConfig
	// isAllocated is by huge page, on the destination. Only the writer that has claimed its window uses an element.
	isAllocated  []bool
	streamWriter *writer
	// channels are opened by the first Send that can use them.
	channels          []vmm.Channel
	channelWriters    []*writer
	hasOpenedChannels bool
	// isStreamUnacknowledged is true if a channel could overtake pages on the stream.
	isStreamUnacknowledged bool
	// chunkCount is the sum over all connections.
	chunkCount atomic.Uint32
	// zeroBytes is the result of GetZeroBytes.
	zeroBytes atomic.Uint64
}

// NewSender returns a Sender of memory, which must stay mapped during each Send.
func NewSender(link Link, memory []byte, config SenderConfig) *Sender {
	s := &Sender{link: link, memory: memory, config: config, isAllocated: make([]bool, (len(memory)+hugepage.PageBytes-1)/hugepage.PageBytes)}
	s.streamWriter = &writer{Sender: s, sink: link.SendChunk, chunkPages: smallChunkPages}
	return s
}

// SetOnPage replaces SenderConfig.OnPage between two calls of Send.
func (s *Sender) SetOnPage(onPage func(index uint64, sent []byte)) { s.config.OnPage = onPage }

// GetZeroBytes returns the size of all pages so far that were sent as ranges. It is safe for concurrent use.
func (s *Sender) GetZeroBytes() uint64 { return s.zeroBytes.Load() }

// Send sends the pages of dirtyLog, and clears each bit before it reads its page. Those pages are loaded
// before any chunk that is sent later. After an error, the pages that it has not sent are dirty again.
func (s *Sender) Send(ctx context.Context, dirtyLog *guestmem.DirtyLog) error {
	dirtyPageCount := s.countDirtyPages(dirtyLog)
	channelCount, err := s.prepareChannels(dirtyPageCount * pageBytes)
	if err != nil {
		return err
	}
	windows := newWindowQueue(dirtyPageCount, channelCount)
	if channelCount == 0 {
		s.isStreamUnacknowledged = true
		return s.streamWriter.sendWindows(ctx, dirtyLog, windows)
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, channel := range s.channels[:channelCount] {
		group.Go(func() error {
			// A cancelled Send may be repeated, so its chunks must not stay in flight.
			err := s.channelWriters[index].sendWindows(ctx, dirtyLog, windows)
			if err != nil && ctx.Err() == nil {
				return err
			}
			return errors.Join(channel.WaitForChunkAck(), err)
		})
	}
	return group.Wait()
}

// SendLast is the Send of a pause, which no other may follow. It waits for no acknowledgement:
// markers make the destination load the channels after the stream's earlier chunks, and before its later ones.
func (s *Sender) SendLast(ctx context.Context, dirtyLog *guestmem.DirtyLog) error {
	dirtyPageCount, timeout := s.countDirtyPages(dirtyLog), s.link.GetMarkerTimeout()
	channelCount := s.getChannelCount(dirtyPageCount * pageBytes)
	if channelCount == 0 || timeout == 0 {
		return s.streamWriter.sendWindows(ctx, dirtyLog, newWindowQueue(dirtyPageCount, 0))
	}
	if err := s.link.Flush(); err != nil {
		return err
	}
	windows, earlierCount := newWindowQueue(dirtyPageCount, channelCount), s.chunkCount.Load()
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range s.channelWriters[:channelCount] {
		group.Go(func() error {
			if s.isStreamUnacknowledged {
				if err := w.sendMarker(earlierCount, timeout); err != nil {
					return err
				}
			}
			return w.sendWindows(ctx, dirtyLog, windows)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.streamWriter.sendMarker(s.chunkCount.Load(), timeout)
}

// countDirtyPages returns zero if there is no channel to choose.
func (s *Sender) countDirtyPages(dirtyLog *guestmem.DirtyLog) uint64 {
	if s.hasOpenedChannels && len(s.channels) == 0 {
		return 0
	}
	return dirtyLog.CountPages()
}

// getChannelCount returns the number of open channels that dirtyBytes are worth.
func (s *Sender) getChannelCount(dirtyBytes uint64) int {
	if len(s.channels) > 0 && s.channels[0].IsContended() {
		return min(len(s.channels), int(dirtyBytes/minBytesPerContendedChannel))
	}
	if dirtyBytes < minParallelBytes {
		return 0
	}
	return min(len(s.channels), int(dirtyBytes/minBytesPerChannel))
}

// prepareChannels returns the number of channels that dirtyBytes are worth.
func (s *Sender) prepareChannels(dirtyBytes uint64) (channelCount int, err error) {
	if dirtyBytes >= minParallelBytes && !s.hasOpenedChannels {
		if s.channels, err = s.link.OpenChannels(); err != nil {
			return 0, err
		}
		s.hasOpenedChannels = true
		for _, channel := range s.channels {
			s.channelWriters = append(s.channelWriters, &writer{Sender: s, sink: channel.SendChunk, isFast: channel.IsFast, chunkPages: smallChunkPages})
		}
	}
	if channelCount = s.getChannelCount(dirtyBytes); channelCount > 0 && s.isStreamUnacknowledged {
		if _, err := s.link.WaitForChunkAck(); err != nil {
			return 0, err
		}
		s.isStreamUnacknowledged = false
	}
	return channelCount, nil
}

// writer sends the chunks of one connection.
type writer struct {
	*Sender
	sink vmm.ChunkSink
	// isFast is nil on the stream. It selects chunkPages for each window.
	isFast     func() bool
	chunkPages int
	// dataPages and zeroRuns have been cleared in the dirty log and not sent.
	dataPages, zeroRuns        []uint64
	collectedPages, hugeRuns   []uint64
	header, observedPageCopies []byte
	parts                      [][]byte
}

func (w *writer) sendChunk(parts ...[]byte) error {
	w.chunkCount.Add(1)
	return w.sink(parts...)
}

func (w *writer) sendMarker(chunkCount uint32, timeout time.Duration) error {
	w.header = appendHeader(append(w.header[:0], w.config.Prefix...), kindMarker, []uint64{uint64(chunkCount), min(uint64(timeout.Milliseconds()), math.MaxUint32)})
	return w.sendChunk(w.header)
}

// sendWindows claims windows one by one, so that a slow connection sends less.
func (w *writer) sendWindows(ctx context.Context, dirtyLog *guestmem.DirtyLog, windows *windowQueue) error {
	defer w.restorePages(dirtyLog)
	for {
		firstPage, pageCount := windows.claimWindow()
		if firstPage*pageBytes >= uint64(len(w.memory)) {
			return w.sendPending(ctx, 1)
		}
		w.collectedPages = dirtyLog.CollectRange(w.collectedPages[:0], firstPage, pageCount)
		if len(w.collectedPages) == 0 {
			continue
		}
		windows.countCollectedPages(len(w.collectedPages))
		if err := w.classifyPages(); err != nil {
			return err
		}
		if w.chunkPages = smallChunkPages; w.isFast != nil && w.isFast() {
			w.chunkPages = largeChunkPages
		}
		if err := w.sendPending(ctx, w.chunkPages); err != nil {
			return err
		}
	}
}

// classifyPages moves collectedPages to dataPages and zeroRuns, and has the destination allocate for the former.
// A page that stops being zero afterwards is dirty again.
func (w *writer) classifyPages() error {
	w.hugeRuns = w.hugeRuns[:0]
	for rest := w.collectedPages; len(rest) > 0; {
		hugeIndex := rest[0] / pagesPerHugePage
		pageCount, _ := slices.BinarySearch(rest, (hugeIndex+1)*pagesPerHugePage)
		isNew := !w.isAllocated[hugeIndex] && pageCount >= minAllocatedPages
		previousDataCount := len(w.dataPages)
		for _, index := range rest[:pageCount] {
			if !isZero(getPage(w.memory, index)) {
				w.dataPages = append(w.dataPages, index)
				continue
			}
			if w.zeroRuns = appendRun(w.zeroRuns, index, 1); w.config.OnPage != nil {
				w.config.OnPage(index, zeroPage[:])
			}
		}
		w.zeroBytes.Add(uint64(pageCount+previousDataCount-len(w.dataPages)) * pageBytes)
		isWhole := len(w.memory) >= max(hugepage.MinMemoryBytes, int(hugeIndex+1)*hugepage.PageBytes)
		if isWhole && (isNew && len(w.dataPages) > previousDataCount || w.config.AllocatesZeroPages && !w.isAllocated[hugeIndex]) {
			w.isAllocated[hugeIndex], w.hugeRuns = true, appendRun(w.hugeRuns, hugeIndex*pagesPerHugePage, pagesPerHugePage)
		}
		rest = rest[pageCount:]
	}
	return w.sendRuns(kindAllocate, w.hugeRuns)
}

// sendPending sends while at least minCount data pages, or runs of zero pages, are pending.
func (w *writer) sendPending(ctx context.Context, minCount int) (err error) {
	sentCount := 0
	for err == nil && len(w.dataPages)-sentCount >= minCount {
		indexes := w.dataPages[sentCount:min(sentCount+w.chunkPages, len(w.dataPages))]
		if err = ctx.Err(); err == nil {
			if err = w.sendData(indexes); err == nil {
				sentCount += len(indexes)
			}
		}
	}
	w.dataPages = slices.Delete(w.dataPages, 0, sentCount)
	if err == nil && len(w.zeroRuns) >= 2*minCount {
		if err = w.sendRuns(kindZero, w.zeroRuns); err == nil {
			w.zeroRuns = w.zeroRuns[:0]
		}
	}
	return err
}

func (w *writer) sendRuns(kind byte, runs []uint64) error {
	for numbers := range slices.Chunk(runs, maxNumberCount) {
		w.header = appendHeader(append(w.header[:0], w.config.Prefix...), kind, numbers)
		if err := w.sendChunk(w.header); err != nil {
			return err
		}
	}
	return nil
}

// sendData passes the sink views of guest memory, one for each run of pages.
func (w *writer) sendData(indexes []uint64) error {
	w.header = appendHeader(append(w.header[:0], w.config.Prefix...), kindData, indexes)
	if w.config.OnPage != nil {
		w.observedPageCopies = w.observedPageCopies[:0]
		for position, index := range indexes {
			w.observedPageCopies = append(w.observedPageCopies, getPage(w.memory, index)...)
			w.config.OnPage(index, w.observedPageCopies[position*pageBytes:])
		}
		return w.sendChunk(w.header, w.observedPageCopies)
	}
	for w.parts = append(w.parts[:0], w.header); len(indexes) > 0; {
		runLength := 1
		for runLength < len(indexes) && indexes[runLength] == indexes[0]+uint64(runLength) {
			runLength++
		}
		w.parts, indexes = append(w.parts, w.memory[indexes[0]*pageBytes:][:runLength*pageBytes]), indexes[runLength:]
	}
	return w.sendChunk(w.parts...)
}

func (w *writer) restorePages(dirtyLog *guestmem.DirtyLog) {
	for _, index := range w.dataPages {
		dirtyLog.Mark(index*pageBytes, pageBytes)
	}
	for run := range slices.Chunk(w.zeroRuns, 2) {
		dirtyLog.Mark(run[0]*pageBytes, run[1]*pageBytes)
	}
	w.dataPages, w.zeroRuns = w.dataPages[:0], w.zeroRuns[:0]
}
