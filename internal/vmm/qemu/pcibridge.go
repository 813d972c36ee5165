package qemu

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// The registers of a PCI-to-PCI bridge.
const (
	bridgeBusNumbersRegister         = 0x18
	bridgeIOWindowRegister           = 0x1c
	bridgeMemoryWindowRegister       = 0x20
	bridgePrefetchableWindowRegister = 0x24
	bridgePrefetchableBaseRegister   = 0x28
	bridgePrefetchableLimitRegister  = 0x2c
)

// pciBridge is a part of the result of query-pci.
type pciBridge struct {
	Bus struct {
		Secondary    uint8
		IO           pciWindow `json:"io_range"`
		Memory       pciWindow `json:"memory_range"`
		Prefetchable pciWindow `json:"prefetchable_range"`
	}
	Devices []pciDevice
}

// pciWindow is closed if Base is above Limit.
type pciWindow struct{ Base, Limit int64 }

// encodeMemoryWindow returns the register with bits 20 to 31 of both ends.
func (w pciWindow) encodeMemoryWindow() uint32 {
	return uint32(w.Base>>16&0xfff0 | w.Limit&0xfff0_0000)
}

// bridgeRegisters begins chunkPCIBridge, in little-endian order.
type bridgeRegisters struct {
	BusNumber                                   uint8
	IOWindow                                    uint16
	MemoryWindow, PrefetchableWindow            uint32
	PrefetchableBaseHigh, PrefetchableLimitHigh uint32
}

// encodeBridge returns the payload of chunkPCIBridge, or nil if the guest has mapped no attached disk.
func encodeBridge(rootDevices []pciDevice) ([]byte, error) {
	index := slices.IndexFunc(rootDevices, func(device pciDevice) bool { return device.ID == diskBridgeID })
	if index < 0 {
		return nil, nil
	}
	bus, values := rootDevices[index].Bridge.Bus, listBARValues(rootDevices[index].Bridge.Devices)
	if bus.Secondary == 0 || len(values) == 0 {
		return nil, nil
	}
	payload, err := binary.Append(nil, binary.LittleEndian, bridgeRegisters{
		BusNumber: bus.Secondary, IOWindow: uint16(bus.IO.Base>>8&0xf0 | bus.IO.Limit&0xf000),
		MemoryWindow: bus.Memory.encodeMemoryWindow(), PrefetchableWindow: bus.Prefetchable.encodeMemoryWindow(),
		PrefetchableBaseHigh: uint32(bus.Prefetchable.Base >> 32), PrefetchableLimitHigh: uint32(bus.Prefetchable.Limit >> 32),
	})
	if err != nil {
		return nil, err
	}
	return binary.Append(payload, binary.LittleEndian, values)
}

// decodeBridge returns the writes for the payload of chunkPCIBridge. The windows open last, so QEMU rebuilds the guest's address spaces once.
func decodeBridge(payload []byte) ([]configWrite, error) {
	var bridge bridgeRegisters
	headerBytes, err := binary.Decode(payload, binary.LittleEndian, &bridge)
	if err != nil || bridge.BusNumber == 0 {
		return nil, fmt.Errorf("the %d bytes of a PCI bridge lack its windows or its bus number", len(payload))
	}
	values, err := decodeBARValues(payload[headerBytes:])
	if err != nil {
		return nil, err
	}
	writes := []configWrite{
		{0, diskBridgeSlot, bridgeBusNumbersRegister, portDoubleWord, uint32(bridge.BusNumber)<<16 | uint32(bridge.BusNumber)<<8},
		{0, diskBridgeSlot, bridgeIOWindowRegister, portWord, uint32(bridge.IOWindow)},
		{0, diskBridgeSlot, bridgeMemoryWindowRegister, portDoubleWord, bridge.MemoryWindow},
		{0, diskBridgeSlot, bridgePrefetchableWindowRegister, portDoubleWord, bridge.PrefetchableWindow},
		{0, diskBridgeSlot, bridgePrefetchableBaseRegister, portDoubleWord, bridge.PrefetchableBaseHigh},
		{0, diskBridgeSlot, bridgePrefetchableLimitRegister, portDoubleWord, bridge.PrefetchableLimitHigh},
	}
	writes = append(writes, listBARWrites(bridge.BusNumber, values)...)
	return append(writes, configWrite{0, diskBridgeSlot, pciCommandRegister, portWord, pciCommandEnabled}), nil
}
