package qemu

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testMemoryBytes = 1024 * pageBytes

func newSocketPair(t *testing.T) (local, remote *net.UnixConn) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	var sockets [2]*net.UnixConn
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		connection, err := net.FileConn(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		t.Cleanup(func() { _ = connection.Close() })
		sockets[index], _ = connection.(*net.UnixConn)
	}
	return sockets[0], sockets[1]
}

// addTestChannel returns QEMU's end.
func addTestChannel(t *testing.T, r *multifdReader) *net.UnixConn {
	local, remote := newSocketPair(t)
	require.NoError(t, r.addChannel(local))
	t.Cleanup(r.closeChannels)
	_, err := remote.Write(make([]byte, multifdGreetingBytes))
	require.NoError(t, err)
	return remote
}

// encodePacket has pageCount pages from firstPage on, which are filled with the packet's number.
func encodePacket(blockName string, number, firstPage uint64, pageCount int) []byte {
	header := packetHeader{Magic: multifdMagic, Version: multifdVersion, OffsetCount: packetPageCount, PageCount: uint32(pageCount), Number: number}
	copy(header.BlockName[:], blockName)
	for index := range pageCount {
		header.Offsets[index] = (firstPage + uint64(index)) * pageBytes
	}
	packet, _ := binary.Append(nil, binary.BigEndian, header)
	return append(packet, bytes.Repeat([]byte{byte(number)}, pageCount*pageBytes)...)
}

func writePacket(t *testing.T, socket io.Writer, packet []byte) {
	_, err := socket.Write(packet)
	require.NoError(t, err)
}

func waitForAnnouncedCount(t *testing.T, r *multifdReader, expectedCount uint64) {
	for ; ; <-r.announced {
		count, err := r.getAnnouncedCount()
		require.NoError(t, err)
		if count >= expectedCount {
			require.Equal(t, expectedCount, count)
			return
		}
	}
}

func TestPacketIsMarkedAtOnceAndBlocksTheNextUntilItIsPermitted(t *testing.T) {
	r := newMultifdReader(testMemoryBytes)
	remote := addTestChannel(t, r)
	writePacket(t, remote, encodePacket(memoryID, 1, 7, 2))
	writePacket(t, remote, encodePacket("", 2, 0, 0))
	writePacket(t, remote, encodePacket(memoryID, 3, 1023, 1))
	waitForAnnouncedCount(t, r, 2)
	r.permitPages(1)
	require.Equal(t, []uint64{7, 8}, r.dirtyLog.CollectPages(nil))
	require.Equal(t, 3*pageBytes+2*packetHeaderBytes, countUnreadBytes(uintptr(r.channels[0].socket.socket)))
	r.permitPages(2)
	waitForAnnouncedCount(t, r, 3)
	require.Equal(t, []uint64{1023}, r.dirtyLog.CollectPages(nil))
}

func TestDrainReadsEveryWrittenPacketAndKeepsTheLatestDevicePage(t *testing.T) {
	r := newMultifdReader(testMemoryBytes)
	first, second := addTestChannel(t, r), addTestChannel(t, r)
	writePacket(t, first, encodePacket("pc.bios", 9, 1, 1))
	waitForAnnouncedCount(t, r, 1)
	writePacket(t, second, encodePacket("pc.bios", 4, 0, 2))
	for page := range uint64(10) {
		writePacket(t, second, encodePacket(memoryID, 10+page, page, 1))
	}
	require.NoError(t, r.waitUntilDrained())
	require.EqualValues(t, 10, r.dirtyLog.CountPages())
	devicePages := r.takeDevicePages()
	require.Len(t, devicePages, 2)
	require.Equal(t, []byte{4, 9}, []byte{devicePages[0].data[0], devicePages[1].data[0]})
	require.Empty(t, r.takeDevicePages())
}

func TestInvalidPacketFailsTheReaderAndNoWrite(t *testing.T) {
	setField := func(offset int, value uint32) []byte {
		packet := encodePacket(memoryID, 1, 0, 1)
		binary.BigEndian.PutUint32(packet[offset:], value)
		return packet
	}
	for name, packet := range map[string][]byte{
		"magic": setField(0, 1), "version": setField(4, 2), "compression": setField(8, 2), "page count": setField(16, packetPageCount+1),
		"zero pages": setField(32, 1), "unaligned offset": setField(324, 1), "offset outside memory": encodePacket(memoryID, 1, 1024, 1),
	} {
		t.Run(name, func(t *testing.T) {
			r := newMultifdReader(testMemoryBytes)
			remote := addTestChannel(t, r)
			writePacket(t, remote, packet)
			writePacket(t, remote, make([]byte, 4*packetDataBytes))
			require.ErrorContains(t, r.waitUntilDrained(), "a packet has")
		})
	}
}

func TestParserStaysInASectionUntilTheNextBegins(t *testing.T) {
	parser := ramParser{staysInSection: true}
	start := []byte(streamMagic + "\x00\x00\x00\x03q35" + "\x01\x00\x00\x00\x02\x03ram\x00\x00\x00\x00\x00\x00\x00\x04")
	start = binary.BigEndian.AppendUint64(start, recordMultifdSync)
	end := append(binary.BigEndian.AppendUint64(nil, recordEndOfSection), sectionFooter, 0, 0, 0, 2)
	parsedBytes, err := parser.parseElements(append(start, end...))
	require.NoError(t, err)
	require.Equal(t, len(start), parsedBytes)
	require.Equal(t, inRAMSection, parser.position)

	next := slices.Concat(end, []byte{sectionEnd, 0, 0, 0, 2})
	parsedBytes, err = parser.parseElements(append(next, end...))
	require.NoError(t, err)
	require.Equal(t, len(next), parsedBytes)
	require.Equal(t, afterLastPage, parser.position)
}

func TestWritesOutliveTheAgentOnlyOnceTheHolderIsArmed(t *testing.T) {
	for _, isArmed := range []bool{false, true} {
		stream, remoteStream := newSocketPair(t)
		channel, remoteChannel := newSocketPair(t)
		holder, err := startStreamHolder(t.Context(), []syscall.Conn{stream, channel})
		require.NoError(t, err)
		if isArmed {
			writePacket(t, holder, []byte{0})
		}
		for _, file := range []io.Closer{stream, channel, holder} {
			require.NoError(t, file.Close())
		}
		for _, remote := range []*net.UnixConn{remoteChannel, remoteStream} {
			_, err = remote.Write(make([]byte, 32<<20))
			require.Equal(t, isArmed, err == nil, "the write returned %v", err)
		}
	}
}
