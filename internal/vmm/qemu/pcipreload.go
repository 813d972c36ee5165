package qemu

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// The load of a device whose address ranges differ from the destination's makes QEMU rebuild all its address
// spaces, inside the pause. So the destination maps the disks and NICs before pre-copy, as a firmware would.
// The load still overwrites every register. See journal/decisions/qemu-device-pause.md.
const (
	pciEnableBit       = 1 << 31
	pciSlotShift       = 11
	pciSlotCount       = 32
	pciCommandRegister = 0x04
	pciFirstBAR        = 0x10
	pciBARCount        = 6
	// pciCommandEnabled decodes I/O and memory ranges, and permits DMA. Without the last, QEMU would disable the device beyond the load.
	pciCommandEnabled = 0x7
	// minDevicePort keeps a device from covering pciAddressPort, and so from getting the later writes.
	minDevicePort = 0x1000
)

// barValue is an entry of chunkPCIAddresses, in little-endian order. Those of a slot are consecutive.
type barValue struct {
	Slot, Index uint8
	Value       uint32
}

var barValueBytes = binary.Size(barValue{})

// pciDevice is a part of the result of query-pci.
type pciDevice struct {
	Slot    uint8
	ID      string `json:"qdev_id"`
	Regions []pciRegion
}

type pciRegion struct {
	Index uint8 `json:"bar"`
	// Address is negative while the region is unmapped.
	Address int64
	Is64Bit bool `json:"mem_type_64"`
}

// listBARValues returns the registers of the disks and NICs that the guest has mapped completely.
func listBARValues(devices []pciDevice) (values []barValue) {
	for _, device := range devices {
		isVirtio := strings.HasPrefix(device.ID, diskIDPrefix) || strings.HasPrefix(device.ID, nicIDPrefix)
		if !isVirtio || slices.ContainsFunc(device.Regions, func(r pciRegion) bool { return r.Address < minDevicePort || r.Index >= pciBARCount }) {
			continue
		}
		for _, region := range device.Regions {
			values = append(values, barValue{device.Slot, region.Index, uint32(region.Address)})
			if region.Is64Bit {
				values = append(values, barValue{device.Slot, region.Index + 1, uint32(region.Address >> 32)})
			}
		}
	}
	return values
}

// sendPCIAddresses precedes pre-copy. A later change by the guest only costs that device's time in the pause.
func (o *outgoing) sendPCIAddresses(ctx context.Context) error {
	var buses []struct{ Devices []pciDevice }
	if err := o.instance.qmp.execute(ctx, "query-pci", nil, &buses); err != nil || len(buses) == 0 {
		return err
	}
	payload, err := binary.Append(nil, binary.LittleEndian, listBARValues(buses[0].Devices))
	if err != nil {
		return err
	}
	return o.sendChunk(chunkPCIAddresses, payload)
}

func decodeBARValues(payload []byte) ([]barValue, error) {
	values := make([]barValue, len(payload)/barValueBytes)
	_, err := binary.Decode(payload, binary.LittleEndian, values)
	if err != nil || len(payload)%barValueBytes != 0 || len(values) > pciSlotCount*pciBARCount ||
		slices.ContainsFunc(values, func(v barValue) bool { return v.Slot == 0 || v.Slot >= pciSlotCount-1 || v.Index >= pciBARCount }) {
		return nil, fmt.Errorf("the %d bytes of PCI addresses are no list of registers of disks and NICs", len(payload))
	}
	return values, nil
}

// loadPCIAddresses takes the payload of chunkPCIAddresses.
func (i *instance) loadPCIAddresses(payload []byte) error {
	values, err := decodeBARValues(payload)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
	defer cancel()
	writeRegister := func(slot, register uint8, size rune, value uint32) error {
		address := pciEnableBit | uint64(slot)<<pciSlotShift | uint64(register)
		return cmp.Or(i.writePort(ctx, portDoubleWord, pciAddressPort, address), i.writePort(ctx, size, pciDataPort, uint64(value)))
	}
	for index, bar := range values {
		err := writeRegister(bar.Slot, pciFirstBAR+4*bar.Index, portDoubleWord, bar.Value)
		if err == nil && (index == len(values)-1 || values[index+1].Slot != bar.Slot) {
			err = writeRegister(bar.Slot, pciCommandRegister, portWord, pciCommandEnabled)
		}
		if err != nil {
			return fmt.Errorf("map the device in PCI slot %d: %w", bar.Slot, err)
		}
	}
	return i.writePort(ctx, portDoubleWord, pciAddressPort, 0)
}
