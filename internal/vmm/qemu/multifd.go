package qemu

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"syscall"

	"drainless/internal/virtio/guestmem"
)

// The format of QEMU's multifd channels without compression or zero page detection. Numbers are big-endian.
const (
	multifdMagic         = 0x11223344
	multifdVersion       = 1
	multifdFlagSync      = 1
	multifdGreetingBytes = 64
	packetPageCount      = 128
	packetDataBytes      = packetPageCount * pageBytes
	// maxDevicePageCount bounds the RAM blocks besides the guest's memory: firmware, flash and ACPI tables.
	maxDevicePageCount = 4 * maxFirmwareBytes / pageBytes
)

// packetHeader precedes PageCount pages.
type packetHeader struct {
	Magic, Version, Flags             uint32
	OffsetCount, PageCount, DataBytes uint32
	// Number orders the packets of all channels.
	Number        uint64
	ZeroPageCount uint32
	Reserved      [28]byte
	BlockName     [256]byte
	Offsets       [packetPageCount]uint64
}

var packetHeaderBytes = binary.Size(packetHeader{})

// decodePacketHeader avoids the reflection of binary.Decode.
func decodePacketHeader(encoded []byte) (header packetHeader) {
	reader := fieldReader{rest: encoded}
	for _, field := range []*uint32{&header.Magic, &header.Version, &header.Flags, &header.OffsetCount, &header.PageCount, &header.DataBytes} {
		*field = uint32(reader.readNumber(4))
	}
	header.Number, header.ZeroPageCount = reader.readNumber(8), uint32(reader.readNumber(4))
	reader.readBytes(uint64(len(header.Reserved)))
	copy(header.BlockName[:], reader.readBytes(uint64(len(header.BlockName))))
	for index := range header.Offsets {
		header.Offsets[index] = reader.readNumber(8)
	}
	return header
}

// devicePage is the latest version of a page outside the guest's memory.
type devicePage struct {
	blockName    string
	offset       uint64
	packetNumber uint64
	data         []byte
}

type devicePageKey struct {
	blockName string
	offset    uint64
}

// multifdReader learns from QEMU's multifd channels which pages are dirty. It marks those of the guest's
// memory in dirtyLog and discards their data, so whoever collects a mark must read the page afterwards.
// Pages are numbered in the order of their arrival, and QEMU blocks at the first that is not permitted.
type multifdReader struct {
	memoryBytes uint64
	dirtyLog    *guestmem.DirtyLog
	// announced is signalled after each packet with pages, and at the end of a channel.
	announced chan struct{}
	// deviceMutex is held while a packet of device pages is read.
	deviceMutex sync.Mutex

	mutex                          sync.Mutex
	channels                       []*multifdChannel
	permitted                      sync.Cond
	announcedCount, permittedCount uint64
	devicePages                    map[devicePageKey]*devicePage
	unsentPages                    map[devicePageKey]*devicePage
	// err is the first error of a channel, other than its end between two packets.
	err error
}

type multifdChannel struct {
	socket *multifdSocket
	// stopWriter is closed to end the reads of socket.
	stopWriter *os.File
	// mutex is held while a packet is read. packetRead follows each.
	mutex      sync.Mutex
	packetRead sync.Cond
	hasEnded   bool
}

func newMultifdReader(memoryBytes uint64) *multifdReader {
	r := &multifdReader{
		memoryBytes: memoryBytes, dirtyLog: guestmem.NewDirtyLog(memoryBytes), announced: make(chan struct{}, 1),
		devicePages: map[devicePageKey]*devicePage{}, unsentPages: map[devicePageKey]*devicePage{},
	}
	r.permitted.L = &r.mutex
	return r
}

// addChannel reads a duplicate of socket until its end or closeChannels.
func (r *multifdReader) addChannel(socket syscall.Conn) error {
	stop, stopWriter, err := os.Pipe()
	if err != nil {
		return err
	}
	defer stop.Close()
	c := &multifdChannel{stopWriter: stopWriter}
	if c.socket, err = newMultifdSocket(socket, stop); err != nil {
		return errors.Join(err, stopWriter.Close())
	}
	c.packetRead.L = &c.mutex
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.channels = append(r.channels, c)
	go func() {
		defer c.socket.close()
		r.recordError(r.readChannel(c))
		r.signalAnnouncement()
		c.mutex.Lock()
		c.hasEnded = true
		c.packetRead.Broadcast()
		c.mutex.Unlock()
		// A failed write would make QEMU resume a guest that it has stopped.
		_, _ = io.Copy(io.Discard, c.socket)
	}()
	return nil
}

func (r *multifdReader) readChannel(c *multifdChannel) error {
	encoded := make([]byte, packetHeaderBytes)
	if _, err := io.ReadFull(c.socket, encoded[:multifdGreetingBytes]); err != nil {
		return err
	}
	for {
		// No byte is consumed without the mutex.
		if err := c.socket.waitUntilReadable(); err != nil {
			return err
		}
		c.mutex.Lock()
		count, err := io.ReadFull(c.socket, encoded)
		if err == nil {
			err = r.readPacket(encoded, c.socket)
		}
		isAtEnd := count == 0 && errors.Is(err, io.EOF)
		if !isAtEnd {
			r.recordError(err) // Before waitUntilDrained can find the socket empty.
		}
		c.packetRead.Broadcast()
		c.mutex.Unlock()
		if err != nil {
			return nil
		}
	}
}

func (r *multifdReader) recordError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = cmp.Or(r.err, err)
}

// readPacket takes the pages that encodedHeader announces from data.
func (r *multifdReader) readPacket(encodedHeader []byte, data *multifdSocket) error {
	header := decodePacketHeader(encodedHeader)
	if header.Magic != multifdMagic || header.Version != multifdVersion || header.Flags&^multifdFlagSync != 0 || header.ZeroPageCount != 0 || header.PageCount > packetPageCount {
		return fmt.Errorf("a packet has the magic number %#x, version %d, flags %#x, %d pages and %d zero pages, expected %#x, %d, at most %#x, at most %d and 0",
			header.Magic, header.Version, header.Flags, header.PageCount, header.ZeroPageCount, multifdMagic, multifdVersion, multifdFlagSync, packetPageCount)
	}
	offsets := header.Offsets[:header.PageCount]
	if len(offsets) == 0 {
		return nil
	}
	if blockName, _, _ := bytes.Cut(header.BlockName[:255], []byte{0}); string(blockName) != memoryID {
		return r.readDevicePages(string(blockName), offsets, header.Number, data)
	}
	for _, offset := range offsets {
		if offset >= r.memoryBytes || offset%pageBytes != 0 {
			return fmt.Errorf("a packet has offset %#x, expected a page in %d bytes of memory", offset, r.memoryBytes)
		}
		r.dirtyLog.Mark(offset, pageBytes)
	}
	r.announcePages(len(offsets))
	return data.discardBytes(len(offsets) * pageBytes)
}

func (r *multifdReader) readDevicePages(blockName string, offsets []uint64, packetNumber uint64, data io.Reader) error {
	// QEMU stays blocked until the previous packet has been taken, so that at most one is left for the pause.
	r.deviceMutex.Lock()
	defer r.deviceMutex.Unlock()
	r.mutex.Lock()
	for len(r.unsentPages) > 0 && r.permittedCount != math.MaxUint64 {
		r.permitted.Wait()
	}
	r.mutex.Unlock()
	r.announcePages(len(offsets))
	defer r.signalAnnouncement()
	for _, offset := range offsets {
		page := &devicePage{blockName: blockName, offset: offset, packetNumber: packetNumber, data: make([]byte, pageBytes)}
		if _, err := io.ReadFull(data, page.data); err != nil {
			return err
		}
		key := devicePageKey{blockName, offset}
		r.mutex.Lock()
		if previous := r.devicePages[key]; previous == nil || previous.packetNumber < packetNumber {
			r.devicePages[key], r.unsentPages[key] = page, page
		}
		pageCount := len(r.devicePages)
		r.mutex.Unlock()
		if pageCount > maxDevicePageCount || offset%pageBytes != 0 {
			return fmt.Errorf("offset %#x of the RAM block %q is unaligned, or exceeds %d pages outside the guest's memory", offset, blockName, maxDevicePageCount)
		}
	}
	return nil
}

func (r *multifdReader) signalAnnouncement() {
	select {
	case r.announced <- struct{}{}:
	default:
	}
}

// announcePages returns once those pages are permitted.
func (r *multifdReader) announcePages(pageCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.announcedCount += uint64(pageCount)
	r.signalAnnouncement()
	for endCount := r.announcedCount; endCount > r.permittedCount; {
		r.permitted.Wait()
	}
}

// getAnnouncedCount returns the number of pages so far. Those of the guest's memory have been marked.
func (r *multifdReader) getAnnouncedCount() (uint64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err != nil {
		return 0, fmt.Errorf("read QEMU's multifd channel: %w", r.err)
	}
	return r.announcedCount, nil
}

// permitPages lets QEMU write pageCount pages in all. It withdraws no permission.
func (r *multifdReader) permitPages(pageCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.permittedCount = max(r.permittedCount, pageCount)
	r.permitted.Broadcast()
}

func (r *multifdReader) permitAllPages() { r.permitPages(math.MaxUint64) }

func (r *multifdReader) listChannels() []*multifdChannel {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.channels
}

// closeChannels fails a migration that still writes.
func (r *multifdReader) closeChannels() {
	for _, c := range r.listChannels() {
		_ = c.stopWriter.Close() // It may be closed already.
	}
	r.permitAllPages()
}

// waitUntilDrained returns once every packet that QEMU has written is read. QEMU must write no further one.
func (r *multifdReader) waitUntilDrained() error {
	r.permitAllPages()
	for _, c := range r.listChannels() {
		c.mutex.Lock()
		for !c.hasEnded && countUnreadBytes(uintptr(c.socket.socket)) > 0 {
			c.packetRead.Wait()
		}
		c.mutex.Unlock()
	}
	_, err := r.getAnnouncedCount()
	return err
}

// takeDevicePages returns the pages that have arrived since the last call, in ascending order.
func (r *multifdReader) takeDevicePages() []*devicePage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.permitted.Broadcast()
	defer clear(r.unsentPages)
	return slices.SortedFunc(maps.Values(r.unsentPages), func(first, second *devicePage) int {
		return cmp.Or(cmp.Compare(first.blockName, second.blockName), cmp.Compare(first.offset, second.offset))
	})
}
