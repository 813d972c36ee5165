package image

import (
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// QEMU reads beyond the end of a file as zeros, so it takes a missing mapping table
// for unallocated data. The functions of this file require each table to be present.

func newTruncationError(fileBytes int64, part string, endOffset uint64) error {
	return fmt.Errorf("it is truncated: it has %d bytes, and its %s ends at offset %d or later", fileBytes, part, endOffset)
}

func (s *Source) checkRange(part string, offset, length uint64) error {
	if fileBytes := uint64(s.SizeBytes); offset > fileBytes || length > fileBytes-offset {
		return newTruncationError(s.SizeBytes, part, offset+length)
	}
	return nil
}

// visitTable calls visit with each entry of a table, until that fails.
func (s *Source) visitTable(offset, entryCount, entryBytes uint64, visit func(entry []byte) error) error {
	if err := s.checkRange("mapping table", offset, entryCount*entryBytes); err != nil {
		return err
	}
	for end := offset + entryCount*entryBytes; offset < end; offset += chunkBytes {
		entries, err := s.readPadded(int64(offset), int(min(end-offset, chunkBytes)))
		for ; err == nil && len(entries) > 0; entries = entries[entryBytes:] {
			err = visit(entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitQCOWEntries calls visit with each entry of each second-level table.
func (s *Source) visitQCOWEntries(header []byte, tableCount, offsetMask, entryCount, entryBytes uint64, visit func(entry uint64) error) error {
	return s.visitTable(binary.BigEndian.Uint64(header[40:]), tableCount, 8, func(tableEntry []byte) error {
		tableOffset := binary.BigEndian.Uint64(tableEntry) & offsetMask
		if tableOffset == 0 {
			return nil
		}
		return s.visitTable(tableOffset, entryCount, entryBytes, func(entry []byte) error { return visit(binary.BigEndian.Uint64(entry)) })
	})
}

func checkQCOWTables(s *Source, header []byte) error {
	const compressedFlag = 1 << 63
	diskBytes, clusterBits, tableBits := binary.BigEndian.Uint64(header[24:]), header[32], header[33]
	tableCount := (diskBytes + 1<<(clusterBits+tableBits) - 1) >> (clusterBits + tableBits)
	return s.visitQCOWEntries(header, tableCount, ^uint64(0), 1<<tableBits, 8, func(entry uint64) error {
		if entry&compressedFlag == 0 {
			return nil
		}
		offsetBits := 63 - clusterBits
		return s.checkRange("data", entry&(1<<offsetBits-1), entry&^compressedFlag>>offsetBits)
	})
}

func checkQCOW2Tables(s *Source, header []byte) error {
	const compressedFlag, compressionTypeFeature, extendedEntriesFeature, offsetMask = 1 << 62, 1 << 3, 1 << 4, 1<<56 - sectorBytes
	clusterBits, entryBytes := binary.BigEndian.Uint32(header[20:]), uint64(8)
	var features uint64
	if binary.BigEndian.Uint32(header[4:]) >= 3 {
		features = binary.BigEndian.Uint64(header[72:])
	}
	if features&extendedEntriesFeature != 0 {
		entryBytes = 16
	}
	tableCount := uint64(binary.BigEndian.Uint32(header[36:]))
	return s.visitQCOWEntries(header, tableCount, offsetMask, 1<<clusterBits/entryBytes, entryBytes, func(entry uint64) error {
		if entry&compressedFlag == 0 {
			return nil
		}
		offsetBits := 62 - (clusterBits - 8)
		offset, sectorCount := entry&(1<<offsetBits-1), entry&(compressedFlag-1)>>offsetBits+1
		err := s.checkRange("data", offset&^(sectorBytes-1), sectorCount*sectorBytes)
		if err == nil {
			return nil
		}
		// An intact file may end inside the last sector of a compressed cluster.
		if !isClusterComplete(io.NewSectionReader(s.File, int64(offset), s.SizeBytes), features&compressionTypeFeature != 0, 1<<clusterBits) {
			return err
		}
		return nil
	})
}

// isClusterComplete reports whether compressed decodes to at least clusterBytes.
func isClusterComplete(compressed io.Reader, isZstd bool, clusterBytes int64) bool {
	stream := flate.NewReader(compressed)
	if isZstd {
		decoder, err := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return false
		}
		stream = decoder.IOReadCloser()
	}
	defer stream.Close()
	_, err := io.CopyN(io.Discard, stream, clusterBytes)
	return err == nil
}

func checkQEDTables(s *Source, header []byte) error {
	tableBytes := uint64(binary.LittleEndian.Uint32(header[4:])) * uint64(binary.LittleEndian.Uint32(header[8:]))
	return s.visitTable(binary.LittleEndian.Uint64(header[40:]), tableBytes/8, 8, func(entry []byte) error {
		return s.checkRange("mapping table", binary.LittleEndian.Uint64(entry), tableBytes)
	})
}

func checkVDITable(s *Source, header []byte) error {
	const vdiHeaderBytes = 456
	tableOffset, blockCount := binary.LittleEndian.Uint32(header[340:]), binary.LittleEndian.Uint32(header[384:])
	return errors.Join(s.checkRange("header", 0, vdiHeaderBytes), s.checkRange("mapping table", uint64(tableOffset), 4*uint64(blockCount)))
}

func checkParallelsTable(s *Source, header []byte) error {
	const tableOffset = 64
	return s.checkRange("mapping table", tableOffset, 4*uint64(binary.LittleEndian.Uint32(header[32:])))
}

// checkBochsTable also checks the data, for which `qemu-img map` has no offsets.
func checkBochsTable(s *Source, header []byte) error {
	const unallocatedIndex = 1<<32 - 1
	getField := func(offset int) uint64 { return uint64(binary.LittleEndian.Uint32(header[offset:])) }
	alignToSector := func(length uint64) uint64 { return (length + sectorBytes - 1) &^ (sectorBytes - 1) }
	tableOffset, entryCount, extentBytes := getField(68), getField(72), alignToSector(getField(76))+alignToSector(getField(80))
	return s.visitTable(tableOffset, entryCount, 4, func(entry []byte) error {
		if index := uint64(binary.LittleEndian.Uint32(entry)); index != unallocatedIndex {
			return s.checkRange("data", tableOffset+4*entryCount+index*extentBytes, extentBytes)
		}
		return nil
	})
}

// checkDynamicVHDEnd requires the footer, of which the file's first sector is a copy.
func checkDynamicVHDEnd(s *Source, _ []byte) error {
	// Virtual PC before 2004 wrote a footer of 511 bytes.
	footer, err := s.readPadded((s.SizeBytes-1)&^(sectorBytes-1), len(vhdSignature))
	if err == nil && (s.SizeBytes <= sectorBytes || string(footer) != vhdSignature) {
		return fmt.Errorf("it is truncated: it has %d bytes, and its last sector is not a footer", s.SizeBytes)
	}
	return err
}

// checkFixedVHDSize requires the data that the footer declares to precede it.
func checkFixedVHDSize(s *Source, _ []byte) error {
	footer, err := s.readPadded(s.SizeBytes-sectorBytes, sectorBytes)
	if err != nil {
		return err
	}
	return s.checkRange("footer", binary.BigEndian.Uint64(footer[48:]), sectorBytes)
}

// checkVHDXEnd requires a whole last sector. qemu-img checks the tables, but rounds the file's size up.
func checkVHDXEnd(s *Source, _ []byte) error {
	return s.checkRange("last sector", uint64(s.SizeBytes-1)&^(sectorBytes-1), sectorBytes)
}
