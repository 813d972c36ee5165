package blk

import (
	"errors"
	"fmt"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/inflight"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/virtio/virtqueue"
)

// Features are the virtio features that every Device offers. SIZE_MAX is not among them,
// because a guest that has it cannot move to QEMU 11.1.
const Features = virtqueue.FeatureVersion1 | virtqueue.FeatureIndirectDescriptors | virtqueue.FeatureEventIndex |
	virtioblk.FeatureSegmentMax | virtioblk.FeatureBlockSize | virtioblk.FeatureFlush |
	virtioblk.FeatureTopology | virtioblk.FeatureMultiqueue | virtioblk.FeatureDiscard | virtioblk.FeatureWriteZeroes

// MaxQueueSize is the size of the largest ring.
const MaxQueueSize = inflight.MaxQueueSize

// DefaultMaxDispatchedBytes keeps 1,024 unaligned requests of 128 KiB in flight.
const DefaultMaxDispatchedBytes = 160 << 20

const (
	sectorsPerBlockExponent = 3
	sectorsPerBlock         = vdisk.BlockBytes / virtioblk.SectorBytes
	maxZeroSectors          = vdisk.MaxZeroBlocks * sectorsPerBlock
	maxSegmentCount         = 126
	// maxSegmentBytes matters only to a driver with SIZE_MAX.
	maxSegmentBytes = 32 << 10
)

// Config describes a disk. Serial, QueueCount and QueueSize must be equal
// on every host of a VM, and SizeBytes must not decrease.
type Config struct {
	// SizeBytes is a positive multiple of vdisk.BlockBytes.
	SizeBytes uint64
	// Serial is the answer to GET_ID, of at most virtioblk.SerialBytes.
	Serial string
	// A driver may use fewer queues than QueueCount, and any ring size that fits Log.
	QueueCount int
	QueueSize  int
	// Clock times the requests. It may be nil.
	Clock Clock
	// IntakeTimes is nil, or GetIntakeTimeBytes of 8-byte aligned memory that survives with Log.
	IntakeTimes []byte
	// ScheduleReplay, if not nil, delays a replay of over maxImmediateReplayCount requests, and the new requests behind it.
	ScheduleReplay func(replay func())
	// IsHostBusy, if not nil, reports whether ScheduleReplay also delays a shorter replay.
	IsHostBusy func() bool
	// ExtraFeatures are offered beside Features.
	ExtraFeatures uint64
	// Log is at least GetLogBytes(QueueCount, QueueSize) bytes of memory that survives a
	// crash of the process. All zeroes means never used.
	Log     []byte
	Storage vdisk.Storage
	// OnFailure, if not nil, is called when a malformed ring has stopped the device.
	// A guest can repeat that without end, so after maxReportedFailureCount failures it
	// is called only when their count reaches a power of two.
	OnFailure func(error)
	// Account, if not nil, may lower MaxDispatchedBytes down to GuaranteedBytes.
	Account *Account
	// ReadCredit may be nil.
	ReadCredit *ReadCredit
	// KeepOutcome, if not nil, gets the finished storage requests that a stop has kept from
	// completing. It is called like OnFailure, possibly before Session.Stop.
	KeepOutcome func(*vdisk.Request)
	// MaxDispatchedBytes bounds the payload of the requests that are in storage.
	// Further requests wait in the log. 0 selects DefaultMaxDispatchedBytes.
	MaxDispatchedBytes uint64
}

// GetLogBytes returns the size of Config.Log.
func GetLogBytes(queueCount, queueSize int) int { return inflight.GetBytes(queueCount, queueSize) }

func (c *Config) validate() error {
	switch {
	case c.SizeBytes == 0 || c.SizeBytes%vdisk.BlockBytes != 0:
		return fmt.Errorf("disk size %d is not a positive multiple of %d", c.SizeBytes, vdisk.BlockBytes)
	case len(c.Serial) > virtioblk.SerialBytes:
		return fmt.Errorf("serial %q is longer than %d bytes", c.Serial, virtioblk.SerialBytes)
	case c.Storage == nil:
		return errors.New("the device has no storage")
	}
	return nil
}

// GetQueueCount returns Config.QueueCount.
func (d *Device) GetQueueCount() int { return d.config.QueueCount }

// GetMaxRingSize returns the size of the largest ring that fits Config.Log.
func (d *Device) GetMaxRingSize() int { return d.log.GetMaxRingSize() }

// GetFeatures returns the virtio features that the device offers.
func (d *Device) GetFeatures() uint64 { return Features | d.config.ExtraFeatures }

// GetConfigSpace returns the virtio configuration space.
func (d *Device) GetConfigSpace() virtioblk.ConfigSpace {
	return virtioblk.ConfigSpace{
		CapacitySectors: d.getSizeBytes() / virtioblk.SectorBytes,
		MaxSegmentBytes: maxSegmentBytes,
		// Without indirect descriptors, the header and the status take one entry each.
		MaxSegmentCount:         uint32(max(1, min(maxSegmentCount, d.config.QueueSize-2))),
		BlockBytes:              virtioblk.SectorBytes,
		PhysicalBlockExponent:   sectorsPerBlockExponent,
		MinIOBlocks:             sectorsPerBlock,
		QueueCount:              uint16(d.config.QueueCount),
		MaxDiscardSectors:       maxZeroSectors,
		MaxDiscardRanges:        1,
		DiscardAlignmentSectors: sectorsPerBlock,
		MaxWriteZeroesSectors:   maxZeroSectors,
		MaxWriteZeroesRanges:    1,
		WriteZeroesMayUnmap:     true,
	}
}
