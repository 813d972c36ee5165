package replica

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// MissingBlockTimeout is how long a learner waits for the third voter if the other two both have
// a version only corrupt. After the promotion that voter is searched as a former replica.
const MissingBlockTimeout = 5 * time.Minute

// missingBlocks has the versions of which a running copy has found only corrupt data.
// They are stored as lost when it ends, so a copy that starts again still asks for them.
type missingBlocks struct {
	// extents has those of the latest transfer of each source. It takes less memory per block than the engine's index.
	extents map[*pair][]missingExtent
	// deadline is zero until two sources are copied.
	deadline time.Duration
	// awaitedVoters is Report.AwaitedVoters.
	awaitedVoters uint32
	// abandonedIncarnations has the voters whose data an operator has given up.
	abandonedIncarnations []uint64
}

type missingExtent struct {
	engine.Extent
	isSettled bool
	// sealEpoch was the replica's when a source listed the extent. A later seal may void an unsettled one.
	sealEpoch vdisk.Epoch
}

func (m *missingBlocks) addVersion(source *pair, missing blockVersion, isSettled bool) {
	extents, sealEpoch := m.extents[source], source.segment.state.GetSeal().Epoch
	if len(extents) > 0 {
		last := &extents[len(extents)-1]
		if last.Version == missing.version && last.isSettled == isSettled &&
			last.FirstBlock+uint64(last.BlockCount) == missing.block && last.BlockCount < vdisk.MaxDataBlocks {
			last.BlockCount++
			return
		}
	}
	if m.extents == nil {
		m.extents = map[*pair][]missingExtent{}
	}
	m.extents[source] = append(extents, missingExtent{engine.Extent{Version: missing.version, FirstBlock: missing.block, BlockCount: 1}, isSettled, sealEpoch})
}

func (s *segment) lacksVersion(needed blockVersion) bool {
	return !s.hasSettled(needed) && !s.hasVersion(needed)
}

// splitLacking yields the runs of extent whose version the replica lacks.
func (s *segment) splitLacking(extent engine.Extent) iter.Seq[engine.Extent] {
	return splitExtent(extent, func(block uint64) bool { return s.lacksVersion(blockVersion{block, extent.Version}) })
}

// recordCorruptSource handles a version that the peer has no intact copy of. A
// voter may simply lag. A copy replaces a member that may have acknowledged that
// version, so it must not answer with an older one.
func (s *segment) recordCorruptSource(t *transfer, damaged blockVersion, isSettled bool) error {
	if !s.lacksVersion(damaged) {
		return nil
	}
	if !s.needsCopy() {
		t.lackingBlockCount++
		return nil
	}
	testhook.MarkBranch("replica.corrupt-source")
	var readErr error
	for _, key := range listSalvageKeys(s.key) {
		write, err := s.node.loadBlockWrite(key, damaged)
		if write.Data != nil {
			return s.storeCopy(write, isSettled)
		}
		readErr = cmp.Or(readErr, err)
	}
	s.missing.addVersion(t.pair, damaged, isSettled)
	return readErr
}

// findMissingExtent returns a missing extent that the replica still lacks, and forgets the ones that it passes.
func (s *segment) findMissingExtent() (engine.Extent, bool) {
	for _, p := range s.pairs {
		for extents := s.missing.extents[p]; len(extents) > 0; s.missing.extents[p] = extents {
			for run := range s.splitLacking(extents[0].Extent) {
				return run, true
			}
			extents = extents[1:]
		}
	}
	return engine.Extent{}, false
}

// hasUnconfirmedVersion reports whether the replica lacks a version that only one of the two copied sources has.
// Only the third voter knows whether that was on a quorum. If not, storing it as lost would hide the intact data beneath it.
func (s *segment) hasUnconfirmedVersion() bool {
	sources := slices.DeleteFunc(slices.Clone(s.pairs), func(p *pair) bool { return !p.hasVerifiedCopy() })
	for index, source := range sources {
		others := s.missing.extents[sources[1-index]]
		slices.SortFunc(others, func(a, b missingExtent) int {
			return cmp.Or(a.Version.Compare(b.Version), cmp.Compare(a.FirstBlock, b.FirstBlock))
		})
		for _, missing := range s.missing.extents[source] {
			for offset := range uint64(missing.BlockCount) {
				needed := blockVersion{block: missing.FirstBlock + offset, version: missing.Version}
				if _, isConfirmed := slices.BinarySearchFunc(others, needed, missingExtent.compareVersion); !isConfirmed && s.lacksVersion(needed) {
					return true
				}
			}
		}
	}
	return false
}

// compareVersion returns zero if the extent contains target.
func (e missingExtent) compareVersion(target blockVersion) int {
	nearestBlock := min(max(target.block, e.FirstBlock), e.FirstBlock+uint64(e.BlockCount)-1)
	return cmp.Or(e.Version.Compare(target.version), cmp.Compare(nearestBlock, target.block))
}

// findUncopiedVoters returns the slots of the sources that are neither copied nor abandoned, as a bit mask.
func (s *segment) findUncopiedVoters() (mask uint32) {
	for slot, voter := range s.config.Members {
		isUncopied := func(p *pair) bool { return p.isSource && !p.hasVerifiedCopy() && p.peer.isLinkTo(voter) }
		if slices.ContainsFunc(s.pairs, isUncopied) && !slices.Contains(s.missing.abandonedIncarnations, voter.Incarnation) {
			mask |= 1 << slot
		}
	}
	return mask
}

// awaitsMissingBlocks reports whether a copy from two sources must wait for the third.
func (s *segment) awaitsMissingBlocks() bool {
	m, now := &s.missing, s.node.config.Now()
	missing, isFound := s.findMissingExtent()
	if !isFound {
		return false
	}
	if m.deadline == 0 {
		m.deadline = now + cmp.Or(s.node.config.MissingBlockTimeout, MissingBlockTimeout)
		s.node.config.Logger.Warn("two voters have no intact copy of some blocks; waiting for the third", "segment", s.key, "example_block", missing.FirstBlock)
	}
	if now >= m.deadline && s.hasUnconfirmedVersion() {
		m.deadline = now + CompareDelay
	}
	if awaitedVoters := s.findUncopiedVoters(); awaitedVoters != m.awaitedVoters {
		m.awaitedVoters = awaitedVoters
		s.markChanged(false)
	}
	s.updateReport()
	return m.awaitedVoters != 0 && now < m.deadline
}

// listAwaitedVoters returns the voters that the copy waits for. One whose directory was rolled
// back serves no copy, but is searched like a former replica, since an exact version is the same anywhere.
func (s *segment) listAwaitedVoters() (voters []vdisk.Member) {
	for slot, voter := range s.config.Members {
		if s.missing.awaitedVoters&(1<<slot) != 0 && s.isMember() && s.needsCopy() {
			voters = append(voters, voter)
		}
	}
	return voters
}

// listMissingVersions maps each missing version that the replica still lacks to its extent, a settled one if possible.
func (s *segment) listMissingVersions() map[blockVersion]missingExtent {
	versions := map[blockVersion]missingExtent{}
	for _, p := range s.pairs {
		for _, missing := range s.missing.extents[p] {
			for offset := range uint64(missing.BlockCount) {
				if needed := (blockVersion{missing.FirstBlock + offset, missing.Version}); s.lacksVersion(needed) && !versions[needed].isSettled {
					versions[needed] = missing
				}
			}
		}
	}
	return versions
}

// storeFoundBlocks takes the reply of an awaited voter to a search.
func (t *transfer) storeFoundBlocks(reply *wire.Message) error {
	s := t.pair.segment
	for index, extent := range reply.Body.Extents {
		block := reply.Blocks.Get(index)
		found := blockVersion{extent.FirstBlock, block.Version}
		missing, isMissing := t.missingVersions[found]
		if isMissing && block.State == wire.BlockData && (missing.isSettled || missing.sealEpoch == s.state.GetSeal().Epoch) {
			testhook.MarkBranch("replica.copied-from-awaited-voter")
			if err := s.storeCopy(newBlockWrite(found, wire.GetBlockBytes(reply.Data.Bytes, index), block.Checksum), missing.isSettled); err != nil {
				return err
			}
		}
	}
	if t.isDone() {
		t.pair.peer.schedulePair(t.pair, s.node.config.Now()+CompareDelay+time.Duration(len(t.missingVersions))*retryDelayPerBlock)
	}
	return nil
}

// storeMissingBlocks skips a block that is completely copied from two sources. Its
// missing version was on no quorum, and a second copy would hide the intact data.
func (s *segment) storeMissingBlocks() error {
	lackingBlocks := map[*pair][]uint64{}
	for _, p := range s.pairs {
		for _, missing := range s.missing.extents[p] {
			for run := range s.splitLacking(missing.Extent) {
				for offset := range uint64(run.BlockCount) {
					lackingBlocks[p] = append(lackingBlocks[p], run.FirstBlock+offset)
				}
			}
		}
		slices.Sort(lackingBlocks[p])
	}
	isLost := func(block uint64) bool {
		return s.countSources(func(p *pair) bool {
			_, isLacking := slices.BinarySearch(lackingBlocks[p], block)
			return p.hasVerifiedCopy() && !isLacking
		}) < vdisk.Quorum
	}
	for _, p := range s.pairs {
		for _, missing := range s.missing.extents[p] {
			for run := range splitExtent(missing.Extent, isLost) {
				if err := s.storeLost(run, missing.isSettled); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// storeLost stores a version without its data, which a peer or a former replica may still supply.
func (s *segment) storeLost(lost engine.Extent, isSettled bool) error {
	for run := range s.splitLacking(lost) {
		write := engine.Write{Version: run.Version, FirstBlock: run.FirstBlock, BlockCount: run.BlockCount, IsLost: true}
		if err := s.storeCopy(write, isSettled); err != nil {
			return err
		}
		s.recordLostWrite(&write)
	}
	return nil
}
