package qemu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// SeaBIOS leaves the ACPI registers unmapped after a resume from RAM. The guest's system then calls the
// method _WAK, which maps them without an agent. restoreACPIRegisters serves a guest that has booted without it.

// bridgePath is \_SB.PCI0.SF8, QEMU's LPC bridge, as the start of a name with 4 segments.
const bridgePath = "\\/\x04_SB_PCI0SF8_"

// Opcodes and operands of ACPI's machine language.
const (
	amlDoubleWord, amlPackage, amlMethod, amlStore, amlReturn = 0x0c, 0x12, 0x14, 0x70, 0xa4
	amlExtension, amlRegion, amlField                         = 0x5b, 0x80, 0x81
	amlSystemIO, amlPCIConfig                                 = 1, 2
)

func encodeInteger(value uint32) []byte {
	return binary.LittleEndian.AppendUint32([]byte{amlDoubleWord}, value)
}

// encodeBlock prepends the length of parts, which must be under 63 bytes.
func encodeBlock(parts ...[]byte) []byte {
	contents := slices.Concat(parts...)
	return append([]byte{byte(1 + len(contents))}, contents...)
}

// encodeWakeTable returns an SSDT without its header.
func encodeWakeTable() (table []byte) {
	var stores []byte
	for index, register := range []struct {
		space, sizeBytes byte
		address, value   uint32
	}{
		{amlPCIConfig, 2, acpiBaseRegister & 0xff, acpiBasePort | 1},
		{amlPCIConfig, 1, acpiControlRegister & 0xff, acpiDecodeBit},
		// QEMU records a wake-up as a press of the button, which the guest could not clear.
		{amlSystemIO, 2, acpiStatusPort, powerButtonBit},
		// Linux enables its events before it calls _WAK, so that write has been lost.
		{amlSystemIO, 1, gpeEnablePort, pciHotplugBit},
	} {
		regionName, fieldName := fmt.Append(nil, bridgePath, "DLR", index), fmt.Append(nil, "DLF", index)
		table = slices.Concat(table,
			[]byte{amlExtension, amlRegion}, regionName, []byte{register.space}, encodeInteger(register.address), encodeInteger(uint32(register.sizeBytes)),
			// The access types of a byte and of a word equal their sizes.
			[]byte{amlExtension, amlField}, encodeBlock(regionName, []byte{register.sizeBytes}, fieldName, []byte{8 * register.sizeBytes}))
		stores = slices.Concat(stores, []byte{amlStore}, encodeInteger(register.value), fieldName)
	}
	const argumentCount, resultCount = 1, 2
	return slices.Concat(table, []byte{amlMethod},
		encodeBlock([]byte("_WAK"), []byte{argumentCount}, stores, []byte{amlReturn, amlPackage}, encodeBlock([]byte{resultCount, 0, 0})))
}

func createWakeTableFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("wake-table", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "wake-table")
	if _, err := file.Write(encodeWakeTable()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
