package qemu

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// SeaBIOS leaves the ACPI registers unmapped after a resume from RAM. The guest's system then calls the
// method _WAK, which maps them without an agent. restoreACPIRegisters serves a guest that has booted without it.

// acpiBaseAddress is acpiBaseRegister in the memory-mapped configuration space, which SeaBIOS does restore.
const acpiBaseAddress = 0xb00f_8040

// Opcodes and operands of ACPI's machine language.
const (
	amlDoubleWord, amlPackage, amlMethod, amlStore, amlReturn = 0x0c, 0x12, 0x14, 0x70, 0xa4
	amlExtension, amlRegion, amlField                         = 0x5b, 0x80, 0x81
	amlSystemMemory, amlSystemIO                              = 0, 1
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
		{amlSystemMemory, 2, acpiBaseAddress, acpiBasePort | 1},
		{amlSystemMemory, 1, acpiBaseAddress + acpiControlRegister - acpiBaseRegister, acpiDecodeBit},
		// QEMU records a wake-up as a press of the button, which the guest could not clear.
		{amlSystemIO, 2, acpiStatusPort, powerButtonBit},
	} {
		regionName, fieldName := []byte{'D', 'L', 'R', '0' + byte(index)}, []byte{'D', 'L', 'F', '0' + byte(index)}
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
