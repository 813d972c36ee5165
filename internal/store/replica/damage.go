package replica

import (
	"maps"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

const (
	// maxLoggedCorruptCount bounds the log lines for the corrupt blocks of one replica.
	maxLoggedCorruptCount = 1024
	// retryDelayPerBlock limits the repeated pulls of damaged blocks to 4 MiB a second.
	retryDelayPerBlock = time.Millisecond
	// AbandonmentTimeout is how long a replica tells hosts of an abandonment that the controller
	// has stopped repeating, as it does when the abandoned voter returns.
	AbandonmentTimeout = 3 * time.Second

	readErrorReason = "a read of the node's disk has failed"
)

// damageSearch tracks who has been asked for the versions in segment.corrupt.
type damageSearch struct {
	// round rises with each version that is added, which makes the earlier answers incomplete.
	round uint64
	// voters has the result of the latest catch-up from each peer.
	voters  map[string]voterSearch
	formers formerSet
	// olderVoters has, for a settled version in segment.corrupt, a peer that has only an older one.
	olderVoters map[blockVersion]*pair
	// abandonmentDeadline is when replies to reads stop naming missingBlocks.abandonedIncarnations.
	abandonmentDeadline time.Duration
}

type voterSearch struct {
	// round is the result of transfer.getSearchedRound.
	round uint64
	// lackingBlockCount is the number of the peer's corrupt versions that this replica does not store.
	lackingBlockCount int
	// missingCuts is pair.missingCuts.
	missingCuts []vdisk.SnapshotID
}

func hasReadError(block engine.Block) bool {
	return block.IsUnreadable || block.State == engine.BlockUnavailable
}

// recordCorrupt schedules the repair of a stored version.
func (s *segment) recordCorrupt(damaged blockVersion) {
	if s.corrupt[damaged] {
		return
	}
	if len(s.corrupt) < maxLoggedCorruptCount {
		s.node.config.Logger.Warn("block is corrupt", "segment", s.key, "block", damaged.block, "version", damaged.version)
	}
	s.node.corruptBlockCount.Add(1)
	if s.corrupt == nil {
		s.corrupt = map[blockVersion]bool{}
	}
	s.corrupt[damaged] = true
	s.search.round++
	s.lag.markBehind()
	s.markChanged(true)
}

func (s *segment) recordLostWrite(write *engine.Write) {
	for offset := range uint64(write.BlockCount) {
		s.recordCorrupt(blockVersion{block: write.FirstBlock + offset, version: write.Version})
	}
}

// loadLostVersions makes s.corrupt complete after a restart.
func (s *segment) loadLostVersions() {
	for _, lost := range s.node.engine.ListLost(s.key) {
		s.recordCorrupt(blockVersion{block: lost.Block, version: lost.Version})
	}
}

// pruneCorrupt forgets the versions that were overwritten or voided.
func (s *segment) pruneCorrupt() {
	maps.DeleteFunc(s.corrupt, func(damaged blockVersion, _ bool) bool {
		stored := s.node.readExactVersion(s.key, damaged, nil)
		return stored.Version != damaged.version && stored.State != engine.BlockUnavailable
	})
	maps.DeleteFunc(s.search.olderVoters, func(damaged blockVersion, p *pair) bool { return !s.corrupt[damaged] || !p.isCurrent() })
}

// repairReplay takes the settled version of a block on a peer whose watermark is peerWatermark. If both peers have
// settled past a corrupt version without having it, it was on no quorum. It is then the replay of a write that a
// forwarded outcome has completed, and has the data of the original, which the checksum confirms.
func (s *segment) repairReplay(source *pair, peerWatermark vdisk.Version, block uint64, offered wire.Block, data []byte) error {
	if len(s.corrupt) == 0 || source.isCopy || s.phase != phaseVoting || s.config.IsJoint() {
		return nil
	}
	var stored [1]engine.Block
	s.node.engine.BeginRead(s.key, engine.NewLayerView(offered.Version), block, stored[:], nil)
	damaged := blockVersion{block: block, version: stored[0].Version}
	if !s.corrupt[damaged] || !offered.Version.Less(damaged.version) || peerWatermark.Less(damaged.version) {
		return nil
	}
	other := s.search.olderVoters[damaged]
	if other != nil && other != source && other.isCurrent() && offered.State == wire.BlockData && offered.Checksum == stored[0].Checksum {
		testhook.MarkBranch("replica.replay-repaired")
		return s.repairBlock(damaged, data, offered.Checksum)
	}
	if s.search.olderVoters == nil {
		s.search.olderVoters = map[blockVersion]*pair{}
	}
	s.search.olderVoters[damaged] = source
	return nil
}

// countDamagedBlocks returns Report.DamagedBlockCount.
func (s *segment) countDamagedBlocks() uint64 { return uint64(len(s.corrupt) + s.countLackingBlocks()) }

// countLackingBlocks returns the highest voterSearch.lackingBlockCount.
func (s *segment) countLackingBlocks() (blockCount int) {
	for _, result := range s.search.voters {
		blockCount = max(blockCount, result.lackingBlockCount)
	}
	return blockCount
}

// hasSearchedVoters reports whether two voters have no intact copy of any damaged block.
func (s *segment) hasSearchedVoters() bool {
	searchedCount := 0
	for _, result := range s.search.voters {
		if result.round == s.search.round+1 {
			searchedCount++
		}
	}
	return searchedCount >= vdisk.ReplicaCount-1
}

// finishVoterSearch records a finished catch-up, and repeats it while blocks are damaged or a read
// error keeps the replica unverified: the peer's read error may end, or it may be repaired from elsewhere.
func (t *transfer) finishVoterSearch() {
	s := t.pair.segment
	if s.search.voters == nil {
		s.search.voters = map[string]voterSearch{}
	}
	s.search.voters[t.pair.peer.name] = voterSearch{round: t.getSearchedRound(), lackingBlockCount: t.lackingBlockCount, missingCuts: t.pair.missingCuts}
	s.dropCutsWithoutQuorum()
	if blockCount := len(s.corrupt) + t.lackingBlockCount; blockCount > 0 || t.hasReadError && !s.isVerified() {
		t.pair.peer.schedulePair(t.pair, s.node.config.Now()+CompareDelay+time.Duration(blockCount)*retryDelayPerBlock)
	}
}

// getSearchedRound returns one more than the damageSearch.round at the start of the
// transfer, or zero if the peer had a read error.
func (t *transfer) getSearchedRound() uint64 {
	if t.hasReadError {
		return 0
	}
	return t.searchRound + 1
}
