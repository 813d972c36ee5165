package image

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	gptSignature = "EFI PART"

	mbrEntriesOffset   = 446
	mbrEntryBytes      = 16
	mbrSignatureOffset = 510
	mbrSignature       = "\x55\xaa"
	// superblockAreaBytes covers the superblock of every common file system.
	superblockAreaBytes = 68 << 10
)

// checkSectorSize refuses a partition table that a guest would not find on a disk
// with sectors of sectorBytes.
func (s *Source) checkSectorSize() error {
	imageSectorBytes, err := s.detectSectorSize()
	if err != nil || imageSectorBytes == sectorBytes {
		return err
	}
	return fmt.Errorf("this image %w: its partition table is for a sector size of %d bytes, and disks have a sector size of %d, so a guest would find no partition",
		ErrUnsuitable, imageSectorBytes, sectorBytes)
}

func (s *Source) detectSectorSize() (int, error) {
	header, err := s.readPadded(0, 2*blockBytes)
	if err != nil {
		return 0, err
	}
	// The GPT header is in the second sector.
	for size := sectorBytes; size <= blockBytes; size *= 2 {
		if bytes.HasPrefix(header[size:], []byte(gptSignature)) {
			return size, nil
		}
	}
	if !bytes.HasPrefix(header[mbrSignatureOffset:], []byte(mbrSignature)) {
		return sectorBytes, nil
	}
	return s.detectMBRSectorSize(header[mbrEntriesOffset:mbrSignatureOffset])
}

// detectMBRSectorSize infers what an MBR does not record. It selects blockBytes if all
// partitions fit the image with that size, and the first has data only with that size.
func (s *Source) detectMBRSectorSize(entries []byte) (int, error) {
	var startSectors []int64
	for entry := range slices.Chunk(entries, mbrEntryBytes) {
		startSector, sectorCount := int64(binary.LittleEndian.Uint32(entry[8:])), int64(binary.LittleEndian.Uint32(entry[12:]))
		if (startSector+sectorCount)*blockBytes > s.SizeBytes {
			return sectorBytes, nil
		} else if sectorCount > 0 {
			startSectors = append(startSectors, startSector)
		}
	}
	slices.Sort(startSectors)
	if len(startSectors) == 0 || slices.Contains(startSectors, startSectors[0]*(blockBytes/sectorBytes)) {
		return sectorBytes, nil
	}
	withSectors, sectorsErr := s.readPadded(startSectors[0]*sectorBytes, superblockAreaBytes)
	withBlocks, blocksErr := s.readPadded(startSectors[0]*blockBytes, superblockAreaBytes)
	if zeros := make([]byte, superblockAreaBytes); bytes.Equal(withSectors, zeros) && !bytes.Equal(withBlocks, zeros) {
		return blockBytes, blocksErr
	}
	return sectorBytes, cmp.Or(sectorsErr, blocksErr)
}

// countPartitionedSectors returns the size that the partition table in header gives its disk, or 0.
func countPartitionedSectors(header []byte) (sectorCount uint64) {
	const protectiveType, bootableFlag = 0xee, 0x80
	if gpt := header[sectorBytes:]; bytes.HasPrefix(gpt, []byte(gptSignature)) {
		backupSector := binary.LittleEndian.Uint64(gpt[32:])
		return backupSector + 1
	}
	if !bytes.HasPrefix(header[mbrSignatureOffset:], []byte(mbrSignature)) {
		return 0
	}
	for entry := range slices.Chunk(header[mbrEntriesOffset:mbrSignatureOffset], mbrEntryBytes) {
		if entry[0]&^bootableFlag != 0 {
			return 0 // This is the boot code of a file system.
		} else if partitionType := entry[4]; partitionType != 0 && partitionType != protectiveType {
			sectorCount = max(sectorCount, uint64(binary.LittleEndian.Uint32(entry[8:]))+uint64(binary.LittleEndian.Uint32(entry[12:])))
		}
	}
	return sectorCount
}
