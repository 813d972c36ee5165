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
	// It still writes once per maxYieldTime.
	maxYieldTime = 15 * time.Millisecond
	// A backlog that outlasts saturationTime of yielding belongs to a writer that fills any link. Pre-copy then earns
	// one byte per diskBytesPerCredit that it delivers. A higher share would overload disks that need 80% of the link.
	saturationTime     = time.Second
	diskBytesPerCredit = 4
	maxCreditBytes     = 4 << 20
	// Each end of a backlog counts recoveryTime against saturationTime: disks that catch up need the whole yield.
	recoveryTime = 200 * time.Millisecond
	// A poll reads the connections that had a backlog, and polledDiskConnectionCount others in turn.
	polledDiskConnectionCount = 8
)

// diskStatus is the kernel's state of one connection to the store.
type diskStatus struct {
	// backlogBytes wait for the link.
	backlogBytes      int
	acknowledgedBytes uint64
	isClosed          bool
}

type diskConnection struct {
	readStatus func() diskStatus
	status     diskStatus
}

// diskTraffic has the host's connections to the store. Pacer.mutex guards it.
type diskTraffic struct {
	// idle are in the order in which they are read.
	idle, backlogged []*diskConnection
	backlogBytes     int
	pollTime         time.Time
	// backlogTime is the recent time with a backlog, up to twice saturationTime.
	backlogTime time.Duration
	// creditBytes may be written in spite of the backlog, and of the queue that it builds.
	creditBytes int
}

// addDiskConnection also forgets closed connections, which no poll does while the host sends no pre-copy.
func (p *Pacer) addDiskConnection(readStatus func() diskStatus) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.disks.pollBacklog(time.Now())
	p.disks.idle = append(p.disks.idle, &diskConnection{readStatus: readStatus})
}

func (d *diskTraffic) pollBacklog(now time.Time) {
	elapsed, hadBacklog := now.Sub(d.pollTime), d.backlogBytes > maxDiskBacklogBytes
	if d.pollTime = now; hadBacklog && elapsed < saturationTime {
		d.backlogTime = min(d.backlogTime+elapsed, 2*saturationTime)
	} else {
		d.backlogTime = max(d.backlogTime-elapsed, 0)
	}
	count := min(len(d.idle), polledDiskConnectionCount)
	polled := slices.Concat(d.backlogged, d.idle[:count])
	d.idle, d.backlogged, d.backlogBytes = d.idle[count:], d.backlogged[:0], 0
	for _, c := range polled {
		previous := c.status
		if c.status = c.readStatus(); c.status.isClosed {
			continue
		}
		d.creditBytes += int(c.status.acknowledgedBytes-previous.acknowledgedBytes) / diskBytesPerCredit
		if c.status.backlogBytes > 0 {
			d.backlogged, d.backlogBytes = append(d.backlogged, c), d.backlogBytes+c.status.backlogBytes
		} else {
			d.idle = append(d.idle, c)
		}
	}
	if hadBacklog && d.backlogBytes <= maxDiskBacklogBytes {
		d.backlogTime = max(d.backlogTime-recoveryTime, 0)
	}
	if d.creditBytes = min(d.creditBytes, maxCreditBytes); d.backlogTime < saturationTime {
		d.creditBytes = 0
	}
}

// spendCredit charges a later round half, because its guest is throttled for as long as it is slow.
func (d *diskTraffic) spendCredit(writeBytes int, isLaterRound bool) {
	if isLaterRound {
		writeBytes /= 2
	}
	d.creditBytes = max(d.creditBytes, 0) - writeBytes
}

// IsSaturatedByDisks reports whether the last poll found a backlog that had outlasted saturationTime. It takes no lock, since a pause calls it.
func (p *Pacer) IsSaturatedByDisks() bool { return p.isSaturatedByDisks.Load() }

func (p *Pacer) mustYieldToDisks(now time.Time) bool {
	return p.disks.backlogBytes > maxDiskBacklogBytes && !p.link.wasFree(now) && now.Sub(p.admissionTime) < maxYieldTime
}
