// Package virtioblk defines the virtio block device's constants, request
// encoding and configuration space.
package virtioblk

import "encoding/binary"

// Sizes in bytes. Sector numbers and counts always use SectorBytes, whatever
// the block size in the configuration space.
const (
	SectorBytes      = 512
	HeaderBytes      = 16
	SectorRangeBytes = 16
	SerialBytes      = 20
	ConfigSpaceBytes = 60
)

// Feature bits of the block device.
const (
	FeatureSizeMax     uint64 = 1 << 1
	FeatureSegmentMax  uint64 = 1 << 2
	FeatureBlockSize   uint64 = 1 << 6
	FeatureFlush       uint64 = 1 << 9
	FeatureTopology    uint64 = 1 << 10
	FeatureMultiqueue  uint64 = 1 << 12
	FeatureDiscard     uint64 = 1 << 13
	FeatureWriteZeroes uint64 = 1 << 14
)

// RequestType is the first field of a request header.
type RequestType uint32

// The request types.
const (
	TypeRead        RequestType = 0
	TypeWrite       RequestType = 1
	TypeFlush       RequestType = 4
	TypeGetID       RequestType = 8
	TypeDiscard     RequestType = 11
	TypeWriteZeroes RequestType = 13
)

// Status is the last device-writable byte of a request.
type Status uint8

// The status values.
const (
	StatusOK          Status = 0
	StatusIOError     Status = 1
	StatusUnsupported Status = 2
)

// Header is the first HeaderBytes device-readable bytes of a request.
type Header struct {
	Type   RequestType
	Sector uint64
}

// Encode writes the header to the first HeaderBytes of bytes.
func (h Header) Encode(bytes []byte) {
	binary.LittleEndian.PutUint64(bytes, uint64(h.Type))
	binary.LittleEndian.PutUint64(bytes[8:], h.Sector)
}

// DecodeHeader reads the first HeaderBytes of bytes.
func DecodeHeader(bytes []byte) Header {
	return Header{Type: RequestType(binary.LittleEndian.Uint32(bytes)), Sector: binary.LittleEndian.Uint64(bytes[8:])}
}

// FlagUnmap allows a write-zeroes request to deallocate its range.
const FlagUnmap = 1

// SectorRange is the payload of a discard or write-zeroes request.
type SectorRange struct {
	Sector      uint64
	SectorCount uint32
	Flags       uint32
}

// Encode writes the range to the first SectorRangeBytes of bytes.
func (r SectorRange) Encode(bytes []byte) {
	binary.LittleEndian.PutUint64(bytes, r.Sector)
	binary.LittleEndian.PutUint32(bytes[8:], r.SectorCount)
	binary.LittleEndian.PutUint32(bytes[12:], r.Flags)
}

// DecodeSectorRange reads the first SectorRangeBytes of bytes.
func DecodeSectorRange(bytes []byte) SectorRange {
	return SectorRange{
		Sector:      binary.LittleEndian.Uint64(bytes),
		SectorCount: binary.LittleEndian.Uint32(bytes[8:]),
		Flags:       binary.LittleEndian.Uint32(bytes[12:]),
	}
}

// ConfigSpace is struct virtio_blk_config, in wire order.
type ConfigSpace struct {
	CapacitySectors         uint64
	MaxSegmentBytes         uint32
	MaxSegmentCount         uint32
	_                       [4]byte // geometry
	BlockBytes              uint32
	PhysicalBlockExponent   uint8
	_                       uint8 // alignment offset
	MinIOBlocks             uint16
	_                       [6]byte // optimal I/O size, writeback, padding
	QueueCount              uint16
	MaxDiscardSectors       uint32
	MaxDiscardRanges        uint32
	DiscardAlignmentSectors uint32
	MaxWriteZeroesSectors   uint32
	MaxWriteZeroesRanges    uint32
	WriteZeroesMayUnmap     bool
	_                       [3]byte
}

// Encode returns the ConfigSpaceBytes that the driver reads.
func (c ConfigSpace) Encode() []byte {
	// Append fails only for a type without a fixed size.
	bytes, _ := binary.Append(nil, binary.LittleEndian, c)
	return bytes
}

// DecodeConfigSpace reads the first ConfigSpaceBytes of bytes.
func DecodeConfigSpace(bytes []byte) (ConfigSpace, error) {
	var config ConfigSpace
	_, err := binary.Decode(bytes, binary.LittleEndian, &config)
	return config, err
}
