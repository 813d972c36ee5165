package qemu

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"drainless/internal/vmm"
)

const (
	testPageCount = 300
	firmwareBlock = "pc.bios"
	testHeader    = streamMagic + "\x00\x00\x00\x03q35"
	// testDevices follows the RAM, and would be invalid within it.
	testDevices = "\x7e\x00\x00\x00\x02\x04devices\x00"
)

// streamWriter writes a migration as QEMU does.
type streamWriter struct {
	// main encodes the records of the main stream.
	main     streamRewriter
	channels [][]byte
	// hasSyncRecords and hasChannelZeros are false for QEMU 7.2.
	hasSyncRecords, hasChannelZeros bool
}

func (w *streamWriter) writeFlags(header uint64) {
	w.main.output = binary.BigEndian.AppendUint64(w.main.output, header)
}

func (w *streamWriter) writeSetup() {
	for index := range w.channels {
		w.channels[index] = make([]byte, multifdGreetingBytes)
	}
	w.main.output = []byte(testHeader + "\x01\x00\x00\x00\x02\x03ram\x00\x00\x00\x00\x00\x00\x00\x04")
	w.writeFlags(2*testPageCount*pageBytes | recordBlockList)
	for _, block := range []string{memoryID, firmwareBlock} {
		w.main.output = append(append(w.main.output, byte(len(block))), block...)
		w.writeFlags(testPageCount * pageBytes)
	}
	w.endSection()
}

func (w *streamWriter) beginSection(kind byte) {
	w.main.output = append(w.main.output, sectionFooter, 0, 0, 0, 2, sectionCommand, 0, 11, 0, 1, 0xff, kind, 0, 0, 0, 2)
}

func (w *streamWriter) endSection() {
	for index := range w.channels {
		w.writePacket(index, multifdSyncFlag, nil, nil)
	}
	if len(w.channels) > 0 && w.hasSyncRecords {
		w.writeFlags(recordMultifdSync)
	}
	w.writeFlags(recordEndOfSection)
}

func (w *streamWriter) writePacket(channelIndex int, flags uint32, dataPages, zeroPages []blockPage) {
	packet := make([]byte, packetHeaderBytes)
	copy(packet, multifdMagic)
	binary.BigEndian.PutUint32(packet[packetFlagsOffset:], flags)
	binary.BigEndian.PutUint32(packet[packetDataCountOffset:], uint32(len(dataPages)))
	binary.BigEndian.PutUint32(packet[packetZeroCountOffset:], uint32(len(zeroPages)))
	for position, page := range slices.Concat(dataPages, zeroPages) {
		copy(packet[packetBlockOffset:], page.block)
		binary.BigEndian.PutUint64(packet[packetPagesOffset+8*position:], page.offset)
		packet = append(packet, page.data...)
	}
	w.channels[channelIndex] = append(w.channels[channelIndex], packet...)
}

// writePages takes pages of one block.
func (w *streamWriter) writePages(t *rapid.T, pages []blockPage) {
	for batch := range slices.Chunk(pages, rapid.IntRange(1, maxFramePageCount).Draw(t, "batch size")) {
		var dataPages, zeroPages []blockPage
		for _, page := range batch {
			switch {
			case len(w.channels) == 0 || page.data == nil && !w.hasChannelZeros:
				w.main.appendPage(page)
			case page.data == nil:
				zeroPages = append(zeroPages, page)
			default:
				dataPages = append(dataPages, page)
			}
		}
		if len(w.channels) > 0 {
			w.writePacket(rapid.IntRange(0, len(w.channels)-1).Draw(t, "channel"), 0, dataPages, zeroPages)
		}
	}
}

func readPages(block string, contents []byte, indexes []int) (pages []blockPage) {
	for _, index := range indexes {
		page := blockPage{block: block, offset: uint64(index * pageBytes)}
		if data := contents[page.offset:][:pageBytes]; !bytes.Equal(data, zeroPage[:]) {
			page.data = data
		}
		pages = append(pages, page)
	}
	return pages
}

// writeMigration runs a guest through a few rounds, and returns its blocks at the pause. With
// missesWrites, it also changes pages without dirtying them, where TCG can.
func (w *streamWriter) writeMigration(t *rapid.T, missesWrites bool) map[string][]byte {
	blocks := map[string][]byte{memoryID: make([]byte, testPageCount*pageBytes), firmwareBlock: make([]byte, testPageCount*pageBytes)}
	changePage := func(block string, index int) { blocks[block][index*(pageBytes+1)] = rapid.ByteMax(2).Draw(t, "value") }
	w.writeSetup()
	lastRound := rapid.IntRange(1, 4).Draw(t, "last round")
	for round := range lastRound + 1 {
		w.beginSection(map[bool]byte{false: sectionPart, true: sectionEnd}[round == lastRound])
		for _, block := range []string{memoryID, firmwareBlock} {
			isDirty := map[int]bool{}
			for range 3 {
				start := rapid.IntRange(0, testPageCount-1).Draw(t, "start")
				for index := range rapid.IntRange(0, testPageCount-start).Draw(t, "count") {
					changePage(block, start+index)
					isDirty[start+index] = true
				}
			}
			for index := 0; round == 0 && index < testPageCount; index++ {
				isDirty[index] = true
			}
			indexes := slices.Sorted(maps.Keys(isDirty))
			w.writePages(t, readPages(block, blocks[block], indexes))
			if missesWrites && block == memoryID && round > 0 && round < lastRound && len(indexes) > 0 {
				changePage(block, rapid.SampledFrom(indexes).Draw(t, "missed page"))
			}
		}
		w.endSection()
	}
	w.main.output = append(w.main.output, testDevices...)
	return blocks
}

// loadMainStream applies stream as a QEMU without multifd does, and returns the number of pages of guest memory in it.
func loadMainStream(t require.TestingT, stream []byte, blocks map[string][]byte) (pageCount int) {
	reader := &fieldReader{rest: stream}
	require.Equal(t, testHeader, string(reader.readBytes(uint64(len(testHeader)))))
	var block string
	for position := betweenSections; position != inLastRAMSection; {
		var err error
		position, err = readSectionHeader(reader)
		require.NoError(t, err)
		for header := uint64(0); position != betweenSections && header != recordEndOfSection; {
			switch header = reader.readNumber(8); header % pageBytes &^ recordSameBlock {
			case recordBlockList:
				reader.readBytes(uint64(2*9 + len(memoryID+firmwareBlock)))
			case recordPage, recordZero:
				if header&recordSameBlock == 0 {
					block = string(reader.readName())
				}
				page := blocks[block][header/pageBytes*pageBytes:][:pageBytes]
				clear(page)
				copy(page, reader.readBytes(max(1, header&recordPage/recordPage*pageBytes)))
				if block == memoryID {
					pageCount++
				}
			default:
				require.EqualValues(t, recordEndOfSection, header)
			}
		}
	}
	require.Equal(t, testDevices, string(reader.rest))
	return pageCount
}

func createSocketPair(t require.TestingT) (local, remote *os.File) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	return os.NewFile(uintptr(descriptors[0]), "local"), os.NewFile(uintptr(descriptors[1]), "remote")
}

func newTestRewriter(pages *pageTracker) (rewriter *streamRewriter, sent *bytes.Buffer) {
	sent = &bytes.Buffer{}
	return &streamRewriter{pages: pages, send: func(output []byte) error {
		_, err := sent.Write(output)
		return err
	}}, sent
}

func newTestLoader(t require.TestingT) *pageLoader {
	memory, err := createMemory(testPageCount * pageBytes)
	require.NoError(t, err)
	return newPageLoader(memory)
}

func TestDestinationGetsTheBlocksOfThePause(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &streamWriter{channels: make([][]byte, rapid.IntRange(0, 4).Draw(t, "channel count")),
			hasSyncRecords: rapid.Bool().Draw(t, "sync records"), hasChannelZeros: rapid.Bool().Draw(t, "channel zeros")}
		pages, missesWrites := newPageTracker(testPageCount*pageBytes), rapid.Bool().Draw(t, "misses writes")
		expected := w.writeMigration(t, missesWrites)
		if missesWrites {
			pages.verifier = newPageVerifier(expected[memoryID], testPageCount)
		}
		rewriter, sent := newTestRewriter(pages)
		loader := newTestLoader(t)
		defer loader.release()
		var workers errgroup.Group
		var channels []vmm.Channel
		for range w.channels {
			local, remote := createSocketPair(t)
			defer remote.Close()
			channels = append(channels, local)
			workers.Go(func() error { return loader.loadChannel(remote) })
		}
		if len(channels) > 0 {
			relay := newMultifdRelay(t.Context(), pages, channels, nil, func(frame []byte) error { return loader.loadFrame(bytes.NewReader(frame), &frameHeader{}) })
			rewriter.multifd = relay
			for index, sender := range relay.senders {
				workers.Go(func() error { return sender.run(bytes.NewReader(w.channels[index])) })
			}
		}
		var rest []byte
		for input := range slices.Chunk(w.main.output, rapid.IntRange(61, 1<<16).Draw(t, "read size")) {
			var err error
			rest, err = rewriter.rewrite(append(rest, input...))
			require.NoError(t, err)
		}
		require.NoError(t, loader.end())
		actual := map[string][]byte{memoryID: loader.memory.mapping, firmwareBlock: bytes.Repeat([]byte{9}, testPageCount*pageBytes)}
		loadMainStream(t, sent.Bytes(), actual)
		require.True(t, maps.EqualFunc(expected, actual, bytes.Equal))
		for _, channel := range channels {
			require.NoError(t, channel.Close())
		}
		require.NoError(t, workers.Wait())
	})
}

func TestZeroPageIsSentOnlyAfterData(t *testing.T) {
	var w streamWriter
	w.writeSetup()
	w.beginSection(sectionEnd)
	for _, data := range [][]byte{nil, nil, bytes.Repeat([]byte{1}, pageBytes), nil} {
		w.main.appendPage(blockPage{memoryID, 0, data})
	}
	w.endSection()
	rewriter, sent := newTestRewriter(newPageTracker(pageBytes))
	_, err := rewriter.rewrite(append(w.main.output, testDevices...))
	require.NoError(t, err)
	require.Equal(t, 2, loadMainStream(t, sent.Bytes(), map[string][]byte{memoryID: make([]byte, pageBytes)}))
}

func TestVerifierForgetsOnlyUnchangedPagesOfEndedGenerations(t *testing.T) {
	memory := make([]byte, 5*pageBytes)
	verifier := newPageVerifier(memory, 4)
	verifier.recordPage(0, nil, true)
	verifier.recordPage(1, nil, true)
	generation := verifier.endGeneration()
	verifier.recordPage(2, nil, true)
	verifier.recordPage(3, nil, false)
	verifier.recordPage(4, nil, false)
	memory[pageBytes] = 1
	require.Equal(t, []uint32{1}, verifier.verifyPages(generation))
	copy(memory, bytes.Repeat([]byte{1}, len(memory)))
	require.ElementsMatch(t, []uint32{1, 2, 4}, verifier.verifyPages(verifier.endGeneration()))
}

func encodeTestFrame(header frameHeader) []byte {
	return append(header.appendTo(nil), bytes.Repeat([]byte{1}, len(header.dataIndexes)*pageBytes)...)
}

func TestLoaderNeverWritesAfterItsEnd(t *testing.T) {
	loader, frame := newTestLoader(t), encodeTestFrame(frameHeader{dataIndexes: []uint32{0}})
	defer loader.release()
	reader, writer := io.Pipe()
	var load errgroup.Group
	load.Go(func() error { return loader.loadFrame(reader, &frameHeader{}) })
	_, err := writer.Write(frame[:len(frame)-1])
	require.NoError(t, err)
	require.ErrorContains(t, loader.end(), "follow the end")
	require.NoError(t, writer.Close())
	require.ErrorIs(t, load.Wait(), io.ErrUnexpectedEOF)
	require.ErrorIs(t, loader.loadFrame(bytes.NewReader(frame), &frameHeader{}), errPagesEnded)
	require.Zero(t, loader.memory.mapping[pageBytes-1])
}

func FuzzLoadFrame(f *testing.F) {
	f.Add(encodeTestFrame(frameHeader{dataIndexes: []uint32{testPageCount - 2, testPageCount - 1}, zeroIndexes: []uint32{0}}))
	f.Add(encodeTestFrame(frameHeader{dataIndexes: []uint32{testPageCount - 1, testPageCount}}))
	f.Add(encodeTestFrame(frameHeader{zeroIndexes: make([]uint32, maxFramePageCount+1)}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		loader, header := newTestLoader(t), frameHeader{}
		defer loader.release()
		loader.appliedCount = 1<<64 - 1
		if loader.loadFrame(bytes.NewReader(frame), &header) == nil {
			require.GreaterOrEqual(t, len(frame), header.getEncodedBytes()+len(header.dataIndexes)*pageBytes)
		}
		require.NoError(t, loader.end())
	})
}

// FuzzQEMUStreams takes the streams of a faulty QEMU. The agent sends no more than it has read.
func FuzzQEMUStreams(f *testing.F) {
	for _, offset := range []uint64{0, testPageCount * pageBytes} {
		w, page := streamWriter{channels: make([][]byte, 1)}, blockPage{memoryID, offset, make([]byte, pageBytes)}
		w.writeSetup()
		w.beginSection(sectionEnd)
		w.main.appendPage(page)
		w.channels[0] = w.channels[0][:multifdGreetingBytes]
		w.writePacket(0, 0, []blockPage{page}, nil)
		f.Add(w.main.output, w.channels[0])
	}
	f.Fuzz(func(t *testing.T, main, packets []byte) {
		rewriter, sent := newTestRewriter(newPageTracker(testPageCount * pageBytes))
		rest, _ := rewriter.rewrite(main) // Any error is valid.
		require.LessOrEqual(t, sent.Len()+len(rest), len(main))

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		var channel struct {
			bytes.Buffer
			io.Closer
		}
		relay := newMultifdRelay(t.Context(), rewriter.pages, []vmm.Channel{&channel}, ctx.Done(), nil)
		go func() {
			for err := error(nil); err == nil; {
				_, err = relay.waitForSync()
			}
		}()
		_ = relay.senders[0].run(bytes.NewReader(packets)) // Any error is valid.
		require.LessOrEqual(t, channel.Len(), len(packets))
	})
}
