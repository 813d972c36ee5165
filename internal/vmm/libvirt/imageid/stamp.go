package imageid

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"

	"drainless/internal/virtio/guestmem"
)

// A stamp is three little-endian words: stampMagic and two values, of which either confirms an id.
const (
	// stampOffset is in the file of the memory that begins at guest address 0. On a PC, the firmware reserves this
	// RAM for the monochrome video window, and its SMRAM ends below it. Only a VGA device hides it from the guest.
	stampOffset = 0xb7fc0
	stampMagic  = 0x9b5e_27d4_c1f0_6a83
	wordBytes   = 8
	stampBytes  = 3 * wordBytes
)

// WriteStamp makes the memory of a PC confirm both ids, which may be equal, and no other.
func WriteStamp(memory *guestmem.Memory, firstID, secondID uint64) error {
	return memory.UseLowFile(stampOffset, stampBytes, func(stamp []byte) {
		binary.LittleEndian.PutUint64(stamp[wordBytes:], GetStamp(firstID))
		binary.LittleEndian.PutUint64(stamp[2*wordBytes:], GetStamp(secondID))
		binary.LittleEndian.PutUint64(stamp, stampMagic)
	})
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
		if err != nil || !info.Mode().IsRegular() || info.Size() < stampOffset+stampBytes || !sharedInodes[info.Sys().(*syscall.Stat_t).Ino] {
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
		return []uint64{blankPrefix}, nil
	}
	slices.Sort(stamps)
	return slices.Compact(stamps), nil
}

func readFileStamps(path string) ([]uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var stamp [stampBytes]byte
	if _, err := file.ReadAt(stamp[:], stampOffset); err != nil || binary.LittleEndian.Uint64(stamp[:]) != stampMagic {
		return nil, err
	}
	return []uint64{binary.LittleEndian.Uint64(stamp[wordBytes:]), binary.LittleEndian.Uint64(stamp[2*wordBytes:])}, nil
}
