package image

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"sync"

	"drainless/internal/platform/intmath"
	"drainless/internal/rpc/vdisk"
)

// An incremental export is a qcow2 file of version 3 whose clusters are the disk's blocks. See docs/interop/qcow2.rst of QEMU.
const (
	qcow2Magic, qcow2Version, qcow2ClusterBits = 0x514649fb, 3, 12
	qcow2BackingFormatExtension                = 0xe2792aca
	qcow2EntryBytes                            = 8
	qcow2EntriesPerTable                       = blockBytes / qcow2EntryBytes
	qcow2RefcountOrder, qcow2RefcountBytes     = 4, 2
	qcow2CopiedFlag, qcow2ZeroFlag             = uint64(1) << 63, uint64(1)
	qcow2OffsetMask                            = uint64(1)<<56 - blockBytes
	// qcow2MaxBytes and qcow2MaxNameBytes are QEMU's limits for the L1 table and the backing file's name.
	qcow2MaxBytes, qcow2MaxNameBytes = 8 << 40, 1023
)

// qcow2Header is followed by the extension with the backing file's format, and then by its name.
type qcow2Header struct {
	Magic, Version                                  uint32
	BackingFileOffset                               uint64
	BackingFileBytes, ClusterBits                   uint32
	SizeBytes                                       uint64
	CryptMethod, L1EntryCount                       uint32
	L1Offset, RefcountTableOffset                   uint64
	RefcountTableClusters, SnapshotCount            uint32
	SnapshotsOffset                                 uint64
	IncompatibleBits, CompatibleBits, AutoclearBits uint64
	RefcountOrder, HeaderBytes                      uint32
	ExtensionType, ExtensionBytes                   uint32
	BackingFormat                                   [8]byte
	EndOfExtensions                                 uint64
}

// qcow2HeaderBytes is the part of qcow2Header before the extension.
const qcow2HeaderBytes = 104

// qcow2Writer appends clusters to an empty file: the header, the L1 table, L2 tables and data as they come, and the refcounts.
type qcow2Writer struct {
	file   *os.File
	header qcow2Header

	mutex     sync.Mutex
	endOffset int64
	// tableOffsets has the L2 tables by L1 index.
	tableOffsets map[int64]int64
}

func countL1Entries(sizeBytes int64) int64 {
	return intmath.DivideRoundingUp(sizeBytes, qcow2EntriesPerTable*blockBytes)
}

func newQCOW2Writer(file *os.File, sizeBytes int64) (*qcow2Writer, error) {
	if sizeBytes > qcow2MaxBytes {
		return nil, fmt.Errorf("the disk has %d bytes, and an incremental export supports at most %d", sizeBytes, int64(qcow2MaxBytes))
	}
	entryCount := countL1Entries(sizeBytes)
	return &qcow2Writer{
		file: file, endOffset: (1 + intmath.DivideRoundingUp(entryCount, qcow2EntriesPerTable)) * blockBytes, tableOffsets: map[int64]int64{},
		header: qcow2Header{
			Magic: qcow2Magic, Version: qcow2Version, ClusterBits: qcow2ClusterBits, SizeBytes: uint64(sizeBytes), L1EntryCount: uint32(entryCount),
			L1Offset: blockBytes, RefcountOrder: qcow2RefcountOrder, HeaderBytes: qcow2HeaderBytes, ExtensionType: qcow2BackingFormatExtension,
		},
	}, nil
}

// writeRange is a rangeWriter.
func (w *qcow2Writer) writeRange(offset, length int64, data []byte) error {
	dataOffset := w.allocateBytes(int64(len(data)))
	if _, err := w.file.WriteAt(data, dataOffset); err != nil {
		return err
	}
	var entries []byte
	for block, endBlock := offset/blockBytes, (offset+length)/blockBytes; block < endBlock; entries = entries[:0] {
		tableOffset, err := w.getOrAddTable(block / qcow2EntriesPerTable)
		if err != nil {
			return err
		}
		firstEntry := block % qcow2EntriesPerTable
		for tableEnd := min(endBlock, block-firstEntry+qcow2EntriesPerTable); block < tableEnd; block++ {
			entry := qcow2ZeroFlag
			if data != nil {
				entry, dataOffset = qcow2CopiedFlag|uint64(dataOffset), dataOffset+blockBytes
			}
			entries = binary.BigEndian.AppendUint64(entries, entry)
		}
		if _, err := w.file.WriteAt(entries, tableOffset+firstEntry*qcow2EntryBytes); err != nil {
			return err
		}
	}
	return nil
}

func (w *qcow2Writer) allocateBytes(length int64) (offset int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endOffset += length
	return w.endOffset - length
}

func (w *qcow2Writer) getOrAddTable(l1Index int64) (tableOffset int64, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if tableOffset = w.tableOffsets[l1Index]; tableOffset == 0 {
		tableOffset, w.tableOffsets[l1Index], w.endOffset = w.endOffset, w.endOffset, w.endOffset+blockBytes
		_, err = w.file.WriteAt(binary.BigEndian.AppendUint64(nil, qcow2CopiedFlag|uint64(tableOffset)), blockBytes+l1Index*qcow2EntryBytes)
	}
	return tableOffset, err
}

// finishFile gives every cluster the refcount 1, and writes the header.
func (w *qcow2Writer) finishFile(backingPath, backingFormat string) error {
	if len(backingPath) > qcow2MaxNameBytes {
		return fmt.Errorf("the path of the base has %d bytes, expected at most %d", len(backingPath), qcow2MaxNameBytes)
	}
	var blockCount, tableClusters, clusterCount int64
	for previous := int64(-1); previous != clusterCount; {
		previous, clusterCount = clusterCount, w.endOffset/blockBytes+blockCount+tableClusters
		blockCount = intmath.DivideRoundingUp(clusterCount*qcow2RefcountBytes, blockBytes)
		tableClusters = intmath.DivideRoundingUp(blockCount, qcow2EntriesPerTable)
	}
	table, refcounts := make([]byte, tableClusters*blockBytes), bytes.Repeat([]byte{0, 1}, blockBytes/qcow2RefcountBytes)
	for index := range blockCount {
		offset := w.allocateBytes(blockBytes)
		binary.BigEndian.PutUint64(table[index*qcow2EntryBytes:], uint64(offset))
		if _, err := w.file.WriteAt(refcounts[:min(blockBytes, clusterCount*qcow2RefcountBytes-index*blockBytes)], offset); err != nil {
			return err
		}
	}
	header := &w.header
	header.RefcountTableOffset, header.RefcountTableClusters = uint64(w.endOffset), uint32(tableClusters)
	header.BackingFileOffset, header.BackingFileBytes = uint64(binary.Size(header)), uint32(len(backingPath))
	header.ExtensionBytes = uint32(copy(header.BackingFormat[:], backingFormat))
	encoded, err := binary.Append(nil, binary.BigEndian, header)
	if err == nil {
		_, err = w.file.WriteAt(table, w.endOffset)
	}
	if err == nil {
		_, err = w.file.WriteAt(append(encoded, backingPath...), 0)
	}
	return err
}

// visitQCOW2 passes the allocated clusters of a qcow2Writer's file to write, in ascending order, and never opens its backing file.
func visitQCOW2(file *os.File, sizeBytes int64, write rangeWriter) error {
	var header qcow2Header
	if err := binary.Read(io.NewSectionReader(file, 0, blockBytes), binary.BigEndian, &header); err != nil {
		return fmt.Errorf("read the qcow2 header: %w", err)
	}
	if header.Magic != qcow2Magic || header.ClusterBits != qcow2ClusterBits || header.SizeBytes != uint64(sizeBytes) || sizeBytes > qcow2MaxBytes {
		return fmt.Errorf("expected a qcow2 image of %d bytes with clusters of %d bytes", sizeBytes, vdisk.BlockBytes)
	}
	l1Table, l2Table := make([]byte, countL1Entries(sizeBytes)*qcow2EntryBytes), make([]byte, blockBytes)
	if _, err := file.ReadAt(l1Table, int64(header.L1Offset&qcow2OffsetMask)); err != nil {
		return fmt.Errorf("read the L1 table: %w", err)
	}
	data := make([]byte, qcow2EntriesPerTable*blockBytes)
	for l1Index := range countL1Entries(sizeBytes) {
		tableOffset := int64(getQCOW2Entry(l1Table, l1Index) & qcow2OffsetMask)
		if tableOffset == 0 {
			continue
		}
		if _, err := file.ReadAt(l2Table, tableOffset); err != nil {
			return fmt.Errorf("read the L2 table at offset %d: %w", tableOffset, err)
		}
		offset := l1Index * int64(len(data))
		if err := visitL2Table(file, l2Table, offset, data[:min(int64(len(data)), sizeBytes-offset)], write); err != nil {
			return err
		}
	}
	return nil
}

func getQCOW2Entry(table []byte, index int64) uint64 {
	return binary.BigEndian.Uint64(table[index*qcow2EntryBytes:])
}

// visitL2Table uses data, which has the length of the table's part of the disk, as its buffer.
func visitL2Table(file *os.File, table []byte, offset int64, data []byte, write rangeWriter) error {
	for start, end := int64(0), int64(0); end < int64(len(data)/blockBytes); start = end {
		entry, step := getQCOW2Entry(table, start), uint64(blockBytes)
		if entry == 0 || entry&qcow2ZeroFlag != 0 {
			step = 0
		}
		for end++; end < int64(len(data)/blockBytes) && getQCOW2Entry(table, end) == entry+uint64(end-start)*step; {
			end++
		}
		var run []byte
		if entry == 0 {
			continue
		} else if step != 0 {
			run = data[start*blockBytes : end*blockBytes]
			if _, err := file.ReadAt(run, int64(entry&qcow2OffsetMask)); err != nil {
				return fmt.Errorf("read the cluster at offset %d: %w", entry&qcow2OffsetMask, err)
			}
		}
		if err := write(offset+start*blockBytes, (end-start)*blockBytes, run); err != nil {
			return err
		}
	}
	return nil
}
