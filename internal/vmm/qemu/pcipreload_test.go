package qemu

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyMappedDisksAndNICsArePreloaded(t *testing.T) {
	values := listBARValues([]pciDevice{
		{Slot: 1, ID: "disk0", Regions: []pciRegion{{Index: 0, Address: 0xc000}, {Index: 4, Address: 0x3_fe00_0000, Is64Bit: true}}},
		{Slot: 2, ID: "disk1", Regions: []pciRegion{{Index: 0, Address: -1}, {Index: 1, Address: 0xfe40_0000}}},
		{Slot: 4, ID: "disk3", Regions: []pciRegion{{Index: 0, Address: -1}, {Index: 1, Address: -1}}},
		{Slot: 3, ID: "disk2", Regions: []pciRegion{{Index: 0, Address: 0xc80}}},
		{Slot: 0x17, ID: "nic0", Regions: []pciRegion{{Index: 1, Address: 0xfebf_0000}}},
		{Slot: 0x1f, Regions: []pciRegion{{Index: 0, Address: 0xc100}}},
	})
	require.Equal(t, []barValue{{1, 0, 0xc000}, {1, 4, 0xfe00_0000}, {1, 5, 3}, {2, 1, 0xfe40_0000}, {0x17, 1, 0xfebf_0000}}, values)
	payload, err := binary.Append(nil, binary.LittleEndian, values)
	require.NoError(t, err)
	decoded, err := decodeBARValues(payload)
	require.NoError(t, err)
	require.Equal(t, values, decoded)
}

func TestPCIAddressesOfOtherRegistersAreRefused(t *testing.T) {
	for name, payload := range map[string][]byte{
		"host bridge": {0, 0, 0, 0, 0, 0}, "LPC bridge": {31, 0, 0, 0, 0, 0}, "no BAR": {1, pciBARCount, 0, 0, 0, 0}, "truncated": {1, 0, 0},
	} {
		_, err := decodeBARValues(payload)
		require.Error(t, err, name)
	}
}
