package core

import (
	"fmt"
	"math/bits"
	"slices"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

const (
	// A disk gets a segment per store node if each is at least minSegmentBytes,
	// and more only to keep them at most preferredSegmentBytes.
	minSegmentBytes       = 64 << 20
	preferredSegmentBytes = 4 << 30
	maxDiskBytes          = 64 << 40
)

type disk struct {
	*record.Disk
	// vm is nil while the disk is detached.
	vm       *vm
	segments []*segment
	// changeCount is the number of configuration versions after the first, over all segments.
	changeCount uint64
	isDeleted   bool
}

func (c *Core) addDisk(value *record.Disk) *disk {
	d := &disk{Disk: value, segments: make([]*segment, len(value.Segments))}
	c.disks[d.Id] = d
	c.disksByName.Load(d.Name, d)
	for index, config := range value.Segments {
		s := &segment{Segment: config, disk: d, index: uint32(index)}
		d.segments[index] = s
		d.changeCount += uint64(config.Version - 1)
		c.counts.segments++
		c.addReplacedCounts(s, 1)
		updateFlag(&s.isDegraded, true, &c.counts.degradedSegments)
		for memberIndex := range s.replicas {
			c.attachReplica(s, memberIndex)
		}
	}
	return d
}

// getSegmentBytes returns a power of two that splits a disk into at most vdisk.MaxSegmentCount segments.
func getSegmentBytes(sizeBytes uint64, storeCount int) uint64 {
	segmentCount := min(max(uint64(storeCount), divideRoundingUp(sizeBytes, preferredSegmentBytes)), vdisk.MaxSegmentCount)
	return max(uint64(1)<<bits.Len64(divideRoundingUp(sizeBytes, segmentCount)-1), minSegmentBytes)
}

func divideRoundingUp(dividend, divisor uint64) uint64 { return (dividend + divisor - 1) / divisor }

// checkStoreCapacity returns an error unless createDisk can succeed.
func (c *Core) checkStoreCapacity() error {
	if domainCount := len(c.chooseStores(vdisk.ReplicaCount, nil, nil)); domainCount < vdisk.ReplicaCount {
		return fmt.Errorf("a disk needs connected store nodes with free space in %d failure domains, and there are %d",
			vdisk.ReplicaCount, domainCount)
	}
	return nil
}

func (c *Core) createDisk(name string, sizeBytes uint64) *disk {
	value := &record.Disk{
		Id: c.newID(), Name: name, SizeBytes: sizeBytes, CreateUnixNs: c.now.UnixNano(),
		SegmentBytes: getSegmentBytes(sizeBytes, c.storeOrder.Len()),
	}
	// Each choice must see the load of the earlier segments, before addDisk counts it.
	var reserved []*store
	for range divideRoundingUp(sizeBytes, value.SegmentBytes) {
		config := &record.Segment{Version: 1}
		for _, member := range c.chooseStores(vdisk.ReplicaCount, nil, nil) {
			config.Members = append(config.Members, member.newMember(1))
			c.addStoreLoad(member, int64(value.SegmentBytes))
			reserved = append(reserved, member)
		}
		value.Segments = append(value.Segments, config)
	}
	for _, member := range reserved {
		c.addStoreLoad(member, -int64(value.SegmentBytes))
	}
	d := c.addDisk(value)
	c.save(value)
	for _, s := range d.segments {
		c.segmentQueue.push(s)
	}
	return d
}

func (c *Core) removeDisk(d *disk) {
	d.isDeleted = true
	delete(c.disks, d.Id)
	c.disksByName.Delete(d.Name)
	c.deleteRecord(d.Disk)
	c.addTombstone(d.Id)
	for _, s := range d.segments {
		c.counts.segments--
		c.addReplacedCounts(s, -1)
		updateFlag(&s.isDegraded, false, &c.counts.degradedSegments)
		for _, former := range s.formerReplicas {
			c.queueDiskDeletion(former.store, d.Id)
		}
		for memberIndex := range s.replicas {
			c.queueDiskDeletion(s.replicas[memberIndex].store, d.Id)
			c.detachReplica(s, memberIndex)
		}
	}
}

// isInstalled reports whether a quorum of every segment has reported its replica.
func (d *disk) isInstalled() bool {
	return !slices.ContainsFunc(d.segments, func(s *segment) bool {
		installedCount := 0
		for _, member := range s.replicas {
			if member.reportedVersion != 0 {
				installedCount++
			}
		}
		return installedCount < vdisk.Quorum
	})
}
