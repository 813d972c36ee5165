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

// scrubber verifies every stored block in the background, and hands the corrupt
// ones to repair.
type scrubber struct {
	node     *Node
	interval time.Duration

	mutex        sync.Mutex
	budget       byteBudget
	nextPassTime time.Duration
	// remaining has the segments of the current pass, the first from nextBlock on.
	remaining []*segment
	nextBlock uint64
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
	if len(c.remaining) == 0 && now >= c.nextPassTime {
		c.remaining, c.nextPassTime = c.node.listSegments(), now+c.interval
	}
	for len(c.remaining) > 0 && c.budget.isAvailable() {
		s := c.remaining[0]
		result := c.node.engine.Scrub(s.key, c.nextBlock, scrubStepBlocks)
		c.budget.addBytes(-int64(max(result.VerifiedCount, 1)) * vdisk.BlockBytes)
		s.mutex.Lock()
		for _, corrupt := range result.Corrupt {
			s.noteCorrupt(blockVersion{block: corrupt.Block, version: corrupt.Version})
		}
		s.mutex.Unlock()
		c.nextBlock, c.nextPassTime = result.NextBlock, now+c.interval
		if result.IsDone {
			c.remaining, c.nextBlock = c.remaining[1:], 0
		}
	}
	return true
}
