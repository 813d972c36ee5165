package wire

import (
	"fmt"

	"drainless/internal/rpc/vdisk"
)

// maxSegmentBytes keeps chunk numbers within 32 bits.
const maxSegmentBytes = 1 << 50

// VerifyConfig checks the signature and the geometry of a configuration token.
func VerifyConfig(verify vdisk.Verifier, token []byte) (vdisk.SegmentConfig, error) {
	config, err := vdisk.VerifyToken[vdisk.SegmentConfig](verify, token)
	if err != nil {
		return config, fmt.Errorf("segment configuration: %w", err)
	}
	switch {
	case config.SegmentBytes == 0 || config.SegmentBytes%vdisk.BlockBytes != 0 || config.SegmentBytes > maxSegmentBytes:
		err = fmt.Errorf("segment_bytes %d is not a multiple of %d between 1 and %d", config.SegmentBytes, vdisk.BlockBytes, uint64(maxSegmentBytes))
	case config.DiskBytes == 0 || config.DiskBytes > config.SegmentBytes*vdisk.MaxSegmentCount:
		err = fmt.Errorf("disk_bytes %d does not fill between 1 and %d segments", config.DiskBytes, vdisk.MaxSegmentCount)
	case int64(config.Index) >= int64(GetSegmentCount(&config)):
		err = fmt.Errorf("index %d is beyond disk_bytes %d", config.Index, config.DiskBytes)
	case config.Version == 0:
		err = fmt.Errorf("version is %d, expected at least 1", config.Version)
	default:
		err = config.ValidateMembers()
	}
	if err != nil {
		return config, fmt.Errorf("segment configuration of disk %s: %w", config.Disk, err)
	}
	return config, nil
}

// GetSegmentCount returns the number of segments of the disk.
func GetSegmentCount(config *vdisk.SegmentConfig) int {
	return int((config.DiskBytes + config.SegmentBytes - 1) / config.SegmentBytes)
}

// GetDiskBlocks returns the number of blocks of the disk, a partial one included.
func GetDiskBlocks(config *vdisk.SegmentConfig) uint64 {
	return (config.DiskBytes + vdisk.BlockBytes - 1) / vdisk.BlockBytes
}

// GetSegmentBlocks returns the number of blocks of the segment. The last segment
// of a disk may be short.
func GetSegmentBlocks(config *vdisk.SegmentConfig) uint64 {
	stride := config.SegmentBytes / vdisk.BlockBytes
	return min(stride, GetDiskBlocks(config)-uint64(config.Index)*stride)
}
