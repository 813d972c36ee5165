package replica

import (
	"cmp"
	"errors"
	"slices"

	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// defaultMaxSealCount is the default of Config.MaxSealCount.
const defaultMaxSealCount = 512

// errSealMissing reports a seal that inherits one which this replica never got.
var errSealMissing = errors.New("an inherited seal is missing")

// extendSeals returns the chain that ends in a host's newer seal, from the known
// seals. If they lack the one that it inherits, a peer must supply the chain.
func (s *segment) extendSeals(known []wire.Seal, seal wire.Seal) ([]wire.Seal, error) {
	if index := slices.Index(known, seal); index >= 0 {
		return known[:index+1], nil
	}
	keptCount := 1 + slices.IndexFunc(known, func(earlier wire.Seal) bool { return earlier.Epoch == seal.Previous })
	if keptCount == 0 && seal.Previous != 0 {
		testhook.MarkBranch("replica.seal-missing")
		s.needsProbe = true
		s.markChanged(true)
		return nil, errSealMissing
	}
	return append(slices.Clone(known[:keptCount]), seal), nil
}

// truncateSeals removes the middle of a chain that is too long. The oldest seals
// decide the unsettled writes of the member whose absence made it grow, and the
// newest those of the others.
func (n *Node) truncateSeals(chain []wire.Seal) []wire.Seal {
	maxCount := cmp.Or(n.config.MaxSealCount, defaultMaxSealCount)
	if len(chain) <= maxCount {
		return chain
	}
	return slices.Concat(chain[:maxCount/2], chain[len(chain)-(maxCount+1)/2:])
}

// applySeals discards the writes that a newer chain voids, or may void.
func (s *segment) applySeals(chain []wire.Seal) error {
	if testhook.IsMutated(testhook.DropSeal) {
		return nil
	}
	if len(s.missing.extents) > 0 {
		// The chain may void some of them, so the copy starts again.
		if err := s.saveConfig(&s.config, s.metadata); err != nil {
			return err
		}
	}
	decidedEpoch := s.state.GetSeal().Epoch
	for _, seal := range chain {
		if seal.Previous > decidedEpoch && !testhook.IsMutated(testhook.IgnoreSealGap) {
			if err := s.discardUndecided(decidedEpoch, seal.Previous); err != nil {
				return err
			}
		}
		decidedEpoch = max(decidedEpoch, seal.Epoch)
		_, isApplied := slices.BinarySearchFunc(s.state.Seals, seal, func(a, b wire.Seal) int { return cmp.Compare(a.Epoch, b.Epoch) })
		if isApplied {
			continue
		}
		if err := s.recordMutation(s.node.engine.Void(s.key, seal.Watermark, vdisk.Version{Epoch: seal.Epoch})); err != nil {
			return err
		}
	}
	return nil
}

// discardUndecided drops the unsettled writes from firstEpoch up to endEpoch, whose
// seals were pruned or truncated. Some may be valid and acknowledged, so the replica
// counts as incomplete until it has copied the segment again.
func (s *segment) discardUndecided(firstEpoch, endEpoch vdisk.Epoch) error {
	undecided := slices.DeleteFunc(s.node.engine.ListUnsettled(s.key), func(extent engine.Extent) bool {
		return extent.Version.Epoch < firstEpoch || endEpoch <= extent.Version.Epoch
	})
	if len(undecided) == 0 {
		return nil
	}
	testhook.MarkBranch("replica.seal-gap")
	if err := s.retainUndecided(undecided); err != nil {
		return err
	}
	next := s.metadata
	if next.isCopied = false; next.phase == phaseVoting {
		next.phase = phaseRebuilding
	}
	if err := s.saveConfig(&s.config, next); err != nil {
		return err
	}
	return s.recordMutation(s.node.engine.Void(s.key, vdisk.Version{Epoch: firstEpoch}, vdisk.Version{Epoch: endEpoch}))
}
