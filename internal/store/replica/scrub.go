package replica

import (
	"cmp"
	"sync"
	"time"

	"drainless/internal/rpc/vdisk"
)

const (
	// DefaultScrubInterval is the default of Config.ScrubInterval.
	DefaultScrubInterval = 24 * time.Hour
	// maxFirstScrubDelay starts the first pass soon, so that a node that restarts
	// often is scrubbed too.
	maxFirstScrubDelay = time.Minute
	scrubStepBlocks    = 64
)

// scrubber verifies the engine's metadata and blocks in the background, and hands the
// corrupt blocks to repair.
type scrubber struct {
	node     *Node
	interval time.Duration

	mutex        sync.Mutex
	budget       byteBudget
	nextPassTime time.Duration
}

func (c *scrubber) initialize(n *Node) {
	now := n.config.Now()
	c.node, c.interval = n, cmp.Or(n.config.ScrubInterval, DefaultScrubInterval)
	c.budget = byteBudget{bytesPerSecond: n.config.ScrubBytesPerSecond, refillTime: now}
	c.nextPassTime = now + min(c.interval, maxFirstScrubDelay)
}

// tick reports whether the scrub is enabled.
func (c *scrubber) tick(now time.Duration) bool {
	if c.node.config.ScrubBytesPerSecond == 0 {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.budget.refill(now)
	store := c.node.engine
	if now >= c.nextPassTime && !store.IsScrubRunning() {
		store.StartScrub()
	}
	for c.budget.isAvailable() && store.IsScrubRunning() {
		step := store.AdvanceScrub(scrubStepBlocks)
		c.budget.addBytes(-int64(max(step.PageCount, 1)) * vdisk.BlockBytes)
		c.nextPassTime = now + c.interval
		if step.MetadataError != nil {
			c.node.config.Logger.Warn("log metadata is corrupt; a checkpoint replaces it", "error", step.MetadataError)
			c.node.config.RequestCommit()
		}
		if s := c.node.findSegment(step.Key); s != nil {
			s.mutex.Lock()
			for _, corrupt := range step.Corrupt {
				s.recordCorrupt(blockVersion{block: corrupt.Block, version: corrupt.Version})
			}
			s.mutex.Unlock()
		}
	}
	return true
}
