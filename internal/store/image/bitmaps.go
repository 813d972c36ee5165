package image

import (
	"encoding/binary"
	"regexp"
	"strconv"
)

// `qemu-img amend -o compat=0.10`, and a writer without support for bitmaps, leak the clusters of a qcow2
// file's bitmaps. The header's extension still refers to those, so they are not the data of a zeroed table entry.

const (
	qcow2BitmapsExtension = 0x23852875
	qcow2BitmapEntryBytes = 24
)

var leakedClusterPattern = regexp.MustCompile(`Leaked cluster (\d+) refcount=(\d+) reference=(\d+)`)

// leakedClusters has the indexes of those that nothing explains yet.
type leakedClusters struct {
	clusterBytes uint64
	indexes      map[uint64]bool
}

// removeRange fails unless each cluster of the range is leaked, which bounds the work for any header.
func (l leakedClusters) removeRange(offset, length uint64) error {
	if offset%l.clusterBytes != 0 {
		return errLeakedClusters
	}
	for index := offset / l.clusterBytes; index*l.clusterBytes-offset < length; index++ {
		if !l.indexes[index] {
			return errLeakedClusters
		}
		delete(l.indexes, index)
	}
	return nil
}

// checkQCOW2Leaks requires that the leaks in the report of `qemu-img check` are exactly the clusters of the file's dropped bitmaps.
func checkQCOW2Leaks(s *Source, header, report []byte) error {
	leaks := leakedClusters{clusterBytes: 1 << binary.BigEndian.Uint32(header[20:]), indexes: map[uint64]bool{}}
	firstCluster, err := s.readPadded(0, int(leaks.clusterBytes))
	if err != nil {
		return err
	}
	// This precedes the parsing of report, which has a line for each cluster of the disk if the L1 table is zeroed.
	extension := findQCOW2Extension(firstCluster, qcow2BitmapsExtension)
	if len(extension) < 24 {
		return errLeakedClusters
	}
	for _, match := range leakedClusterPattern.FindAllSubmatch(report, -1) {
		index, err := strconv.ParseUint(string(match[1]), 10, 64)
		if err != nil || string(match[2]) != "1" || string(match[3]) != "0" {
			return errLeakedClusters
		}
		leaks.indexes[index] = true
	}
	if len(leaks.indexes) == 0 {
		return errLeakedClusters
	}
	offset, directoryBytes := binary.BigEndian.Uint64(extension[16:]), binary.BigEndian.Uint64(extension[8:])
	if s.checkRange("bitmap directory", offset, directoryBytes) != nil || leaks.removeRange(offset, directoryBytes) != nil {
		return errLeakedClusters
	}
	endOffset, bitmapCount := offset+directoryBytes, binary.BigEndian.Uint32(extension)
	for ; bitmapCount > 0 && offset < endOffset; bitmapCount-- {
		entryBytes, err := leaks.removeBitmap(s, offset)
		if err != nil {
			return err
		}
		offset += entryBytes
	}
	if bitmapCount > 0 || offset != endOffset || len(leaks.indexes) > 0 {
		return errLeakedClusters
	}
	return nil
}

// removeBitmap removes the table and the data of the directory's entry at offset, and returns that entry's length.
func (l leakedClusters) removeBitmap(s *Source, offset uint64) (entryBytes uint64, err error) {
	const dirtyTrackingType, dataOffsetMask = 1, 1<<56 - sectorBytes
	entry, err := s.readPadded(int64(offset), qcow2BitmapEntryBytes)
	if err != nil {
		return 0, err
	}
	tableOffset, entryCount := binary.BigEndian.Uint64(entry), uint64(binary.BigEndian.Uint32(entry[8:]))
	if entry[16] != dirtyTrackingType || entryCount == 0 || l.removeRange(tableOffset, entryCount*qcow2EntryBytes) != nil {
		return 0, errLeakedClusters
	}
	err = s.visitTable(tableOffset, entryCount, qcow2EntryBytes, func(tableEntry []byte) error {
		if dataOffset := binary.BigEndian.Uint64(tableEntry) & dataOffsetMask; dataOffset != 0 {
			return l.removeRange(dataOffset, l.clusterBytes)
		}
		return nil
	})
	nameBytes, extraBytes := uint64(binary.BigEndian.Uint16(entry[18:])), uint64(binary.BigEndian.Uint32(entry[20:]))
	return padQCOW2Length(qcow2BitmapEntryBytes + extraBytes + nameBytes), err
}

// findQCOW2Extension returns the data of the header extension with extensionType, or nil.
func findQCOW2Extension(firstCluster []byte, extensionType uint32) []byte {
	const version2HeaderBytes, headerLengthOffset = 72, 100
	offset := uint64(version2HeaderBytes)
	if binary.BigEndian.Uint32(firstCluster[4:]) >= 3 {
		offset = uint64(binary.BigEndian.Uint32(firstCluster[headerLengthOffset:]))
	}
	for offset+8 <= uint64(len(firstCluster)) {
		foundType, length := binary.BigEndian.Uint32(firstCluster[offset:]), uint64(binary.BigEndian.Uint32(firstCluster[offset+4:]))
		if offset += 8; foundType == 0 || offset+length > uint64(len(firstCluster)) {
			break
		} else if foundType == extensionType {
			return firstCluster[offset : offset+length]
		}
		offset += padQCOW2Length(length)
	}
	return nil
}

func padQCOW2Length(length uint64) uint64 { return (length + 7) &^ 7 }

func refuseLeaks(*Source, []byte, []byte) error { return errLeakedClusters }
