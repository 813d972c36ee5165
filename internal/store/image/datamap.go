package image

import (
	"bytes"
	"compress/zlib"
	"fmt"
	"io"
	"sync"

	"drainless/internal/platform/intmath"
)

// regionBytes is the part of a disk that one L2 table of an overlay describes.
const regionBytes = qcow2EntriesPerTable * blockBytes

// dataMap has one bit for each region of a snapshot, which is clear only if the region has nothing but zeros.
// The store lists a discarded range as changed whatever it held, so only this keeps it out of an overlay.
// It is safe for concurrent use with disjoint ranges.
type dataMap struct {
	mutex sync.Mutex
	bits  []byte
	// baseBits alone decides which zeros an overlay has, so that its checksum does not depend on
	// the order of the ranges. It is nil if the base has no map, and the overlay then has them all.
	baseBits []byte
}

func countMapBytes(sizeBytes int64) int64 { return intmath.DivideRoundingUp(sizeBytes, 8*regionBytes) }

func newDataMap(sizeBytes int64) *dataMap {
	return &dataMap{bits: make([]byte, countMapBytes(sizeBytes))}
}

func (m *dataMap) addData(offset, length int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for region := offset / regionBytes; length > 0 && region*regionBytes < offset+length; region++ {
		m.bits[region/8] |= 1 << (region % 8)
	}
}

// addZeros takes a range within one region, and reports whether the base may have data in that region.
func (m *dataMap) addZeros(offset, length int64) (mayHaveData bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index, mask := offset/regionBytes/8, byte(1)<<(offset/regionBytes%8)
	if length == regionBytes {
		m.bits[index] &^= mask
	}
	return m.baseBits == nil || m.baseBits[index]&mask != 0
}

// omitKnownZeros records each range, and passes it to write unless it has zeros where the base has no data.
func (m *dataMap) omitKnownZeros(write rangeWriter) rangeWriter {
	return func(offset, length int64, data []byte) error {
		if data != nil {
			m.addData(offset, length)
			return write(offset, length, data)
		}
		for end := offset + length; offset < end; offset += length {
			if length = min(end-offset, regionBytes-offset%regionBytes); m.addZeros(offset, length) {
				if err := write(offset, length, nil); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

// loadBase starts from the map of an earlier snapshot of baseBytes. Without one, any region of that snapshot may have data.
func (m *dataMap) loadBase(encoded []byte, baseBytes int64) error {
	expectedBytes := countMapBytes(baseBytes)
	if expectedBytes > int64(len(m.bits)) {
		return fmt.Errorf("the base has %d bytes, so it is later than the snapshot", baseBytes)
	}
	if encoded == nil {
		m.addData(0, baseBytes)
		return nil
	}
	reader, err := zlib.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	bits, err := io.ReadAll(io.LimitReader(reader, expectedBytes+1)) // The end of the stream has a checksum.
	if err == nil && int64(len(bits)) != expectedBytes {
		err = fmt.Errorf("it has %d bytes, expected %d", len(bits), expectedBytes)
	}
	copy(m.bits, bits)
	m.baseBits = bytes.Clone(m.bits)
	return err
}

func (m *dataMap) encode() []byte {
	var encoded bytes.Buffer
	writer := zlib.NewWriter(&encoded)
	_, _ = writer.Write(m.bits) // A bytes.Buffer never fails.
	_ = writer.Close()
	return encoded.Bytes()
}
