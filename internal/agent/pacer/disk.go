package pacer

import (
	"slices"
	"time"
)

// TCP shares a full link by its own rules, however short the queue: beside Reno, a BBR connection gets almost nothing.
// So pre-copy also waits while disk requests wait for the link in their sockets.
const (
	// Pre-copy yields to more than maxDiskBacklogBytes, unless the link has been free within freeLinkMemoryTime.
	maxDiskBacklogBytes = 64 << 10
	freeLinkMemoryTime  = 50 * time.Millisecond
	// It still writes once per maxYieldTime.
	maxYieldTime = 15 * time.Millisecond
	// A poll reads the connections that had a backlog, and polledDiskConnectionCount others in turn.
	polledDiskConnectionCount = 8
)

// diskConnection returns the bytes that wait for the link. isOpen is false once it has been closed.
type diskConnection func() (backlogBytes int, isOpen bool)

// diskTraffic has the host's connections to the store. Pacer.mutex guards it.
type diskTraffic struct {
	// idle are in the order in which they are read.
	idle, backlogged []diskConnection
	backlogBytes     int
}

// addDiskConnection also forgets closed connections, which no poll does while the host sends no pre-copy.
func (p *Pacer) addDiskConnection(connection diskConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.disks.pollBacklog()
	p.disks.idle = append(p.disks.idle, connection)
}

func (d *diskTraffic) pollBacklog() {
	count := min(len(d.idle), polledDiskConnectionCount)
	polled := slices.Concat(d.backlogged, d.idle[:count])
	d.idle, d.backlogged, d.backlogBytes = d.idle[count:], d.backlogged[:0], 0
	for _, connection := range polled {
		if backlogBytes, isOpen := connection(); backlogBytes > 0 {
			d.backlogged, d.backlogBytes = append(d.backlogged, connection), d.backlogBytes+backlogBytes
		} else if isOpen {
			d.idle = append(d.idle, connection)
		}
	}
}

func (p *Pacer) wasLinkFree(now time.Time) bool { return now.Sub(p.freeTime) < freeLinkMemoryTime }

func (p *Pacer) mustYieldToDisks(now time.Time) bool {
	return p.disks.backlogBytes > maxDiskBacklogBytes && !p.wasLinkFree(now) && now.Sub(p.admissionTime) < maxYieldTime
}
