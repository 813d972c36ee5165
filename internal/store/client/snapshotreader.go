package client

import (
	"fmt"
	"slices"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

// SnapshotReader reads one snapshot of one disk. It has no epoch, so it neither fences the disk's
// owner nor is fenced. It takes the highest version of two voters that list the snapshot's cut.
type SnapshotReader struct {
	attachment *Attachment
	// listings has the latest round of ListChanges of each segment.
	listings []changeListing
}

type changeListing struct {
	id         uint64
	base       vdisk.Version
	firstBlock uint64
	replies    [vdisk.ReplicaCount]wire.Message
	// done is nil once the round has ended.
	done func(Changes)
}

// Changes is one page of the blocks in which a snapshot of a segment differs from a base.
type Changes struct {
	// Cut is the base of a later snapshot's changes.
	Cut vdisk.Version
	// DataRanges must be read, and ZeroRanges are zero. All are disjoint, and each list is in ascending order.
	DataRanges, ZeroRanges []wire.Range
	// NextBlock is the firstBlock of the next page, or zero after the last.
	NextBlock uint64
}

// OpenSnapshot verifies the grant of a snapshot and the disk's configurations, and opens the links. complete gets the finished reads.
func (c *Client) OpenSnapshot(grantToken []byte, segments [][]byte, complete vdisk.Completer) (*SnapshotReader, error) {
	grant, err := vdisk.VerifyToken[vdisk.Grant](c.environment.Verifier, grantToken)
	if err != nil {
		return nil, fmt.Errorf("grant: %w", err)
	}
	if grant.Snapshot == 0 {
		return nil, fmt.Errorf("grant %d of disk %s names no snapshot", grant.Number, grant.Disk)
	}
	a, err := c.attachGrant(grant, Config{Grant: slices.Clone(grantToken), Segments: segments, State: make([]byte, StateBytes)})
	if err != nil {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.state.markRecovered()
	a.session = newSession(a, 0, complete)
	a.session.reader = &SnapshotReader{attachment: a, listings: make([]changeListing, len(a.segments))}
	for index := range a.session.segments {
		a.session.segments[index].isHeld, a.session.segments[index].cuts.isLearned = true, true
	}
	return a.session.reader, nil
}

// GetLayout returns the layout of the disk.
func (r *SnapshotReader) GetLayout() vdisk.Layout { return r.attachment.layout }

// GetStall is Attachment.GetStall. A deleted snapshot causes StallDenied.
func (r *SnapshotReader) GetStall() (Stall, time.Duration) { return r.attachment.GetStall() }

// Close abandons the unfinished reads and listings.
func (r *SnapshotReader) Close() { r.attachment.Close() }

// SubmitRead is vdisk.Session.Submit for one read. It does nothing after Close.
func (r *SnapshotReader) SubmitRead(request *vdisk.Request) {
	r.attachment.mutex.Lock()
	s := r.attachment.session
	r.attachment.mutex.Unlock()
	if request.Operation = vdisk.OperationRead; s != nil {
		s.Submit([]*vdisk.Request{request})
	}
}

// ListChanges finds the blocks of a segment, from firstBlock on, that were written after the cut base, or ever if that
// is zero. firstBlock is zero or a Changes.NextBlock. It supersedes the segment's previous call.
func (r *SnapshotReader) ListChanges(segmentIndex int, base vdisk.Version, firstBlock uint64, done func(Changes)) {
	a := r.attachment
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.session == nil {
		return
	}
	a.lastRoundID++
	r.listings[segmentIndex] = changeListing{id: a.lastRoundID, base: base, firstBlock: firstBlock, done: done}
	// As in a settlement, fenced has the replies, so that a new configuration discards them and a stall names the others.
	state := &a.session.segments[segmentIndex]
	state.isSettling, state.fenced, state.fenceTime = true, 0, a.client.environment.Now()
	a.queueControlToAll(&a.segments[segmentIndex], wire.KindFence)
}

// appendListRequest replaces every control request of a reader, so a listing is repeated whenever a fence would be.
func (r *SnapshotReader) appendListRequest(batch []wire.Message, seg *segment, slot int) []wire.Message {
	listing := &r.listings[seg.index]
	if listing.done == nil || r.attachment.session.segments[seg.index].fenced.has(slot) {
		return batch
	}
	var message wire.Message
	r.attachment.initializeRequest(&message, wire.KindListChanges, seg, slot, wire.Seal{})
	message.ID, message.FirstBlock, message.Body = listing.id, listing.firstBlock, &wire.Body{Cursor: listing.base}
	return append(batch, message)
}

func (r *SnapshotReader) handleListReply(seg *segment, slot int, reply *wire.Message) {
	listing, state := &r.listings[seg.index], &r.attachment.session.segments[seg.index]
	if listing.done == nil || reply.ID != listing.id {
		return
	}
	listing.replies[slot] = wire.Message{FirstBlock: seg.blockCount, Body: reply.Body}
	if reply.Flags&wire.FlagMore != 0 {
		listing.replies[slot].FirstBlock = min(reply.FirstBlock, seg.blockCount)
	}
	if state.fenced.add(slot); !seg.isQuorum(state.fenced) && !testhook.IsMutated(testhook.ListChangesFromOne) {
		return
	}
	changes, endBlock := Changes{Cut: reply.Body.Limit}, seg.blockCount
	for slot := range state.fenced.iterate {
		body := listing.replies[slot].Body
		changes.DataRanges, endBlock = append(changes.DataRanges, body.Ranges...), min(endBlock, listing.replies[slot].FirstBlock)
		for _, zero := range body.Extents {
			changes.ZeroRanges = append(changes.ZeroRanges, getExtentRange(zero))
		}
	}
	beyondPage := []wire.Range{{FirstBlock: endBlock, BlockCount: ^endBlock}}
	changes.DataRanges = subtractRanges(wire.MergeRanges(changes.DataRanges), beyondPage)
	changes.ZeroRanges = subtractRanges(subtractRanges(wire.MergeRanges(changes.ZeroRanges), beyondPage), changes.DataRanges)
	changes.NextBlock = endBlock % seg.blockCount
	queueCallback(r.attachment, listing.done, changes)
	*listing, state.isSettling = changeListing{}, false
}
