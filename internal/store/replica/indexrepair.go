package replica

import (
	"errors"
	"maps"
	"slices"

	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// A replica refuses the reads of a chunk whose index pages are unreadable. Each write in those pages was on
// a quorum, so it pulls the whole chunk from both other voters, and only then discards the pages. One
// voter suffices if it has restored exactly what the pages had.

// maxIndexRepairChunkCount bounds the chunks of one transfer, all of which a failure repeats.
const maxIndexRepairChunkCount = 16

var errCorruptSource = errors.New("the peer has no intact copy of a block of an unreadable chunk")

// scheduleIndexRepairs starts the transfers for the chunks that have become unreadable.
func (r *repairer) scheduleIndexRepairs() {
	chunks, previous := r.node.engine.ListUnreadableChunks(), r.unreadableChunks
	if r.unreadableChunks = nil; len(chunks) == 0 {
		return
	}
	r.unreadableChunks = make(map[engine.UnreadableChunk]bool, len(chunks))
	for _, unreadable := range chunks {
		r.unreadableChunks[unreadable] = true
		if s := r.node.findSegment(unreadable.Key); s != nil && !previous[unreadable] {
			r.node.config.Logger.Warn("index pages are corrupt or unreadable; their blocks are copied from both peers", "segment", s.key, "first_block", getChunkStart(unreadable.Chunk))
			s.mutex.Lock()
			s.hasUnreadableChunks = true
			s.lag.markBehind()
			s.markChanged(true)
			s.mutex.Unlock()
		}
	}
}

// listUnreadableChunks requires the repairer's mutex.
func (s *segment) listUnreadableChunks() []engine.UnreadableChunk {
	if len(s.node.repairer.unreadableChunks) == 0 {
		return nil
	}
	return slices.DeleteFunc(s.node.engine.ListUnreadableChunks(), func(unreadable engine.UnreadableChunk) bool { return unreadable.Key != s.key })
}

// planIndexRepair makes the transfer one of unreadable chunks, if the pair has yet to pull any.
// It alternates with ordinary transfers, which a peer's damage must not prevent.
func (t *transfer) planIndexRepair() {
	p, s := t.pair, t.pair.segment
	if !p.isCurrent() || p.isCopy || p.isVerifying || s.phase != phaseVoting || p.failureCount%2 == 1 {
		return
	}
	chunks := s.listUnreadableChunks()
	maps.DeleteFunc(p.pulledChunks, func(pulled engine.UnreadableChunk, _ bool) bool { return !s.node.repairer.unreadableChunks[pulled] })
	if chunks = slices.DeleteFunc(chunks, func(unreadable engine.UnreadableChunk) bool { return p.pulledChunks[unreadable] }); len(chunks) > 0 {
		t.unreadableChunks, t.steps = chunks[:min(len(chunks), maxIndexRepairChunkCount)], []step{{kind: wire.KindPullUnsettled}}
	}
}

// advanceIndexRepair follows the last reply to a step.
func (t *transfer) advanceIndexRepair(reply *wire.Message) error {
	p, s := t.pair, t.pair.segment
	if t.hasReadError || t.lackingBlockCount > 0 {
		return errCorruptSource
	}
	if reply.Kind == wire.KindPullUnsettled {
		t.layers.planLayers(reply.Body.State.Cuts)
	}
	if t.advanceLayer(); !t.isDone() {
		return nil
	}
	for _, unreadable := range t.unreadableChunks {
		isPending := func(other *pair) bool { return other != p && other.isSource && !other.pulledChunks[unreadable] }
		if !slices.ContainsFunc(s.pairs, isPending) || s.node.engine.HasRestoredVersions(unreadable) {
			if err := s.recordMutation(s.node.engine.DiscardIndexPages(unreadable)); err != nil {
				return err
			}
		}
		if p.pulledChunks == nil {
			p.pulledChunks = map[engine.UnreadableChunk]bool{}
		}
		p.pulledChunks[unreadable] = true
	}
	s.markChanged(true)
	return nil
}
