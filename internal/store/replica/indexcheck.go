package replica

import (
	"slices"
	"sync"
	"time"

	"drainless/internal/platform/sliceset"
	"drainless/internal/store/engine"
)

// A seed gives up only the unreadable chunks that the operator's plan has listed, so it reads its index pages before it describes itself.

const (
	// indexCheckTimeout is how long a description waits for those reads, which then go on. It is half of the survey's timeout.
	indexCheckTimeout = 5 * time.Second
	// indexCheckStepDuration is the time after which one call of checkIndexes starts no further segment.
	indexCheckStepDuration = time.Second
)

// indexChecks has the segments whose index pages are yet to be read.
type indexChecks struct {
	mutex sync.Mutex
	keys  []engine.SegmentKey
}

func (c *indexChecks) add(key engine.SegmentKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keys = sliceset.Add(c.keys, key)
}

func (c *indexChecks) remove(key engine.SegmentKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keys = sliceset.Remove(c.keys, key)
}

func (c *indexChecks) has(key engine.SegmentKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Contains(c.keys, key)
}

func (c *indexChecks) listKeys() []engine.SegmentKey {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.keys)
}

// checkIndexes waits for the disk.
func (n *Node) checkIndexes() {
	deadline := n.config.Now() + indexCheckStepDuration
	for _, key := range n.scrubber.indexChecks.listKeys() {
		if n.config.Now() > deadline {
			return
		}
		n.engine.CheckIndexPages(key)
		n.scrubber.indexChecks.remove(key)
	}
}

func (n *Node) hasUnreadableChunk(key engine.SegmentKey) bool {
	return slices.ContainsFunc(n.engine.ListUnreadableChunks(), func(unreadable engine.UnreadableChunk) bool { return unreadable.Key == key })
}
