package qemu

import (
	"encoding/binary"
	"fmt"
	"io"
)

const (
	// maxFramePageCount is also the number of pages in one of QEMU's multifd packets.
	maxFramePageCount   = 128
	frameFixedBytes     = 8 + 3
	maxFrameHeaderBytes = frameFixedBytes + 4*maxFramePageCount
)

// frameHeader precedes pages of guest memory on their way between two agents, on a channel or in a
// chunkPages. Its fields are encoded in order, with little-endian numbers, and with one byte for each
// count ahead of both lists. The data of dataIndexes follows it.
type frameHeader struct {
	// requiredCount is the number of frames that precede QEMU's latest sync point. They may have
	// older versions of these pages, so the destination applies them first.
	requiredCount uint64
	// needsAck asks for one byte on the same channel once the frame is applied.
	needsAck                 bool
	dataIndexes, zeroIndexes []uint32
}

func (h *frameHeader) countPages() int { return len(h.dataIndexes) + len(h.zeroIndexes) }

func (h *frameHeader) getEncodedBytes() int { return frameFixedBytes + 4*h.countPages() }

func (h *frameHeader) reset() {
	*h = frameHeader{dataIndexes: h.dataIndexes[:0], zeroIndexes: h.zeroIndexes[:0]}
}

func (h *frameHeader) appendTo(encoded []byte) []byte {
	var ackFlag byte
	if h.needsAck {
		ackFlag = 1
	}
	encoded = append(binary.LittleEndian.AppendUint64(encoded, h.requiredCount), ackFlag, byte(len(h.dataIndexes)), byte(len(h.zeroIndexes)))
	for _, indexes := range [][]uint32{h.dataIndexes, h.zeroIndexes} {
		for _, index := range indexes {
			encoded = binary.LittleEndian.AppendUint32(encoded, index)
		}
	}
	return encoded
}

// readFrom returns io.EOF only if source ends before the header.
func (h *frameHeader) readFrom(source io.Reader, memoryPageCount int) error {
	var encoded [maxFrameHeaderBytes]byte
	if _, err := io.ReadFull(source, encoded[:frameFixedBytes]); err != nil {
		return err
	}
	h.reset()
	h.requiredCount, h.needsAck = binary.LittleEndian.Uint64(encoded[:]), encoded[8] != 0
	dataCount, pageCount := int(encoded[9]), int(encoded[9])+int(encoded[10])
	if pageCount > maxFramePageCount {
		return fmt.Errorf("a frame has %d pages, expected at most %d", pageCount, maxFramePageCount)
	}
	if err := readFramePart(source, encoded[:4*pageCount]); err != nil {
		return err
	}
	for position := range pageCount {
		switch index := binary.LittleEndian.Uint32(encoded[4*position:]); {
		case int(index) >= memoryPageCount:
			return fmt.Errorf("a frame has page %d, expected one below %d", index, memoryPageCount)
		case position < dataCount:
			h.dataIndexes = append(h.dataIndexes, index)
		default:
			h.zeroIndexes = append(h.zeroIndexes, index)
		}
	}
	return nil
}

func readFramePart(source io.Reader, part []byte) error {
	_, err := io.ReadFull(source, part)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
