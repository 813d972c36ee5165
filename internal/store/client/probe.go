package client

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// MaxSharedEchoAge is how long one attachment's echo counts for the host's other attachments.
const MaxSharedEchoAge = 250 * time.Millisecond

// getEchoTemplate returns the message that every echo clones.
var getEchoTemplate = sync.OnceValue(func() *wire.Message {
	message := &wire.Message{Kind: wire.KindPing, BlockCount: wire.EchoBlocks, Data: buffer.Get(wire.EchoBlocks * vdisk.BlockBytes)}
	clear(message.Data.Bytes)
	addChecksums(message)
	return message
})

// echoState is a lane's part in the current probe.
type echoState uint8

const (
	echoUnsent echoState = iota
	echoQueued
	echoSent
	echoAnswered
	// echoFailed means that the connection ended before the answer. The next
	// connection proves nothing, because a handshake needs no full-size packet.
	echoFailed
)

// probe is one round of echoes.
type probe struct {
	id        uint64
	startTime time.Duration
	waiters   []func(error)
}

// Probe exchanges 12 KiB in both directions with a quorum of every segment. The
// echo has no epoch, so it raises no fence and waits for no storage. It fails with
// ErrUnreachable when links are down, as they go once a lost packet has silenced
// them. A node whose protocol has no echo passes with its link. done is not
// called after Close.
func (a *Attachment) Probe(done func(error)) { a.startProbe(false, done) }

// RenewProbe is Probe, but skips the nodes that have answered this host an echo sent within
// MaxSharedEchoAge. The echoes of a host thus grow with its store nodes, not with its disks.
func (a *Attachment) RenewProbe(done func(error)) { a.startProbe(true, done) }

func (a *Attachment) startProbe(canShareEchoes bool, done func(error)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return
	}
	if a.probe == nil {
		a.lastRoundID++
		a.probe = &probe{id: a.lastRoundID, startTime: a.client.environment.Now()}
		for _, l := range a.lanes {
			l.echo = echoUnsent
			if canShareEchoes && l.state == linkUp && a.probe.startTime < time.Duration(l.peer.echoExpiryTime.Load()) {
				l.echo = echoAnswered
			}
		}
	}
	a.probe.waiters = append(a.probe.waiters, done)
	a.advanceProbe()
	a.deferNotification()
}

// ProbeSegments is Attachment.Probe without a grant. tokens has the configuration
// of every segment of one disk. done is called unless ProbeSegments returns an error.
func (c *Client) ProbeSegments(tokens [][]byte, done func(error)) error {
	var grant vdisk.Grant
	if len(tokens) > 0 {
		config, err := wire.VerifyConfig(c.environment.Verifier, tokens[0])
		if err != nil {
			return err
		}
		grant.Disk = config.Disk
	}
	a, err := c.attachGrant(grant, Config{Segments: tokens, State: make([]byte, StateBytes)})
	if err != nil {
		return err
	}
	a.Probe(func(err error) {
		a.Close()
		done(err)
	})
	return nil
}

// advanceProbe queues the echoes that can be sent, and ends the probe once its outcome is known.
func (a *Attachment) advanceProbe() {
	if a.probe == nil {
		return
	}
	for _, l := range a.lanes {
		l.advanceEcho()
	}
	isComplete := true
	for index := range a.segments {
		seg := &a.segments[index]
		answered := seg.selectSlots(func(m *member) bool { return m.lane.echo == echoAnswered })
		failed := seg.selectSlots(func(m *member) bool { return m.lane.echo == echoFailed || m.lane.state == linkDown }) &^ answered
		if !seg.isQuorum(seg.dataSlots &^ failed) {
			a.endProbe(fmt.Errorf("segment %d of disk %s: %w: no echo of %d bytes from %v; check the nodes and the path MTU",
				index, a.grant.Disk, ErrUnreachable, wire.EchoBlocks*vdisk.BlockBytes, seg.listNodes(failed)))
			return
		}
		isComplete = isComplete && seg.isQuorum(seg.dataSlots&answered)
	}
	if isComplete {
		a.endProbe(nil)
	}
}

func (a *Attachment) endProbe(err error) {
	for _, done := range a.probe.waiters {
		queueCallback(a, done, err)
	}
	a.probe = nil
}

func (a *Attachment) handleEchoReply(l *lane, reply *wire.Message) {
	if a.probe != nil && reply.ID == a.probe.id && reply.GetPayloadBytes() == wire.EchoBlocks*vdisk.BlockBytes {
		l.echo = echoAnswered
		l.peer.echoExpiryTime.Store(int64(a.probe.startTime + MaxSharedEchoAge))
		a.advanceProbe()
	}
}

func (l *lane) advanceEcho() {
	switch {
	case l.state == linkDown && (l.echo == echoQueued || l.echo == echoSent):
		l.echo = echoFailed
	case l.state != linkUp || l.echo != echoUnsent:
	default:
		l.echo = echoQueued
		l.markReady(priorityControl)
	}
}

// collectEcho requires room in batch.
func (l *lane) collectEcho(batch []wire.Message) []wire.Message {
	a := l.attachment
	if l.echo != echoQueued || a.probe == nil {
		return batch
	}
	echo := getEchoTemplate().Clone()
	l.echo, echo.Attachment, echo.ID = echoSent, a.id, a.probe.id
	return append(batch, echo)
}

func (seg *segment) listNodes(slots slotSet) []string {
	var nodes []string
	for slot := range slots.iterate {
		nodes = append(nodes, seg.members[slot].lane.peer.node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
