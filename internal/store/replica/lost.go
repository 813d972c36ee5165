package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
)

// MissingBlockTimeout is how long a learner waits for the third voter if the other
// two have no intact copy of a block. That voter's data may be dropped after the promotion.
const MissingBlockTimeout = 5 * time.Minute

// missingBlocks has the versions of which a running copy has found only corrupt data.
// They are stored as lost when it ends, so a copy that starts again still asks for them.
type missingBlocks struct {
	isSettled map[blockVersion]bool
	// sources has, for each key of isSettled, the pairs that have reported it.
	sources map[blockVersion][]*pair
	// deadline is zero until two sources are copied.
	deadline time.Duration
}

func (s *segment) lacksVersion(needed blockVersion) bool {
	return !s.hasSettled(needed) && !s.hasVersion(needed)
}

// noteCorruptSource handles a version that the peer has no intact copy of. A
// voter may simply lag. A copy replaces a member that may have acknowledged that
// version, so it must not answer with an older one.
func (s *segment) noteCorruptSource(source *pair, damaged blockVersion, isSettled bool) error {
	if !s.needsCopy() || !s.lacksVersion(damaged) {
		return nil
	}
	testhook.MarkBranch("replica.corrupt-source")
	if write, isRetained := s.undecidedWrites[damaged]; isRetained {
		return s.storeCopy(write, isSettled)
	}
	if s.missing.isSettled == nil {
		s.missing.isSettled, s.missing.sources = map[blockVersion]bool{}, map[blockVersion][]*pair{}
	}
	if len(s.missing.isSettled) < maxCorruptCount {
		s.missing.isSettled[damaged] = isSettled
		if !slices.Contains(s.missing.sources[damaged], source) {
			s.missing.sources[damaged] = append(s.missing.sources[damaged], source)
		}
		return nil
	}
	// A source with that much damage is used only after the others.
	now := s.node.config.Now()
	if s.countSources(func(p *pair) bool { return !p.isCopied && p.isUsable(now) }) > 0 {
		return fmt.Errorf("more than %d blocks are corrupt on the peer", maxCorruptCount)
	}
	return s.storeLost(damaged, isSettled)
}

// awaitsMissingBlocks reports whether a copy from two sources must wait for the third.
func (s *segment) awaitsMissingBlocks() bool {
	now := s.node.config.Now()
	if s.missing.deadline == 0 {
		maps.DeleteFunc(s.missing.isSettled, func(missing blockVersion, _ bool) bool { return !s.lacksVersion(missing) })
		s.missing.deadline = now + MissingBlockTimeout
		if blockCount := len(s.missing.isSettled); blockCount > 0 {
			s.node.config.Logger.Warn("two voters have no intact copy of some blocks; waiting for the third",
				"segment", s.key, "block_count", blockCount, "timeout", MissingBlockTimeout)
		}
	}
	return len(s.missing.isSettled) > 0 && now < s.missing.deadline
}

// storeMissingBlocks skips a block that is completely copied from two sources. Its
// missing version was on no quorum, and a second copy would hide the intact data.
func (s *segment) storeMissingBlocks() error {
	incompleteSources := map[uint64][]*pair{}
	for missing, sources := range s.missing.sources {
		if s.lacksVersion(missing) {
			incompleteSources[missing.block] = append(incompleteSources[missing.block], sources...)
		}
	}
	compareBlocks := func(a, b blockVersion) int {
		return cmp.Or(cmp.Compare(a.block, b.block), a.version.Compare(b.version))
	}
	for _, missing := range slices.SortedFunc(maps.Keys(s.missing.isSettled), compareBlocks) {
		isComplete := func(p *pair) bool { return p.isCopied && !slices.Contains(incompleteSources[missing.block], p) }
		if s.countSources(isComplete) >= vdisk.Quorum {
			continue
		}
		if err := s.storeLost(missing, s.missing.isSettled[missing]); err != nil {
			return err
		}
	}
	return nil
}

// storeLost stores a version without its data, which a peer may still supply.
func (s *segment) storeLost(lost blockVersion, isSettled bool) error {
	if !s.lacksVersion(lost) {
		return nil
	}
	if err := s.storeCopy(engine.Write{Version: lost.version, FirstBlock: lost.block, BlockCount: 1, IsLost: true}, isSettled); err != nil {
		return err
	}
	s.noteCorrupt(lost)
	return nil
}
