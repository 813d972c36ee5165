// Package client is the host's side of the store protocol: it registers grants,
// fences, reads and writes at a quorum, settles and recovers. It is a
// deterministic state machine, which a transport drives through wire.Endpoint
// and Client.Tick.
//
// Each attachment has one mutex. The lock order is Attachment.mutex,
// Client.mutex, peer.mutex. No lock is held across I/O or a callback, and each
// is held for one bounded batch, so storage cannot delay Stop.
package client

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

const (
	// A read waits for hedgeLatencyFactor times the mean latency, within these
	// limits, before it asks the third replica, or the others for its payload.
	minHedgeDelay      = 2 * time.Millisecond
	maxHedgeDelay      = 80 * time.Millisecond
	hedgeLatencyFactor = 4
	// maxHedgeCheckInterval bounds the time for which a read waits for a silent replica, whatever the latency has been.
	maxHedgeCheckInterval = time.Second
	// slowReadLatency is the mean latency from which a read asks all three replicas at once, while slowReadBudget lasts.
	slowReadLatency = 20 * time.Millisecond
	// avoidDuration is how long reads go elsewhere after a replica was late.
	avoidDuration = 100 * time.Millisecond
	// avoidExclusionDuration is how long after that no other member is avoided, unless it is silent.
	avoidExclusionDuration = 500 * time.Millisecond
	// retryDelay separates the attempts at a replica that answered "unavailable".
	retryDelay = 50 * time.Millisecond
	// watermarkDelay is how long a new watermark waits for a request to carry it.
	watermarkDelay = 100 * time.Millisecond
	// After idleWatermarkBurst watermarks without a request, a session sends one per idleWatermarkInterval.
	// Each costs as many packets and commits as a write, and a disk that is often idle soon sends a request.
	idleWatermarkBurst, idleWatermarkInterval = 4, time.Second
	// linkLingerDuration is how long a link without attachments stays open.
	linkLingerDuration = 30 * time.Second

	noDeadline = time.Duration(math.MaxInt64)
)

// Environment is what a Client needs from its transport.
type Environment struct {
	Verifier vdisk.Verifier
	// Dial opens the link to one store node. The Client shares it among all
	// attachments, and closes it when it has been unused for a while. The
	// transport probes liveness with wire.KindPing; Receive ignores the replies.
	Dial wire.Dialer
	// Now returns a monotonic time.
	Now func() time.Duration
	// ScheduleTick asks for one call of Client.Tick once Now has reached deadline.
	// It replaces the previous request. It is called with locks held, so it must
	// neither block nor call the Client. Resetting one timer implements it.
	ScheduleTick func(deadline time.Duration)
}

// Client has the attachments of one host. It is safe for concurrent use.
type Client struct {
	environment Environment

	mutex            sync.Mutex
	isClosed         bool
	lastAttachmentID uint32
	// attachments is in the order of their ids. A change replaces the slice, so a caller may keep it.
	attachments []*Attachment
	peers       []*peer

	tickMutex    sync.Mutex
	tickDeadline atomic.Int64

	forwardedCount atomic.Uint64
	// readBudget is earned by completed reads, and slowReadBudget only by time.
	readBudget, slowReadBudget payloadBudget
}

// New returns a Client without attachments.
func New(environment Environment) *Client {
	c := &Client{environment: environment}
	c.tickDeadline.Store(int64(noDeadline))
	return c
}

// Tick does the work whose deadline has passed. An early call is harmless.
func (c *Client) Tick() {
	c.tickMutex.Lock()
	c.tickDeadline.Store(int64(noDeadline))
	c.tickMutex.Unlock()
	now := c.environment.Now()
	for _, attachment := range c.listAttachments() {
		attachment.tick(now)
	}
	c.closeUnusedLinks(now)
}

// Close closes every attachment and link.
func (c *Client) Close() {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	for _, attachment := range c.listAttachments() {
		attachment.Close()
	}
	c.closeUnusedLinks(noDeadline)
}

func (c *Client) scheduleTick(deadline time.Duration) {
	if int64(deadline) >= c.tickDeadline.Load() {
		return
	}
	c.tickMutex.Lock()
	defer c.tickMutex.Unlock()
	if int64(deadline) < c.tickDeadline.Load() {
		c.tickDeadline.Store(int64(deadline))
		c.environment.ScheduleTick(deadline)
	}
}

func (c *Client) listAttachments() []*Attachment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.attachments
}

// listByKey returns the values of a map in a deterministic order.
func listByKey[V any](entries map[uint32]V) []V {
	values := make([]V, 0, len(entries))
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		values = append(values, entries[key])
	}
	return values
}

func (c *Client) addAttachment(attachment *Attachment) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return ErrClosed
	}
	c.lastAttachmentID++
	attachment.id = c.lastAttachmentID
	c.attachments = append(slices.Clip(c.attachments), attachment)
	return nil
}

func (c *Client) removeAttachment(attachment *Attachment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.attachments = slices.DeleteFunc(slices.Clone(c.attachments), func(other *Attachment) bool { return other == attachment })
}

// openLane returns a new lane from attachment to the node of member.
func (c *Client) openLane(attachment *Attachment, member vdisk.Member) *lane {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.peers, func(p *peer) bool { return p.isLinkTo(member) })
	if index < 0 {
		index = len(c.peers)
		p := &peer{node: member.Node, address: member.Address, dialTime: c.environment.Now(), lanes: map[uint32]*lane{}}
		c.peers = append(c.peers, p)
		p.link = c.environment.Dial(member.Node, member.Address, p)
	}
	c.peers[index].closeDeadline = noDeadline
	return c.peers[index].addLane(attachment)
}

func (c *Client) closeLane(l *lane) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isUnused := l.peer.removeLane(l); isUnused {
		l.peer.closeDeadline = c.environment.Now() + linkLingerDuration
		c.scheduleTick(l.peer.closeDeadline)
	}
}

func (c *Client) closeUnusedLinks(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.peers = slices.DeleteFunc(c.peers, func(p *peer) bool {
		if now < p.closeDeadline {
			c.scheduleTick(p.closeDeadline)
			return false
		}
		p.link.Close()
		return true
	})
}
