package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// maxRepliesPerLock bounds the time for which Receive holds an attachment's mutex.
const maxRepliesPerLock = 128

type linkState uint8

const (
	// linkConnecting lasts until the first dial has an outcome.
	linkConnecting linkState = iota
	linkUp
	linkDown
)

// peer is the wire.SplitEndpoint of the link to one store node. It serves the lanes
// of the attachments by deficit round robin, all control messages ahead of all data.
type peer struct {
	node, address string
	link          wire.Link
	// dialTime is when the first dial began.
	dialTime time.Duration
	// closeDeadline is guarded by Client.mutex.
	closeDeadline time.Duration
	// trailingBytes is the sum of lane.trailingBytes.
	trailingBytes atomic.Int64
	// pooledCost is the sum of lane.pooledCost.
	pooledCost atomic.Int64
	// echoExpiryTime is the time.Duration until which the latest answered echo counts for RenewProbe.
	echoExpiryTime atomic.Int64
	// isEchoLost is true while the link is down only for lack of an echo.
	isEchoLost atomic.Bool
	// replyTime is the time.Duration at which a session last got a reply from the node.
	replyTime atomic.Int64
	// repetitionBudget is earned by replies, and spent by resendIfLost.
	repetitionBudget payloadBudget
	// isBulkTurn belongs to the caller of Collect.
	isBulkTurn bool

	mutex      sync.Mutex
	state      linkState
	lanes      map[uint32]*lane
	readyLanes [priorityCount][]*lane
	// finalMessages has the last watermarks of closed attachments.
	finalMessages []wire.Message
}

func (p *peer) isLinkTo(member vdisk.Member) bool {
	return p.node == member.Node && p.address == member.Address
}

func (p *peer) addLane(attachment *Attachment) *lane {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l := &lane{attachment: attachment, peer: p, state: p.state}
	l.abandonQueue()
	p.lanes[attachment.id] = l
	return l
}

func (p *peer) removeLane(l *lane) (isUnused bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.lanes, l.attachment.id)
	for class, ready := range p.readyLanes {
		p.readyLanes[class] = slices.DeleteFunc(ready, func(other *lane) bool { return other == l })
	}
	return len(p.lanes) == 0
}

func (p *peer) findLane(attachmentID uint32) *lane {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lanes[attachmentID]
}

func (p *peer) pushFinalMessage(message wire.Message) {
	p.mutex.Lock()
	p.finalMessages = append(p.finalMessages, message)
	p.mutex.Unlock()
	p.link.Wake()
}

func (p *peer) collectFinalMessages(batch []wire.Message) []wire.Message {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := min(len(p.finalMessages), cap(batch)-len(batch))
	batch = append(batch, p.finalMessages[:count]...)
	if p.finalMessages = p.finalMessages[count:]; len(p.finalMessages) == 0 {
		p.finalMessages = nil
	}
	return batch
}

// SetConnected implements wire.Endpoint.
func (p *peer) SetConnected(isConnected bool) {
	state := linkDown
	if isConnected {
		state = linkUp
		p.isEchoLost.Store(false)
	}
	p.echoExpiryTime.Store(0)
	p.mutex.Lock()
	wasDown := p.state == linkDown
	p.state, p.finalMessages = state, nil
	lanes := listByKey(p.lanes)
	p.mutex.Unlock()
	if wasDown && !isConnected {
		return
	}
	for _, l := range lanes {
		l.attachment.mutex.Lock()
		if !l.isClosed {
			l.attachment.setLinkState(l, state)
		}
		l.attachment.unlockAndNotify(nil)
	}
}

// SetEchoLost implements wire.EchoObserver.
func (p *peer) SetEchoLost(isLost bool) { p.isEchoLost.Store(isLost) }

// Receive implements wire.Endpoint.
func (p *peer) Receive(replies []wire.Message) {
	for len(replies) > 0 {
		count := 1
		for count < min(len(replies), maxRepliesPerLock) && replies[count].Attachment == replies[0].Attachment {
			count++
		}
		if l := p.findLane(replies[0].Attachment); l != nil {
			p.deliverReplies(l, replies[:count])
		}
		for index := range count {
			replies[index].Release()
		}
		replies = replies[count:]
	}
}

func (p *peer) deliverReplies(l *lane, replies []wire.Message) {
	for index := range replies {
		if reply := &replies[index]; reply.Kind == wire.KindRead && !hasValidChecksums(reply) {
			// The replica verified its copy, so the data was damaged on its way here.
			testhook.MarkBranch("client.damaged-reply")
			reply.Status = wire.StatusUnavailable
		}
	}
	p.repetitionBudget.recordCompletion(uint32(len(replies)))
	l.attachment.mutex.Lock()
	if s := l.attachment.session; s != nil {
		s.now = l.attachment.client.environment.Now()
		p.replyTime.Store(int64(s.now))
	}
	for index := range replies {
		if !l.isClosed {
			l.attachment.handleReply(l, &replies[index])
		}
	}
	spare := finishedListPool.Get().(*[]*vdisk.Request)
	*spare = l.attachment.unlockAndNotify(*spare)
	finishedListPool.Put(spare)
}

var finishedListPool = sync.Pool{New: func() any { return new([]*vdisk.Request) }}

func hasValidChecksums(reply *wire.Message) bool {
	if reply.Data == nil {
		return true
	}
	if len(reply.Data.Bytes) != reply.Blocks.Len()*vdisk.BlockBytes {
		return false
	}
	for index := range reply.Blocks.Len() {
		data := wire.GetBlockBytes(reply.Data.Bytes, index)
		switch block := reply.Blocks.Get(index); block.State {
		case wire.BlockData:
			if wire.ComputeChecksum(data) != block.Checksum {
				return false
			}
		case wire.BlockZero:
			if !isZeroBlock(data) {
				return false
			}
		}
	}
	return true
}
