package qemu

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/knownissue"
)

func TestDiskBehindTheBridgeIsPreloaded(t *testing.T) {
	const rootDiskAddress, attachedDiskAddress = 0xfebf_0000, 0xfe60_0000
	// These are the devices of the root bus in the result of query-pci.
	encoded := fmt.Sprintf(`[
		{"bus": 0, "slot": 1, "qdev_id": "disk0", "regions": [{"bar": 1, "type": "memory", "address": %d, "size": 4096}]},
		{"bus": 0, "slot": %d, "qdev_id": %q, "regions": [], "pci_bridge": {
			"bus": {"number": 0, "secondary": 1, "subordinate": 1, "memory_range": {"base": %[4]d, "limit": %d}},
			"devices": [{"bus": 1, "slot": 1, "qdev_id": "disk1", "regions": [{"bar": 1, "type": "memory", "address": %[4]d, "size": 4096}]}]
		}}
	]`, rootDiskAddress, diskBridgeSlot, diskBridgeID, attachedDiskAddress, attachedDiskAddress+4<<20-1)
	var devices []pciDevice
	require.NoError(t, json.Unmarshal([]byte(encoded), &devices))
	var addresses []uint32
	for _, bar := range listBARValues(devices) {
		addresses = append(addresses, bar.Value)
	}
	require.Contains(t, addresses, uint32(rootDiskAddress))

	var violation error
	if !slices.Contains(addresses, attachedDiskAddress) {
		violation = fmt.Errorf("the destination maps %#x before the pause, expected also the attached disk at %#x", addresses, uint32(attachedDiskAddress))
	}
	knownissue.ExpectFailure(t, "attached-disks-long-pause", violation)
}
