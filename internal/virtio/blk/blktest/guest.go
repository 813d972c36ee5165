package blktest

import (
	"errors"
	"fmt"
	"slices"

	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/virtio/virtqueue"
)

const (
	// MaxBoundaries bounds Request.Boundaries.
	MaxBoundaries = 8

	cursorBytes = 64
	tableBytes  = (MaxBoundaries + 2) * virtqueue.DescriptorBytes
	// segmentGapBytes keeps segments apart and unaligned.
	segmentGapBytes   = 3
	slotOverheadBytes = 320
	unwrittenByte     = 0xee
)

// GuestConfig sizes a Guest.
type GuestConfig struct {
	QueueCount int
	QueueSize  int
	// MaxDataBytes bounds the payload of one request.
	MaxDataBytes int
	// Features selects event index. Requests always use indirect descriptors.
	Features uint64
	// FirstIndex is the initial value of all ring indexes.
	FirstIndex uint16
}

func (c GuestConfig) getQueueBytes() uint64 {
	return virtqueue.GetLayoutBytes(uint16(c.QueueSize)) + cursorBytes
}

// GetMemoryBytes returns the size of the guest's memory.
func (c GuestConfig) GetMemoryBytes() int {
	return c.QueueCount * (int(c.getQueueBytes()) + c.QueueSize*(slotOverheadBytes+c.MaxDataBytes))
}

// Request is one virtio-blk request and, after Guest.Reap, its result.
type Request struct {
	Queue  int
	Type   virtioblk.RequestType
	Sector uint64
	// Data follows the header. ReadBytes precede the status.
	Data      []byte
	ReadBytes int
	// Boundaries are ascending offsets at which the request's bytes, readable
	// then writable, are split into descriptors.
	Boundaries []int

	Head         uint16
	IsDone       bool
	Status       virtioblk.Status
	WrittenBytes uint32
	ReadData     []byte

	readable, writable []virtqueue.Segment
}

// NewRead returns a read of length bytes at a byte offset.
func NewRead(queue int, offset uint64, length int) *Request {
	return &Request{Queue: queue, Type: virtioblk.TypeRead, Sector: offset / virtioblk.SectorBytes, ReadBytes: length}
}

// NewWrite returns a write of data at a byte offset.
func NewWrite(queue int, offset uint64, data []byte) *Request {
	return &Request{Queue: queue, Type: virtioblk.TypeWrite, Sector: offset / virtioblk.SectorBytes, Data: data}
}

// NewZero returns a discard or a write-zeroes request for length bytes at a byte offset.
func NewZero(queue int, requestType virtioblk.RequestType, offset, length uint64, flags uint32) *Request {
	data := make([]byte, virtioblk.SectorRangeBytes)
	virtioblk.SectorRange{Sector: offset / virtioblk.SectorBytes, SectorCount: uint32(length / virtioblk.SectorBytes), Flags: flags}.Encode(data)
	return &Request{Queue: queue, Type: requestType, Data: data}
}

// Guest is a virtio-blk driver that checks exactly-once completion. It is not
// safe for concurrent use.
type Guest struct {
	Config  GuestConfig
	Bytes   []byte
	Memory  *guestmem.Memory
	Drivers []*virtqueue.Driver
	// pending is indexed by queue and head.
	pending [][]*Request
}

// NewGuest starts a driver in bytes, which are config.GetMemoryBytes() zeroes.
func NewGuest(config GuestConfig, bytes []byte) (*Guest, error) {
	g := &Guest{Config: config}
	if err := g.MoveMemory(bytes); err != nil {
		return nil, err
	}
	for _, driver := range g.Drivers {
		driver.SetIndexes(config.FirstIndex)
		g.pending = append(g.pending, make([]*Request, config.QueueSize))
	}
	return g, nil
}

// MoveMemory copies the guest's memory to bytes and continues there.
func (g *Guest) MoveMemory(bytes []byte) error {
	copy(bytes, g.Bytes)
	g.Bytes, g.Memory, g.Drivers = bytes, guestmem.Wrap(bytes), nil
	for queue := range uint64(g.Config.QueueCount) {
		address := queue * g.Config.getQueueBytes()
		layout := virtqueue.NewLayout(address+cursorBytes, uint16(g.Config.QueueSize))
		driver, err := virtqueue.NewDriver(g.Memory, layout, address, g.Config.Features&virtqueue.FeatureEventIndex != 0)
		if err != nil {
			return err
		}
		g.Drivers = append(g.Drivers, driver)
	}
	return nil
}

// GetStartConfig returns a start of all queues that offers used.idx as each
// base and ignores interrupts.
func (g *Guest) GetStartConfig() blk.StartConfig {
	config := blk.StartConfig{Memory: g.Memory, Features: g.Config.Features, Interrupt: func(int) {}}
	for index, driver := range g.Drivers {
		config.Queues = append(config.Queues, blk.QueueConfig{Index: index, Layout: driver.GetLayout(), Base: driver.GetUsedIndex()})
	}
	return config
}

// HasFreeSlot reports whether queue can take another request.
func (g *Guest) HasFreeSlot(queue int) bool { return slices.Contains(g.pending[queue], nil) }

// Submit publishes request at the lowest free head and reports whether the
// device asked for a kick.
func (g *Guest) Submit(request *Request) (needsKick bool, err error) {
	head := slices.Index(g.pending[request.Queue], nil)
	if head < 0 || len(request.Data)+request.ReadBytes > g.Config.MaxDataBytes || len(request.Boundaries) > MaxBoundaries {
		return false, fmt.Errorf("queue %d is full, or the request exceeds a slot", request.Queue)
	}
	readableBytes := virtioblk.HeaderBytes + len(request.Data)
	contents := slices.Repeat([]byte{unwrittenByte}, readableBytes+request.ReadBytes+1)
	virtioblk.Header{Type: request.Type, Sector: request.Sector}.Encode(contents)
	copy(contents[virtioblk.HeaderBytes:], request.Data)

	slotIndex := request.Queue*g.Config.QueueSize + head
	tableAddress := uint64(g.Config.QueueCount)*g.Config.getQueueBytes() + uint64(slotIndex*(slotOverheadBytes+g.Config.MaxDataBytes))
	boundaries := append([]int{readableBytes, len(contents)}, request.Boundaries...)
	slices.Sort(boundaries)
	address, start := tableAddress+tableBytes, 0
	for _, end := range boundaries {
		segment := virtqueue.Segment{Address: address, Length: uint32(copy(g.Bytes[address:], contents[start:end]))}
		if start < readableBytes {
			request.readable = append(request.readable, segment)
		} else {
			request.writable = append(request.writable, segment)
		}
		address, start = address+uint64(segment.Length)+segmentGapBytes, end
	}
	driver := g.Drivers[request.Queue]
	if err := driver.AddIndirect(uint16(head), tableAddress, request.readable, request.writable); err != nil {
		return false, err
	}
	request.Head, g.pending[request.Queue][head] = uint16(head), request
	return driver.Publish(), nil
}

// OverwriteData replaces the payload of a submitted write in guest memory.
func (g *Guest) OverwriteData(request *Request, data []byte) {
	contents := slices.Concat(g.readSegments(request.readable)[:virtioblk.HeaderBytes], data)
	for _, segment := range request.readable {
		contents = contents[copy(g.Bytes[segment.Address:][:segment.Length], contents):]
	}
}

// OverwriteHeader replaces the header of a submitted request that has no Boundaries.
func (g *Guest) OverwriteHeader(request *Request, header virtioblk.Header) {
	header.Encode(g.Bytes[request.readable[0].Address:])
}

func (g *Guest) readSegments(segments []virtqueue.Segment) []byte {
	var contents []byte
	for _, segment := range segments {
		contents = append(contents, g.Bytes[segment.Address:][:segment.Length]...)
	}
	return contents
}

// ErrDuplicateCompletion reports a used element for a head that is not pending.
var ErrDuplicateCompletion = errors.New("a request completed that is not pending")

// Reap returns the new completions of all queues and enables interrupts.
func (g *Guest) Reap() ([]*Request, error) {
	var completed []*Request
	for queue, driver := range g.Drivers {
		for driver.EnableInterrupts() {
			element, _ := driver.PopUsed()
			if int(element.Head) >= g.Config.QueueSize || g.pending[queue][element.Head] == nil {
				return completed, fmt.Errorf("queue %d, head %d: %w", queue, element.Head, ErrDuplicateCompletion)
			}
			request := g.pending[queue][element.Head]
			g.pending[queue][element.Head] = nil
			contents := g.readSegments(request.writable)
			request.IsDone, request.WrittenBytes = true, element.WrittenBytes
			request.ReadData, request.Status = contents[:request.ReadBytes], virtioblk.Status(contents[request.ReadBytes])
			completed = append(completed, request)
		}
	}
	return completed, nil
}
