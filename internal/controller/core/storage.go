package core

import (
	"github.com/tidwall/btree"

	"drainless/internal/controller/record"
)

// storageState is the part of Core that places segments on store nodes.
type storageState struct {
	disks       map[uint64]*disk
	disksByName btree.Map[string, *disk]
	stores      btree.Map[string, *store]
	// storeOrder has the stores that can take a replica, least loaded first.
	storeOrder *btree.BTreeG[*store]
	// blockedSegments wait for a store that can take a replica.
	blockedSegments []*segment

	segmentQueue workQueue[*segment]
	storeQueue   workQueue[*store]
}

func newStorageState(diskCount int) storageState {
	return storageState{disks: make(map[uint64]*disk, diskCount), storeOrder: newOrderedSet(isStorePreferred)}
}

func (c *Core) loadStores(records []record.Record) {
	for _, value := range selectRecords[*record.Store](records) {
		c.addStore(value)
	}
}

// reconcileNextStorageObject reports whether a segment or a store was queued.
func (c *Core) reconcileNextStorageObject() bool {
	return c.segmentQueue.runNext(c.reconcileSegment) || c.storeQueue.runNext(c.sendStoreCommands)
}
