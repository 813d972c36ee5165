package core

import (
	"fmt"

	"github.com/tidwall/btree"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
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

// listStoresOnMachine returns the names of the store nodes that last ran on machineID.
func (c *Core) listStoresOnMachine(machineID string) (names []string) {
	for _, s := range c.stores.Values() {
		if machineID != "" && s.MachineId == machineID {
			names = append(names, s.Name)
		}
	}
	return names
}

// findStoreOutageCause returns why store node name may not stop while those for which
// isDown is true are down too, or "" if every segment keeps its quorum.
func (c *Core) findStoreOutageCause(name string, isDown func(name string) bool) string {
	candidate, _ := c.stores.Get(name)
	if candidate == nil {
		return ""
	}
	for _, s := range candidate.segments {
		for slot := range vdisk.ReplicaCount {
			if peer := s.replicas[slot].store; peer != candidate && (isDown(peer.Name) || !s.isVoting(slot)) {
				return fmt.Sprintf("disk %q has no quorum without store node %s until %s votes", s.disk.Name, name, peer.Name)
			}
		}
	}
	return ""
}
