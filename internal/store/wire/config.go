package wire

import (
	"fmt"

	"drainless/internal/rpc/vdisk"
)

// VerifyConfig checks the signature and the geometry of a configuration token.
func VerifyConfig(verify vdisk.Verifier, token []byte) (vdisk.SegmentConfig, error) {
	config, err := vdisk.VerifyToken[vdisk.SegmentConfig](verify, token)
	if err != nil {
		return config, fmt.Errorf("segment configuration: %w", err)
	}
	switch err = config.ValidateLayout(); {
	case err != nil:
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

// GetSegmentBlocks returns the number of blocks of the segment.
func GetSegmentBlocks(config *vdisk.SegmentConfig) uint64 {
	return config.GetGrownLayout().GetSegmentBlocks(int(config.Index))
}
