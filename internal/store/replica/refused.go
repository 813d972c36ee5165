package replica

import (
	"errors"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// refusedVersions lets a full node be verified while a host waits. A version whose data both peers
// have is stored as lost: no older one then wins a read, and repair adds the data later. One that a
// single peer has needs its data, or the verification waits. It may be unacknowledged, and as a lost
// version it would hide the block's contents once that peer has lost its disk.
type refusedVersions struct {
	// repairRound is the segment.repairRound to which the other fields belong.
	repairRound uint64
	// offers has, by block, the versions that the replica must store before their source counts as checked.
	offers map[uint64][]versionOffer
	stage  refusalStage
	// finishedPeers have completed a transfer that began in stage.
	finishedPeers []string
}

type versionOffer struct {
	source  *pair
	version vdisk.Version
}

// refusalStage advances with one complete transfer from each peer.
type refusalStage uint8

const (
	// stageListing adds the offers. Later stages add none, so a running host cannot prolong them.
	stageListing refusalStage = iota
	// stageMatching finds the versions that a peer has received since its first transfer.
	stageMatching
	// stageCopying stores the data of the remaining offers.
	stageCopying
)

func (s *segment) getRefusedVersions() *refusedVersions {
	r := &s.verification.refused
	if r.repairRound != s.repairRound {
		*r = refusedVersions{repairRound: s.repairRound}
	}
	return r
}

// hasListed reports whether offers has every version of source that the replica may have lost.
func (r *refusedVersions) hasListed(source *pair) bool {
	return r.stage > stageListing || slices.Contains(r.finishedPeers, source.peer.name)
}

// keepRefusedVersion follows a failure to store the data of write. It returns nil if the transfer may continue.
func (s *segment) keepRefusedVersion(t *transfer, write *engine.Write, isSettled bool, cause error) error {
	if !errors.Is(cause, engine.ErrFull) || !s.verification.isAwaited || s.isVerified() {
		return cause
	}
	testhook.MarkBranch("replica.refused-version")
	extent := engine.Extent{Version: write.Version, FirstBlock: write.FirstBlock, BlockCount: write.BlockCount}
	if s.isOnlyIntactPeer(t.pair.peer.name) {
		return s.storeLost(extent, isSettled)
	}
	s.lag.markBehind()
	r, offer := s.getRefusedVersions(), versionOffer{t.pair, write.Version}
	if err := s.storeMatchingOffers(extent, offer, isSettled); err != nil {
		return err
	}
	isRequired := func(block uint64) bool {
		isLacking := s.lacksVersion(blockVersion{block, offer.version})
		if isLacking && !r.hasListed(t.pair) && !slices.Contains(r.offers[block], offer) {
			if r.offers == nil {
				r.offers = map[uint64][]versionOffer{}
			}
			r.offers[block] = append(r.offers[block], offer)
		}
		return slices.ContainsFunc(s.pruneOffers(block), func(listed versionOffer) bool { return listed.source == t.pair }) && isLacking
	}
	for run := range splitExtent(extent, isRequired) {
		if r.stage <= stageMatching {
			t.hasRefusedVersion = true
		} else if err := s.storeSecondCopy(write, run, isSettled); err != nil {
			return err
		}
	}
	return nil
}

// storeMatchingOffers stores those versions of the other peer as lost that offer equals or has replaced for good.
func (s *segment) storeMatchingOffers(extent engine.Extent, offer versionOffer, isSettled bool) (err error) {
	isOnBothPeers := func(block uint64) (isFound bool) {
		for _, other := range s.verification.refused.offers[block] {
			switch {
			case other.source == offer.source:
			case other.version == offer.version:
				isFound = true
			case other.version.Less(offer.version) && isSettled:
				err = errors.Join(err, s.storeLost(engine.Extent{Version: other.version, FirstBlock: block, BlockCount: 1}, true))
			}
		}
		return isFound
	}
	for run := range splitExtent(extent, isOnBothPeers) {
		err = errors.Join(err, s.storeLost(run, isSettled))
	}
	return err
}

// storeSecondCopy stores the blocks of write that are in run in the space of a recovery, if all offers
// and the recovery's rewrites fit. Otherwise they would stay unsettled, and nothing could free them.
func (s *segment) storeSecondCopy(write *engine.Write, run engine.Extent, isSettled bool) error {
	e, blockCount := s.node.engine, len(s.verification.refused.offers)
	if blockCount > engine.RecoveryAllowanceBlockCount && uint64(2*blockCount+e.GetUnsettledCount(s.key)) > e.GetRecoveryBlockCount() {
		return engine.ErrFull
	}
	start := int(run.FirstBlock - write.FirstBlock)
	end := start + int(run.BlockCount)
	err := s.storeCopy(engine.Write{
		Version: run.Version, FirstBlock: run.FirstBlock, BlockCount: run.BlockCount, Purpose: engine.PurposeRecovery,
		Data: write.Data[start*vdisk.BlockBytes : end*vdisk.BlockBytes], Checksums: write.Checksums[start:end],
	}, isSettled)
	for offset := range uint64(run.BlockCount) {
		s.pruneOffers(run.FirstBlock + offset)
	}
	return err
}

// pruneOffers forgets the offers of block that the replica has, and returns the others.
func (s *segment) pruneOffers(block uint64) []versionOffer {
	offers := s.verification.refused.offers
	remaining := slices.DeleteFunc(offers[block], func(offer versionOffer) bool { return !s.lacksVersion(blockVersion{block, offer.version}) })
	if len(remaining) == 0 {
		delete(offers, block)
	} else {
		offers[block] = remaining
	}
	return remaining
}

// finishVerifyingTransfer follows a complete transfer without a read error.
func (s *segment) finishVerifyingTransfer(t *transfer) {
	r, node := s.getRefusedVersions(), t.pair.peer.name
	if t.refusalStage == r.stage && r.stage < stageCopying && !slices.Contains(r.finishedPeers, node) {
		if r.finishedPeers = append(r.finishedPeers, node); len(r.finishedPeers) == vdisk.ReplicaCount-1 {
			r.stage, r.finishedPeers = r.stage+1, nil
		}
	}
	hasOffer := map[*pair]bool{}
	for block := range r.offers {
		for _, offer := range s.pruneOffers(block) {
			hasOffer[offer.source] = true
		}
	}
	// An offer that the transfer has not repeated was voided.
	hasOffer[t.pair] = hasOffer[t.pair] && t.hasRefusedVersion
	for _, p := range s.pairs {
		if p.isSource && r.hasListed(p) && !hasOffer[p] {
			s.addCheckedPeer(p.peer.name, false)
		}
	}
	if !s.isVerified() && t.refusalStage != r.stage {
		s.markChanged(true)
	}
}
