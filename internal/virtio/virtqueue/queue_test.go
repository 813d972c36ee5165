package virtqueue_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/virtqueue"
)

const (
	queueSize     = 4
	cursorAddress = 256
	tableAddress  = 320
	dataAddress   = 512
	memoryBytes   = 1024
)

var layout = virtqueue.NewLayout(0, queueSize)

func newQueue(t *testing.T, bytes []byte, hasEventIndex bool) (*virtqueue.Driver, *virtqueue.Device) {
	driver, err := virtqueue.NewDriver(guestmem.Wrap(bytes), layout, cursorAddress, hasEventIndex)
	require.NoError(t, err)
	device, err := virtqueue.NewDevice(guestmem.Wrap(bytes), layout, hasEventIndex)
	require.NoError(t, err)
	return driver, device
}

func TestRingsHaveTheLayoutOfTheSpecification(t *testing.T) {
	bytes := make([]byte, memoryBytes)
	driver, device := newQueue(t, bytes, true)
	driver.AddDirect([]uint16{3, 1}, []virtqueue.Segment{{dataAddress, 7}}, []virtqueue.Segment{{dataAddress + 8, 9}})
	require.True(t, driver.Publish())
	head, isAvailable, err := device.PeekHead()
	require.True(t, isAvailable, err)
	device.ConsumeHead()
	_, isAvailable, err = device.PeekHead()
	require.False(t, isAvailable, err)
	device.AddUsed(head, 9)
	require.False(t, driver.HasUsed())
	device.PublishUsed()
	element, _ := driver.PopUsed()
	require.Equal(t, virtqueue.UsedElement{Head: 3, WrittenBytes: 9}, element)
	require.False(t, driver.EnableInterrupts())

	require.Equal(t, []byte{1: 2, 8: 7, 12: virtqueue.FlagNext, 14: 1, 15: 0}, bytes[48:64], "descriptor 3")
	require.Equal(t, []byte{2: 1, 4: 3, 4 + 2*queueSize: 1}, bytes[layout.AvailableAddress:][:5+2*queueSize])
	require.Equal(t, []byte{2: 1, 4: 3, 8: 9, 4 + 8*queueSize: 1}, bytes[layout.UsedAddress:][:5+8*queueSize])
}

func TestDirectDescriptorsMayPrecedeAnIndirectTable(t *testing.T) {
	bytes := make([]byte, memoryBytes)
	driver, device := newQueue(t, bytes, false)
	driver.SetDescriptor(0, virtqueue.Descriptor{Address: dataAddress, Length: 2, Flags: virtqueue.FlagNext, Next: 2})
	require.NoError(t, driver.AddIndirect(2, tableAddress, []virtqueue.Segment{{dataAddress + 10, 2}, {dataAddress, 0}}, []virtqueue.Segment{{dataAddress + 20, 1}, {dataAddress + 30, 2}}))
	copy(bytes[dataAddress:], "ab........cd")
	var chain virtqueue.Chain
	require.NoError(t, device.ReadChain(0, &chain))
	require.Equal(t, []uint64{4, 3}, []uint64{chain.ReadableBytes, chain.WritableBytes})

	require.NoError(t, device.CopyToChain(&chain, 4, []byte("efg")))
	contents := make([]byte, 6)
	require.NoError(t, device.CopyFromChain(&chain, 1, contents))
	require.Equal(t, "bcdefg", string(contents))
	require.Equal(t, "fg", string(bytes[dataAddress+30:][:2]))
	require.ErrorContains(t, device.CopyToChain(&chain, 3, []byte("x")), "not device-writable")
	require.ErrorContains(t, device.CopyToChain(&chain, 6, []byte("xy")), "beyond the end")
}

func TestMalformedChainsAreRefused(t *testing.T) {
	const next, write, indirect = virtqueue.FlagNext, virtqueue.FlagWrite, virtqueue.FlagIndirect
	for expected, descriptors := range map[string][]virtqueue.Descriptor{
		"outside a table of 4":   {{Flags: next, Next: queueSize}},
		"outside a table of 1":   {{Address: 16, Length: 16, Flags: indirect}, {Flags: next, Next: 1}},
		"has a loop":             {{Flags: next, Next: 1}, {Flags: next}},
		"follows a writable one": {{Flags: next | write, Next: 1}, {}},
		"outside guest memory":   {{Address: memoryBytes - 1, Length: 2}},
		"contains an indirect":   {{Length: 16, Flags: indirect}},
		"INDIRECT and the NEXT":  {{Length: 16, Flags: indirect | next}},
		"table length 24":        {{Length: 24, Flags: indirect}},
		"exceed their memory":    {{Length: 2 * memoryBytes, Flags: indirect}},
	} {
		driver, device := newQueue(t, make([]byte, memoryBytes), false)
		for index, descriptor := range descriptors {
			driver.SetDescriptor(uint16(index), descriptor)
		}
		require.ErrorContains(t, device.ReadChain(0, &virtqueue.Chain{}), expected)
	}
}

func TestInvalidLayoutsAreRefused(t *testing.T) {
	for expected, invalid := range map[string]virtqueue.Layout{
		"queue size 3":     {Size: 3},
		"descriptor table": {Size: 128},
		"not aligned":      {Size: 4, AvailableAddress: 1},
		"used ring":        {Size: 4, UsedAddress: memoryBytes - 8},
	} {
		_, err := virtqueue.NewDevice(guestmem.Wrap(make([]byte, memoryBytes)), invalid, true)
		require.ErrorContains(t, err, expected)
	}
}

func TestEventIndexSuppressesKicksUntilTheDeviceCatchesUp(t *testing.T) {
	driver, device := newQueue(t, make([]byte, memoryBytes), true)
	var kicks []bool
	for range 2 {
		for head := range uint16(2) {
			driver.AddHead(head)
			kicks = append(kicks, driver.Publish())
		}
		for _, isAvailable, _ := device.PeekHead(); isAvailable; _, isAvailable, _ = device.PeekHead() {
			device.ConsumeHead()
		}
	}
	require.Equal(t, []bool{true, false, true, false}, kicks)
}

// Each side sleeps unless it is notified, so one lost notification is a stall.
// The run is at depth 1 and crosses the 16-bit wrap.
func TestNoNotificationIsLostWhileSuppressionToggles(t *testing.T) {
	for _, hasEventIndex := range []bool{false, true} {
		driver, device := newQueue(t, make([]byte, memoryBytes), hasEventIndex)
		kicks, interrupts := make(chan struct{}, 1), make(chan struct{}, 1)
		notify := func(channel chan struct{}, isNeeded bool) {
			if isNeeded && len(channel) == 0 {
				channel <- struct{}{}
			}
		}
		go func() {
			for range kicks {
				for head, isAvailable, _ := device.PeekHead(); isAvailable; head, isAvailable, _ = device.PeekHead() {
					device.ConsumeHead()
					device.AddUsed(head, 0)
					device.PublishUsed()
					notify(interrupts, device.NeedsInterrupt())
				}
			}
		}()
		for index := range 70_000 {
			driver.DisableInterrupts()
			driver.AddHead(0)
			notify(kicks, driver.Publish())
			for spinCount := index % 256; spinCount > 0 && !driver.HasUsed(); {
				spinCount--
			}
			for !driver.EnableInterrupts() {
				select {
				case <-interrupts:
				case <-time.After(time.Minute):
					t.Fatalf("request %d stalled, event index %v", index, hasEventIndex)
				}
			}
			driver.PopUsed()
		}
		close(kicks)
	}
}

func FuzzReadChain(f *testing.F) {
	seed := make([]byte, 48)
	virtqueue.Descriptor{Address: 16, Length: 32, Flags: virtqueue.FlagIndirect}.Encode(seed)
	virtqueue.Descriptor{Address: dataAddress, Length: 16, Flags: virtqueue.FlagNext, Next: 1}.Encode(seed[16:])
	virtqueue.Descriptor{Address: dataAddress, Length: 1, Flags: virtqueue.FlagWrite}.Encode(seed[32:])
	f.Add(seed, uint16(0))
	f.Add(binary.LittleEndian.AppendUint64(slices.Clone(seed), 1<<63), uint16(3))
	f.Fuzz(func(t *testing.T, contents []byte, head uint16) {
		bytes := make([]byte, memoryBytes)
		copy(bytes, contents)
		_, device := newQueue(t, bytes, true)
		var chain virtqueue.Chain
		if device.ReadChain(head, &chain) != nil {
			return
		}
		require.LessOrEqual(t, len(chain.Segments), virtqueue.MaxChainDescriptors)
		require.NoError(t, device.CopyFromChain(&chain, 0, make([]byte, chain.ReadableBytes)))
		require.NoError(t, device.CopyToChain(&chain, chain.ReadableBytes, make([]byte, chain.WritableBytes)))
	})
}
