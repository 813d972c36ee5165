package record

import (
	"fmt"

	"github.com/klauspost/compress/s2"
)

// The records of disks are most of etcd, and repeat their members' names and incarnations.
// In format version 4 a value may be compressedPrefix, with which no protobuf message begins, and an S2 block.
const (
	compressedPrefix     = 0
	minCompressibleBytes = 512
)

// compressValue returns data, the encoding of value, unless value is large and has a field that only format version 4 has.
func compressValue(value Record, data []byte) []byte {
	if disk, _ := value.(*Disk); len(data) < minCompressibleBytes || disk.GetStripeBytes() == 0 && !disk.GetIsStoreStateExact() {
		return data
	}
	return append([]byte{compressedPrefix}, s2.EncodeBetter(nil, data)...)
}

func decompressValue(data []byte) ([]byte, error) {
	if len(data) == 0 || data[0] != compressedPrefix {
		return data, nil
	}
	if byteCount, err := s2.DecodedLen(data[1:]); err == nil && byteCount > maxDecompressedBytes {
		return nil, fmt.Errorf("the value decompresses to %d bytes, expected at most %d", byteCount, maxDecompressedBytes)
	}
	return s2.Decode(nil, data[1:])
}
