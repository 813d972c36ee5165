package replica

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// MissingBlockTimeout is how long a learner waits for the third voter if the other two have
// no intact copy of a block. After the promotion that voter is searched as a former replica.
const MissingBlockTimeout = 5 * time.Minute

// missingBlocks has the versions of which a running copy has found only corrupt data.
// They are stored as lost when it ends, so a copy that starts again still asks for them.
type missingBlocks struct {
	// extents has those of the latest transfer of each source. It takes less memory per block than the engine's index.
	extents map[*pair][]missingExtent
	// deadline is zero until two sources are copied.
	deadline time.Duration
}

type missingExtent struct {
	engine.Extent
	isSettled bool
}

func (m *missingBlocks) addVersion(source *pair, missing blockVersion, isSettled bool) {
	extents := m.extents[source]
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
	m.extents[source] = append(extents, missingExtent{engine.Extent{Version: missing.version, FirstBlock: missing.block, BlockCount: 1}, isSettled})
}

func (s *segment) lacksVersion(needed blockVersion) bool {
	return !s.hasSettled(needed) && !s.hasVersion(needed)
}

// splitLacking yields the runs of extent whose version the replica lacks.
func (s *segment) splitLacking(extent engine.Extent) iter.Seq[engine.Extent] {
	return splitExtent(extent, func(block uint64) bool { return s.lacksVersion(blockVersion{block, extent.Version}) })
}

// noteCorruptSource handles a version that the peer has no intact copy of. A
// voter may simply lag. A copy replaces a member that may have acknowledged that
// version, so it must not answer with an older one.
func (s *segment) noteCorruptSource(t *transfer, damaged blockVersion, isSettled bool) error {
	if !s.lacksVersion(damaged) {
		return nil
	}
	if !s.needsCopy() {
		t.lackingBlockCount++
		return nil
	}
	testhook.MarkBranch("replica.corrupt-source")
	write, err := s.node.loadBlockWrite(getUndecidedKey(s.key), damaged)
	if write.Data != nil {
		return s.storeCopy(write, isSettled)
	}
	s.missing.addVersion(t.pair, damaged, isSettled)
	return err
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

// awaitsMissingBlocks reports whether a copy from two sources must wait for the third.
func (s *segment) awaitsMissingBlocks() bool {
	now := s.node.config.Now()
	missing, isFound := s.findMissingExtent()
	if isFound && s.missing.deadline == 0 {
		timeout := cmp.Or(s.node.config.MissingBlockTimeout, MissingBlockTimeout)
		s.missing.deadline = now + timeout
		s.node.config.Logger.Warn("two voters have no intact copy of some blocks; waiting for the third",
			"segment", s.key, "example_block", missing.FirstBlock, "timeout", timeout)
	}
	// An earlier release's controller would drop the third voter's data after the promotion.
	return isFound && (now < s.missing.deadline || s.node.hasOutdatedController.Load())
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
			return p.isCopied && !isLacking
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
		s.noteLostWrite(&write)
	}
	return nil
}
