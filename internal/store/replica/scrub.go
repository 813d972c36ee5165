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
	// maxScrubDuration raises the rate of a large node: 18 TB take 28 MiB/s.
	maxScrubDuration = 7 * 24 * time.Hour
)

// scrubber verifies the engine's metadata and blocks in the background, and hands the
// corrupt blocks to repair.
type scrubber struct {
	interval    time.Duration
	indexChecks indexChecks

	mutex        sync.Mutex
	budget       byteBudget
	nextPassTime time.Duration
	// nextRateTime is when the rate is next fitted to the live data.
	nextRateTime time.Duration
}

func (c *scrubber) initialize(n *Node) {
	now := n.config.Now()
	c.interval = cmp.Or(n.config.ScrubInterval, DefaultScrubInterval)
	c.budget = byteBudget{bytesPerSecond: n.config.ScrubBytesPerSecond, refillTime: now}
	c.nextPassTime = now + min(c.interval, maxFirstScrubDelay)
}

// TickScrub advances the scrub, and reports whether it is enabled. It waits for the disk,
// so a node calls it on another goroutine than Tick.
func (n *Node) TickScrub() bool {
	n.checkIndexes()
	c, now := &n.scrubber, n.config.Now()
	if n.config.ScrubBytesPerSecond == 0 {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.budget.refill(now)
	store := n.engine
	if now >= c.nextPassTime && !store.IsScrubRunning() {
		store.StartScrub()
	}
	if store.IsScrubRunning() && now >= c.nextRateTime {
		c.budget.bytesPerSecond = max(n.config.ScrubBytesPerSecond, int64(store.GetStatistics().LiveBytes/uint64(maxScrubDuration/time.Second)))
		c.nextRateTime = now + time.Minute
	}
	for c.budget.isAvailable() && store.IsScrubRunning() {
		step := store.AdvanceScrub(scrubStepBlocks)
		c.budget.addBytes(-int64(max(step.PageCount, 1)) * vdisk.BlockBytes)
		c.nextPassTime = now + c.interval
		if step.MetadataError != nil {
			n.config.Logger.Warn("log metadata is corrupt; a checkpoint replaces it", "error", step.MetadataError)
			n.config.RequestCommit()
		}
		if s := n.findSegment(step.Key); s != nil {
			s.mutex.Lock()
			for _, corrupt := range step.Corrupt {
				s.recordCorrupt(blockVersion{block: corrupt.Block, version: corrupt.Version})
			}
			s.mutex.Unlock()
		}
	}
	return true
}
