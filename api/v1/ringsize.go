package apiv1

import "math/bits"

// GetRingSize returns the size of each of the disk's virtqueues: the lowest power of two that holds QueueDepth.
func (x *DiskSpec) GetRingSize() uint32 { return 1 << bits.Len32(x.QueueDepth-1) }
