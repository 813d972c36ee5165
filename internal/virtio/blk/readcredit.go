package blk

import (
	"sync/atomic"

	"drainless/internal/rpc/vdisk"
)

// ReadCredit paces the reads of the devices of one VM, which dirty its memory whether
// or not its vCPUs run. The zero value, and nil, have no limit.
type ReadCredit struct {
	isLimited atomic.Bool
	// balanceBytes is negative after a read that was larger than the balance.
	balanceBytes atomic.Int64
}

// Grant limits reads, and permits sizeBytes more. Unused credit does not accumulate.
// Device.KickAll then dispatches the reads that waited.
func (c *ReadCredit) Grant(sizeBytes int64) {
	c.balanceBytes.Add(sizeBytes - max(c.balanceBytes.Load(), 0))
	c.isLimited.Store(true)
}

// RemoveLimit undoes Grant. Device.KickAll then dispatches the reads that waited.
func (c *ReadCredit) RemoveLimit() {
	c.isLimited.Store(false)
	c.balanceBytes.Store(0)
}

func (c *ReadCredit) appliesTo(req *request) bool {
	return c != nil && req.operation == vdisk.OperationRead && c.isLimited.Load()
}

func (c *ReadCredit) canDispatch(req *request) bool {
	return !c.appliesTo(req) || c.balanceBytes.Load() > 0
}

func (c *ReadCredit) chargeRequest(req *request) {
	if c.appliesTo(req) {
		c.balanceBytes.Add(-int64(req.length))
	}
}
