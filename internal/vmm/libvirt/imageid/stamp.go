package imageid

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/prometheus/procfs"

	"drainless/internal/virtio/guestmem"
)

// A stamp is a word with the 32 bits of an id's stamp and their checksum, so each copy shows whether the guest has changed it.
const (
	checksumSeed = 0x9b5e27d4
	wordBytes    = 8
	slotBytes    = 2 * wordBytes
	// windowEnd is the end of the legacy video window of a PC, which the firmware reserves.
	windowEnd = 0xc0000
)

// slotOffsets are in the file of the memory that begins at guest address 0: one in each of the windows for graphics,
// monochrome text and color text. SeaBIOS keeps its SMRAM in the first window, and does not use that page.
var slotOffsets = []uint64{0xabfc0, 0xb7fc0, 0xbffc0}

// Window says what is known of the guest's writes to the video window.
type Window uint8

// The values of Window.
const (
	// WindowShared may have the guest's data anywhere, zeros included.
	WindowShared Window = iota
	// WindowBooted has the guest's data only in pages that its file has allocated. A load of the memory ends that.
	WindowBooted
	// WindowHidden is behind a VGA device.
	WindowHidden
)

func encodeStamp(value uint32) uint64 {
	return uint64(crc32.Update(checksumSeed, crc32.IEEETable, binary.LittleEndian.AppendUint32(nil, value)))<<32 | uint64(value)
}

// decodeStamp returns a result of GetStamp, or zero if word is no stamp.
func decodeStamp(word uint64) uint64 {
	switch value := uint32(word); {
	case word != encodeStamp(value):
		return 0
	case value == 0:
		return blankPrefix
	default:
		return stampedPrefix | uint64(value)<<counterBits
	}
}

// WriteStamp makes the memory of a PC confirm both ids, which may be equal, and no other. It replaces only earlier
// stamps and words that the guest has never written, and reports whether it has found enough of those.
func WriteStamp(memory *guestmem.Memory, window Window, firstID, secondID uint64) (isConfirmed bool) {
	var words [2]uint64
	for index, id := range []uint64{firstID, secondID} {
		words[index] = encodeStamp(uint32(GetStamp(id) &^ prefixMask >> counterBits))
	}
	var writeCount int
	for _, offset := range slotOffsets {
		if memory.UseLowFile(offset, slotBytes, func(slot []byte, isHole bool) {
			isUnwritten := window == WindowHidden || window == WindowBooted && isHole
			for word := range slices.Chunk(slot, wordBytes) {
				shared := (*atomic.Uint64)(unsafe.Pointer(&word[0]))
				if old := shared.Load(); (decodeStamp(old) != 0 || old == 0 && isUnwritten) && shared.CompareAndSwap(old, words[writeCount%len(words)]) {
					writeCount++
				}
			}
		}) != nil {
			return false
		}
	}
	return writeCount >= len(slices.Compact(words[:]))
}

// ReadStamps returns at least one value of GetStamp that the memory of the QEMU with pid confirms. It needs root.
// Only a started disk tells which of QEMU's files has guest address 0, so it reads all that are shared memory.
func ReadStamps(pid int) (stamps []uint64, err error) {
	qemu, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	mappings, err := qemu.ProcMaps()
	if err != nil {
		return nil, err
	}
	descriptors, err := qemu.FileDescriptors()
	if err != nil {
		return nil, err
	}
	sharedInodes := map[uint64]bool{}
	for _, mapping := range mappings {
		sharedInodes[mapping.Inode] = sharedInodes[mapping.Inode] || mapping.Perms.Shared
	}
	var fileCount int
	for _, descriptor := range descriptors {
		path := fmt.Sprintf("/proc/%d/fd/%d", pid, descriptor)
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() || info.Size() < windowEnd || !sharedInodes[info.Sys().(*syscall.Stat_t).Ino] {
			continue
		}
		found, err := readFileStamps(path)
		if err != nil {
			return nil, err
		}
		stamps, fileCount = append(stamps, found...), fileCount+1
	}
	if fileCount == 0 {
		return nil, fmt.Errorf("process %d has no readable file of shared memory", pid)
	} else if len(stamps) == 0 {
		return []uint64{NoStamp}, nil
	}
	slices.Sort(stamps)
	return slices.Compact(stamps), nil
}

func readFileStamps(path string) (stamps []uint64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	slot := make([]byte, slotBytes)
	for _, offset := range slotOffsets {
		if _, err := file.ReadAt(slot, int64(offset)); err != nil {
			return nil, err
		}
		for word := range slices.Chunk(slot, wordBytes) {
			if stamp := decodeStamp(binary.LittleEndian.Uint64(word)); stamp != 0 {
				stamps = append(stamps, stamp)
			}
		}
	}
	return stamps, nil
}
