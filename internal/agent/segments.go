package agent

import (
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/vmm"
)

// updateSegments installs newer segment configurations of one disk, and saves
// them so that a restarted agent finds the members without a controller.
func (c *vmCopy) updateSegments(diskID uint64, tokens [][]byte) {
	err := c.useInstance(func(vmm.Instance) error {
		for index, d := range c.disks {
			if d.spec.Id == diskID {
				if err := d.attachment.UpdateSegments(tokens); err != nil {
					return err
				}
				return c.saveSegments(index, tokens)
			}
		}
		return nil
	})
	if err != nil && c.ctx.Err() == nil {
		c.vm.logger.Warn("could not update the segment configurations", "disk_id", formatID(diskID), "error", err)
	}
}

// cloneAssignment returns the assignment with the latest segment configurations.
func (c *vmCopy) cloneAssignment() *nodepb.Assignment {
	c.segmentMutex.Lock()
	defer c.segmentMutex.Unlock()
	return proto.CloneOf(c.assignment)
}

func (c *vmCopy) saveSegments(diskIndex int, tokens [][]byte) error {
	c.segmentMutex.Lock()
	defer c.segmentMutex.Unlock()
	verifier := c.vm.agent.config.Credentials.GrantVerifier()
	saved := c.assignment.Disks[diskIndex].Segments
	for _, token := range tokens {
		config, err := vdisk.VerifyToken[vdisk.SegmentConfig](verifier, token)
		if err != nil {
			return err
		}
		if int(config.Index) >= len(saved) {
			continue
		}
		previous, err := vdisk.VerifyToken[vdisk.SegmentConfig](verifier, saved[config.Index])
		if err != nil {
			return err
		}
		if config.Disk == previous.Disk && config.Version > previous.Version {
			saved[config.Index] = token
		}
	}
	return saveMessage(filepath.Join(c.directory, assignmentFileName), c.assignment)
}
