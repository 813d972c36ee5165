package spec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/virtqueue"
)

func newConfig(memoryBytes, diskBytes uint64) *Config {
	return &Config{
		DiskSockets: []string{"disk.sock"},
		Machine: Machine{
			MemoryBytes: memoryBytes,
			Disks:       []Disk{{SizeBytes: diskBytes, QueueCount: 8, QueueDepth: 128}},
			Workload:    Workload{Access: AccessUniform, BlockSizes: []BlockSize{{SizeBytes: BlockBytes, Weight: 1}}},
		},
	}
}

// requireValidLayout checks that the areas are in order, disjoint and sufficient.
func requireValidLayout(t *testing.T, machine *Machine) *Layout {
	layout, err := NewLayout(machine)
	require.NoError(t, err)
	areas := []Area{layout.Registers, layout.BufferBitmap}
	for index, disk := range layout.Disks {
		for _, ring := range disk.Rings {
			areas = append(areas, Area{ring.DescriptorAddress, virtqueue.GetLayoutBytes(ring.Size)})
		}
		areas = append(areas, Area{disk.SlotsAddress, machine.Disks[index].GetSlotCount() * SlotBytes}, disk.WrittenBitmap)
		require.GreaterOrEqual(t, disk.WrittenBitmap.SizeBytes*8<<disk.GranuleShift, machine.Disks[index].GetBlockCount())
	}
	var end uint64
	for _, area := range append(areas, layout.Buffers, layout.Data) {
		require.True(t, area.Address >= end && area.SizeBytes > 0, "%+v follows address %d", area, end)
		end = area.Address + area.SizeBytes
	}
	require.Equal(t, machine.MemoryBytes, end)
	require.GreaterOrEqual(t, layout.BufferBitmap.SizeBytes*8*PageBytes, layout.Buffers.SizeBytes)
	return layout
}

func TestSmallGuestHasBuffersForFullQueues(t *testing.T) {
	for _, diskBytes := range []uint64{BlockBytes, 64 << 20, 1 << 40} {
		layout := requireValidLayout(t, &newConfig(8<<20, diskBytes).Machine)
		require.EqualValues(t, 1024*PageBytes, layout.Buffers.SizeBytes)
		require.Equal(t, diskBytes == 1<<40, layout.Disks[0].GranuleShift > 0)
		require.Less(t, layout.BufferBitmap.Address+layout.BufferBitmap.SizeBytes, uint64(PageBytes))
	}
}

func TestConfigRoundTripAndVersion(t *testing.T) {
	config := newConfig(8<<20, 1<<20)
	encoded, err := config.Encode()
	require.NoError(t, err)
	decoded, err := DecodeConfig(encoded)
	require.NoError(t, err)
	require.Equal(t, config, decoded)
	_, err = DecodeConfig(bytes.Replace(encoded, []byte(`"version":1`), []byte(`"version":2`), 1))
	require.ErrorContains(t, err, "version 2")
	config.DiskSockets = nil
	require.ErrorContains(t, config.Validate(), "0 disk sockets")
}

func FuzzConfig(f *testing.F) {
	for _, config := range []*Config{newConfig(8<<20, 1<<20), newConfig(400<<10, 1<<50)} {
		encoded, err := config.Encode()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if config, err := DecodeConfig(encoded); err == nil {
			requireValidLayout(t, &config.Machine)
		}
	})
}
