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
	pciBusShift        = 16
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
	Bridge  pciBridge `json:"pci_bridge"`
}

type pciRegion struct {
	Index uint8 `json:"bar"`
	// Address is negative while the region is unmapped.
	Address int64
	Is64Bit bool `json:"mem_type_64"`
}

// listBARValues returns the registers of the regions of disks and NICs that the guest has mapped.
// A disk may lack one: Linux finds I/O ports in the bridge's window for only eight.
func listBARValues(devices []pciDevice) (values []barValue) {
	for _, device := range devices {
		isVirtio := strings.HasPrefix(device.ID, diskIDPrefix) || strings.HasPrefix(device.ID, nicIDPrefix)
		regions := slices.DeleteFunc(slices.Clone(device.Regions), func(r pciRegion) bool { return r.Address < 0 })
		if !isVirtio || slices.ContainsFunc(regions, func(r pciRegion) bool { return r.Address < minDevicePort || r.Index >= pciBARCount }) {
			continue
		}
		for _, region := range regions {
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
	if err := o.sendChunk(chunkPCIAddresses, payload); err != nil || !slices.Contains(o.optionalKinds, chunkPCIBridge) {
		return err
	}
	if payload, err = encodeBridge(buses[0].Devices); err != nil || payload == nil {
		return err
	}
	return o.sendChunk(chunkPCIBridge, payload)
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

// configWrite sets a register of a device's configuration space.
type configWrite struct {
	bus, slot, register uint8
	size                rune
	value               uint32
}

// listBARWrites enables each device after its last register.
func listBARWrites(bus uint8, values []barValue) (writes []configWrite) {
	for index, bar := range values {
		writes = append(writes, configWrite{bus, bar.Slot, pciFirstBAR + 4*bar.Index, portDoubleWord, bar.Value})
		if index == len(values)-1 || values[index+1].Slot != bar.Slot {
			writes = append(writes, configWrite{bus, bar.Slot, pciCommandRegister, portWord, pciCommandEnabled})
		}
	}
	return writes
}

// loadPCIAddresses takes the payload of chunkPCIAddresses.
func (i *instance) loadPCIAddresses(payload []byte) error {
	values, err := decodeBARValues(payload)
	if err != nil {
		return err
	}
	return i.applyConfigWrites(listBARWrites(0, values))
}

// loadPCIBridge takes the payload of chunkPCIBridge.
func (i *instance) loadPCIBridge(payload []byte) error {
	writes, err := decodeBridge(payload)
	if err != nil {
		return err
	}
	return i.applyConfigWrites(writes)
}

func (i *instance) applyConfigWrites(writes []configWrite) error {
	ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
	defer cancel()
	for _, write := range writes {
		address := pciEnableBit | uint64(write.bus)<<pciBusShift | uint64(write.slot)<<pciSlotShift | uint64(write.register)
		if err := cmp.Or(i.writePort(ctx, portDoubleWord, pciAddressPort, address), i.writePort(ctx, write.size, pciDataPort, uint64(write.value))); err != nil {
			return fmt.Errorf("map the device in slot %d of PCI bus %d: %w", write.slot, write.bus, err)
		}
	}
	return i.writePort(ctx, portDoubleWord, pciAddressPort, 0)
}
