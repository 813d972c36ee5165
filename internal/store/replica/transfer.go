package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

var (
	errConfigChanged = errors.New("the configuration changed")
	errWritesPending = errors.New("the replicas differ by writes that are still in flight")
)

// A routine catch-up that ends with errWritesPending is repeated after postponementDelay, up to maxPostponementCount times.
const postponementDelay, maxPostponementCount = time.Second, 15

// pair is one replica together with one of its peers, in one segment.repairRound.
// The repairer's mutex guards it.
type pair struct {
	segment *segment
	peer    *peer
	context *wire.Context
	round   uint64
	// isSource is false for a peer that is only a witness, such as a learner.
	isSource bool
	// isCopy is true if the transfer is part of a copy, and isCopied once it has finished.
	isCopy, isCopied bool
	isProbing        bool
	// missingCuts is listCutsMissingFrom the latest reply of a voter, while the segment has corrupt versions.
	missingCuts []vdisk.SnapshotID
	// isFormer is true for a pair in segment.formerPairs.
	isFormer bool
	// isForMissingBlocks is true for such a pair whose peer is a voter that the copy waits for.
	isForMissingBlocks bool
	// isVerifying is true if the replica was unverified at the start of the latest transfer.
	isVerifying bool
	// isRefused is true if the peer has answered the latest transfer with wire.StatusUnavailable.
	isRefused bool
	// isIncompleteSeed is true once a reply has had wire.FlagIncompleteSeed.
	isIncompleteSeed bool
	// needsAllVoters is true if the latest transfer has wire.FlagAllVoters.
	needsAllVoters bool

	// isWaiting is true while the pair is in peer.waiting, until dueTime.
	isWaiting bool
	dueTime   time.Duration
	// transfer is nil unless one runs.
	transfer     *transfer
	failureCount int
	// abortCount is the number of transfers that the link or this node has ended since the last progress.
	abortCount int
	// postponementCount is the number of transfers in a row that have ended with errWritesPending.
	postponementCount int
	// isOutOfSpace is true if this node had no space for the latest transfer.
	isOutOfSpace bool
	// fruitlessWatermark is the replica's at the end of the last pass that lacked space and freed none.
	fruitlessWatermark vdisk.Version
	// pulledChunks has the unreadable chunks that the replica has pulled from the peer in full.
	pulledChunks map[engine.UnreadableChunk]bool
	// peerSeal is the highest seal that the peer has reported as a voting member.
	peerSeal vdisk.Epoch
}

// transfer is one pass that pulls from a peer whatever it has that is newer.
// Each request and reply also exchanges the state of the two replicas.
//
// A catch-up compares digests, and pulls the settled versions of the chunks that
// differ and the unsettled writes, if the peer has any. A copy or a verification pulls
// the unsettled writes first: a write only ever moves from unsettled to settled, so
// this order cannot miss one.
type transfer struct {
	pair *pair
	// steps has the requests that have not been sent. Their order is depth first, which bounds them.
	steps            []step
	outstandingCount int
	// activityTime is that of the latest request or reply.
	activityTime time.Duration
	// startWatermark was the replica's at startTime.
	startTime      time.Duration
	startWatermark vdisk.Version
	// missCount and watermark are the arguments of lagTracker.finishTransfer.
	missCount uint64
	watermark vdisk.Version
	// searchRound is the damageSearch.round at the start.
	searchRound uint64
	// hasReadError is true if the peer may have the data of a block that it has sent as corrupt.
	hasReadError bool
	// refusalStage is the refusedVersions.stage at the start.
	refusalStage refusalStage
	// hasRefusedVersion is true if it has skipped a block that has an offer of the peer in refusedVersions.
	hasRefusedVersion bool
	// spaceError is the first refusal that the transfer has continued past, and refusalLiveBytes the replica's data then.
	spaceError       error
	refusalLiveBytes uint64
	// lackingBlockCount becomes that of a voterSearch.
	lackingBlockCount int
	// neededVersions have yet to be requested from a former replica.
	neededVersions []blockVersion
	// missingVersions is the result of listMissingVersions, if the pair has isForMissingBlocks.
	missingVersions map[blockVersion]missingExtent
	// unreadableChunks, if there are any, are all that the transfer pulls after the unsettled writes.
	unreadableChunks []engine.UnreadableChunk
	layers           layerPass
}

type step struct {
	kind       wire.Kind
	firstBlock uint64
	// endBlock is zero for a pull within one chunk, and for a comparison of the whole segment.
	endBlock uint64
	// level is that of the digests of a comparison.
	level         uint64
	cursor, limit vdisk.Version
}

func newTransfer(p *pair) *transfer {
	p.segment.mutex.Lock()
	defer p.segment.mutex.Unlock()
	first := p.segment.newRootComparison()
	if p.isVerifying = p.isCurrent() && !p.segment.isVerified(); p.pullsUnsettledFirst() {
		first = step{kind: wire.KindPullUnsettled}
	}
	t := &transfer{pair: p, steps: []step{first}, missCount: p.segment.lag.missCount, searchRound: p.segment.search.round}
	t.startTime, t.startWatermark = p.segment.node.config.Now(), p.segment.watermark
	t.refusalStage = p.segment.getRefusedVersions().stage
	if p.isFormer {
		t.planFormerSearch()
	} else {
		t.planIndexRepair()
	}
	p.needsAllVoters = p.isCopy && p.isRefused && p.segment.canCopyFromAllVoters()
	p.isCopied, p.isRefused = false, false
	delete(p.segment.missing.extents, p) // The transfer finds them again.
	return t
}

func (p *pair) pullsUnsettledFirst() bool {
	return (p.isCopy || p.isVerifying) && !testhook.IsMutated(testhook.CopySettledFirst)
}

func (t *transfer) isDone() bool { return len(t.steps) == 0 && t.outstandingCount == 0 }

// isCurrent requires the segment's mutex, as do the other methods of pair in this file.
func (p *pair) isCurrent() bool { return p.segment.isMember() && p.segment.repairRound == p.round }

func (p *pair) newRequest(kind wire.Kind, firstBlock uint64) wire.Message {
	s := p.segment
	state := s.getState()
	if s.isLearnerCopying() {
		state.Watermark, state.Cuts = vdisk.Version{}, nil // Its earlier data may lack cuts.
	}
	return wire.Message{
		Kind: kind, Disk: s.key.Disk, Segment: s.key.Index, ConfigVersion: s.config.Version,
		FirstBlock: firstBlock, Context: p.context, Body: &wire.Body{State: state},
	}
}

// mergeReply adopts the configuration or the state of a reply. Its extents count only if it returns nil.
func (p *pair) mergeReply(reply *wire.Message) error {
	s := p.segment
	switch {
	case !p.isCurrent():
		return errConfigChanged
	case reply.Status == wire.StatusStaleConfig && reply.Body != nil:
		return errors.Join(errConfigChanged, s.installReportedConfig(reply.Body.Config))
	case reply.Status != wire.StatusOK || reply.Body == nil:
		if p.isRefused = reply.Status == wire.StatusUnavailable; p.isRefused && reply.Flags&wire.FlagDataLost != 0 {
			s.addCheckedPeer(p.peer.name, true)
		}
		return fmt.Errorf("the peer answered %s with status %d", reply.Kind, reply.Status)
	}
	if p.isCopy && !testhook.IsMutated(testhook.DropLearnerWitness) {
		s.node.witness.exchangePosition(p.peer.name, reply)
	}
	p.isIncompleteSeed = p.isIncompleteSeed || reply.Flags&wire.FlagIncompleteSeed != 0
	state := reply.Body.State
	if testhook.IsMutated(testhook.DropFenceCopy) {
		state.Fence, state.Grants = 0, nil
	}
	if testhook.IsMutated(testhook.DropPeerCuts) && !p.isCopy {
		state.Cuts = nil
	}
	if p.missingCuts = nil; len(s.corrupt) > 0 {
		p.missingCuts = s.listCutsMissingFrom(&state)
	}
	if err := s.discardBlocksWithoutCuts(&state); err != nil {
		return err
	}
	if err := s.mergeState(&state); err != nil {
		return err
	}
	if !p.isCurrent() {
		return errConfigChanged
	}
	p.peerSeal = max(p.peerSeal, state.GetSeal().Epoch)
	return nil
}

func (s *segment) installReportedConfig(token []byte) error {
	config, err := wire.VerifyConfig(s.node.config.Verifier, token)
	if err != nil || getConfigKey(&config) != s.key || config.Version <= s.config.Version {
		return err
	}
	return s.installConfig(&config, token)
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
	request := t.pair.newRequest(next.kind, next.firstBlock)
	request.Body.Floor = t.layers.floor
	switch body := request.Body; {
	case t.pair.isFormer:
		t.fillFormerRequest(&request)
		return request, nil
	case next.kind == wire.KindCompare:
		request.SetDigestLevel(next.level)
		body.Limit = s.getHighestUnsettled()
		request.BlockCount = uint32(next.endBlock - min(next.firstBlock, next.endBlock))
	case next.kind == wire.KindPullUnsettled:
		unsettled := slices.DeleteFunc(s.node.engine.ListUnsettled(s.key), func(extent engine.Extent) bool { return extent.Version.Less(next.cursor) })
		body.Cursor, body.Limit, body.Extents = next.cursor, next.limit, s.describeIntact(unsettled)
		if !t.pair.isCopy {
			request.Flags = wire.FlagCatchUp
		} else if t.pair.needsAllVoters {
			request.Flags = wire.FlagAllVoters
		}
	case next.endBlock > next.firstBlock:
		request.BlockCount = uint32(next.endBlock - next.firstBlock)
	default:
		stored, _ := s.node.engine.ListLayerSettled(s.key, t.layers.floor, getChunk(next.firstBlock)) // The peer sends whatever an error has left out.
		body.Extents = s.describeIntact(stored)
	}
	return request, nil
}

func (t *transfer) handleReply(sent step, reply *wire.Message) error {
	t.outstandingCount--
	s := t.pair.segment
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.pair.isFormer {
		return t.handleFormerReply(reply)
	}
	if err := t.pair.mergeReply(reply); err != nil {
		return err
	}
	if t.pair.isCopy || t.pair.isVerifying || len(t.unreadableChunks) > 0 {
		if err := s.dropCutsMissingFrom(&reply.Body.State); err != nil {
			return err
		}
	}
	if reply.Kind != wire.KindPullUnsettled || !testhook.IsMutated(testhook.DropUnsettledCopy) {
		if err := s.applyExtents(t, reply); err != nil {
			return err
		}
	}
	if len(t.unreadableChunks) > 0 && reply.Flags&wire.FlagMore == 0 {
		return t.advanceIndexRepair(reply)
	}
	var next []step
	if reply.Kind == wire.KindCompare {
		if sent.firstBlock == 0 && sent.endBlock == 0 && !t.layers.isPlanned {
			if t.watermark = reply.Body.State.Watermark; t.shouldPostpone() {
				return errWritesPending
			}
			t.pair.postponementCount = 0
			if !t.pair.pullsUnsettledFirst() && reply.Body.Limit != (vdisk.Version{}) {
				next = append(next, step{kind: wire.KindPullUnsettled, limit: reply.Body.Limit})
			}
			if cuts := reply.Body.State.Cuts; len(cuts) > 0 {
				t.layers.planLayers(cuts)
				t.steps = next
				t.advanceLayer()
				return nil
			}
		}
		next = append(next, t.pair.listNextSteps(t.layers.floor, reply)...)
	}
	if reply.Flags&wire.FlagMore != 0 {
		sent.firstBlock, sent.cursor, sent.limit = reply.FirstBlock, reply.Body.Cursor, reply.Body.Limit
		next = append(next, sent)
	} else if reply.Kind == wire.KindPullUnsettled && t.pair.pullsUnsettledFirst() {
		next = append(next, s.newRootComparison())
	}
	t.steps = slices.Insert(t.steps, 0, next...)
	if t.advanceLayer(); !t.isDone() {
		return nil
	}
	if t.spaceError != nil {
		return t.failForSpace()
	}
	s.uncomparedFence.finishTransfer(t.startTime)
	if s.lag.finishTransfer(t.missCount, t.watermark); len(s.listUnreadableChunks()) > 0 {
		s.lag.markBehind()
		t.pair.peer.schedulePair(t.pair, s.node.config.Now()+CompareDelay)
	}
	if t.pair.isVerifying && !t.hasReadError {
		s.finishVerifyingTransfer(t)
	}
	t.pair.peer.repairer.watchSegment(s)
	if t.pair.isCopied = t.pair.isCopy; t.pair.isCopy {
		if t.hasReadError || t.pair.needsAllVoters { // The cause may have ended by then, if the copy still waits.
			t.pair.peer.schedulePair(t.pair, s.node.config.Now()+CompareDelay)
		}
		return s.finishCopy()
	}
	t.finishVoterSearch()
	return s.pruneSeals()
}

// shouldPostpone follows the first comparison. A catch-up of a busy segment also copies the writes that wait for the replica,
// and those that settle during its round trips, which keeps a slow node slow. If writes do not arrive, the replica is behind after gapTimeout.
func (t *transfer) shouldPostpone() bool {
	p, lag := t.pair, &t.pair.segment.lag
	if p.postponementCount >= maxPostponementCount || p.isCopy || p.isVerifying || !lag.followsOwner(t.watermark.Epoch) {
		return false
	}
	return lag.complete.Less(t.watermark) || t.activityTime-t.startTime >= slowRoundTrip && p.segment.watermark != t.startWatermark
}

// pruneSeals forgets the inherited seals once every member has applied the current
// one. A learner does not report its seal, so a joint configuration keeps them.
func (s *segment) pruneSeals() error {
	next, seal := s.metadata, s.state.GetSeal()
	if len(s.state.Seals) <= 1 || s.config.IsJoint() || slices.ContainsFunc(s.pairs, func(p *pair) bool { return p.peerSeal != seal.Epoch }) {
		return nil
	}
	testhook.MarkBranch("replica.seals-pruned")
	next.state.Seals = []wire.Seal{seal}
	return s.saveMetadata(next)
}
