package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

var errConfigChanged = errors.New("the configuration changed")

// pair is one replica together with one of its two peers, under one
// configuration. The repairer's mutex guards it.
type pair struct {
	segment *segment
	peer    *peer
	context *wire.Context
	version uint32
	// isRebuildOnly marks the three pairs of a rebuild that may also copy from the
	// retired member. They end when the replica votes.
	isRebuildOnly bool

	// isWaiting is true while the pair is in peer.waiting, until dueTime.
	isWaiting bool
	dueTime   time.Duration
	// transfer is nil unless one runs.
	transfer     *transfer
	failureCount int
	// isCopied is true once a rebuild has everything from this peer.
	isCopied bool
	// peerSeal is the highest seal that the peer has reported as a voting member.
	peerSeal vdisk.Epoch
}

// transfer is one pass that pulls from a peer whatever it has that is newer.
// Each request and reply also exchanges the state of the two replicas.
//
// A catch-up compares digests and pulls the settled versions of the chunks that
// differ. A rebuild pulls the unsettled writes before that: a write only ever
// moves from unsettled to settled, so this order cannot miss one.
type transfer struct {
	pair      *pair
	isRebuild bool
	// steps has the requests that have not been sent.
	steps            []step
	outstandingCount int
}

type step struct {
	kind          wire.Kind
	firstBlock    uint64
	cursor, limit vdisk.Version
}

func newTransfer(p *pair) *transfer {
	p.segment.mutex.Lock()
	defer p.segment.mutex.Unlock()
	if p.segment.phase == phaseRebuilding {
		return &transfer{pair: p, isRebuild: true, steps: []step{{kind: wire.KindPullUnsettled}}}
	}
	return &transfer{pair: p, steps: []step{{kind: wire.KindCompare}}}
}

func (t *transfer) isDone() bool { return len(t.steps) == 0 && t.outstandingCount == 0 }

// isCurrent requires the segment's mutex.
func (p *pair) isCurrent() bool {
	return p.segment.isMember() && p.segment.config.Version == p.version && (!p.isRebuildOnly || p.segment.phase == phaseRebuilding)
}

func (t *transfer) takeRequest() (wire.Message, error) {
	next, s := t.steps[0], t.pair.segment
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !t.pair.isCurrent() {
		return wire.Message{}, errConfigChanged
	}
	t.steps = t.steps[1:]
	t.outstandingCount++
	body := &wire.Body{State: s.getState(), Cursor: next.cursor, Limit: next.limit}
	if next.kind == wire.KindPullSettled {
		body.Extents = s.listIntactSettled(getChunk(next.firstBlock))
	}
	return wire.Message{
		Kind: next.kind, Disk: s.key.Disk, Segment: s.key.Index, ConfigVersion: t.pair.version,
		FirstBlock: next.firstBlock, Context: t.pair.context, Body: body,
	}, nil
}

func (t *transfer) handleReply(reply *wire.Message) error {
	t.outstandingCount--
	s := t.pair.segment
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !t.pair.isCurrent():
		return errConfigChanged
	case reply.Status == wire.StatusStaleConfig && reply.Body != nil:
		return errors.Join(errConfigChanged, s.installReportedConfig(reply.Body.Config))
	case reply.Status != wire.StatusOK || reply.Body == nil:
		return fmt.Errorf("the peer answered %s with status %d", reply.Kind, reply.Status)
	}
	if err := s.mergeState(&reply.Body.State); err != nil {
		return err
	}
	t.pair.peerSeal = max(t.pair.peerSeal, reply.Body.State.GetSeal().Epoch)
	if err := s.applyExtents(reply); err != nil {
		return err
	}
	if reply.Kind == wire.KindCompare {
		chunks, err := s.listDifferingChunks(reply.Body.Digests)
		if err != nil {
			return err
		}
		for _, chunk := range chunks {
			t.steps = append(t.steps, step{kind: wire.KindPullSettled, firstBlock: getChunkStart(chunk)})
		}
	}
	if reply.Flags&wire.FlagMore != 0 {
		t.steps = append(t.steps, step{kind: reply.Kind, firstBlock: reply.FirstBlock, cursor: reply.Body.Cursor, limit: reply.Body.Limit})
	} else if reply.Kind == wire.KindPullUnsettled {
		t.steps = append(t.steps, step{kind: wire.KindCompare})
	}
	if t.isDone() {
		return t.finish()
	}
	return nil
}

func (s *segment) installReportedConfig(token []byte) error {
	config, err := wire.VerifyConfig(s.node.config.Verifier, token)
	if err != nil || getConfigKey(&config) != s.key || config.Version <= s.config.Version {
		return err
	}
	return s.installConfig(&config, token)
}

// finish lets a replica vote once it has everything from two members of the
// configuration before it joined, which intersect each of its quorums. It forgets
// the inherited seals once all three members have applied the current one.
func (t *transfer) finish() error {
	s := t.pair.segment
	t.pair.isCopied = t.pair.isCopied || t.isRebuild
	next, seal := s.metadata, s.state.GetSeal()
	switch {
	case s.phase == phaseRebuilding:
		// Next is the other peer or, after both, the writes that went only to them.
		s.markChanged(true)
		if !slices.ContainsFunc(s.pairs, func(p *pair) bool { return p != t.pair && p.isCopied }) || !t.pair.isCopied {
			return nil
		}
		testhook.MarkBranch("replica.rebuilt")
		next.phase = phaseVoting
		if err := s.saveMetadata(next); err != nil {
			return err
		}
		s.node.config.Logger.Debug("replica is rebuilt", "segment", s.key, "configuration", s.config.Version)
		s.updateReport(nil)
	case len(s.state.Seals) > 1 && !slices.ContainsFunc(s.pairs, func(p *pair) bool { return p.peerSeal != seal.Epoch }):
		testhook.MarkBranch("replica.seals-pruned")
		next.state.Seals = []wire.Seal{seal}
		return s.saveMetadata(next)
	}
	return nil
}
