package qemu

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodeTestBridge takes the bus number and the devices of the bridge in a result of query-pci.
func encodeTestBridge(t *testing.T, busNumber int, encodedDevices string) []byte {
	encoded := fmt.Sprintf(`[
		{"bus": 0, "slot": 1, "qdev_id": "disk0", "regions": [{"bar": 1, "type": "memory", "address": 4273930240, "size": 4096}]},
		{"bus": 0, "slot": %d, "qdev_id": %q, "regions": [], "pci_bridge": {
			"bus": {"number": 0, "secondary": %d, "subordinate": %[3]d, "io_range": {"base": %d, "limit": %d},
				"memory_range": {"base": %d, "limit": %d}, "prefetchable_range": {"base": %d, "limit": %d}},
			"devices": [%s]
		}}
	]`, diskBridgeSlot, diskBridgeID, busNumber, 0xc000, 0xcfff, 0xfe60_0000, 0xfe9f_ffff, 0x3_8000_0000, 0x4_001f_ffff, encodedDevices)
	var devices []pciDevice
	require.NoError(t, json.Unmarshal([]byte(encoded), &devices))
	payload, err := encodeBridge(devices)
	require.NoError(t, err)
	return payload
}

var attachedDisk = fmt.Sprintf(`{"slot": 3, "qdev_id": "disk1", "regions": [{"bar": 1, "address": %d}, {"bar": 4, "address": %d, "mem_type_64": true}]}`, 0xfe60_0000, 0x3_8000_4000)

func TestDiskBehindTheBridgeIsPreloaded(t *testing.T) {
	writes, err := decodeBridge(encodeTestBridge(t, 2, attachedDisk))
	require.NoError(t, err)
	require.Equal(t, []configWrite{
		{0, diskBridgeSlot, 0x18, portDoubleWord, 0x02_02_00},
		{0, diskBridgeSlot, 0x1c, portWord, 0xc0_c0},
		{0, diskBridgeSlot, 0x20, portDoubleWord, 0xfe90_fe60},
		{0, diskBridgeSlot, 0x24, portDoubleWord, 0x0010_8000},
		{0, diskBridgeSlot, 0x28, portDoubleWord, 3},
		{0, diskBridgeSlot, 0x2c, portDoubleWord, 4},
		{2, 3, 0x14, portDoubleWord, 0xfe60_0000},
		{2, 3, 0x20, portDoubleWord, 0x8000_4000},
		{2, 3, 0x24, portDoubleWord, 3},
		{2, 3, 0x04, portWord, 7},
		{0, diskBridgeSlot, 0x04, portWord, 7},
	}, writes)
}

func TestEmptyOrUnnumberedBridgeIsNotPreloaded(t *testing.T) {
	require.Nil(t, encodeTestBridge(t, 1, ""))
	require.Nil(t, encodeTestBridge(t, 0, attachedDisk))
}

func TestInvalidBridgeIsRefused(t *testing.T) {
	valid := encodeTestBridge(t, 1, attachedDisk)
	for name, payload := range map[string][]byte{"root bus": append([]byte{0}, valid[1:]...), "no windows": valid[:5], "truncated": valid[:len(valid)-1]} {
		_, err := decodeBridge(payload)
		require.Error(t, err, name)
	}
}
