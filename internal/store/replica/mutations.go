package replica

import (
	"drainless/internal/store/engine"
	"drainless/internal/vdisk"
)

// These are deliberate defects. Only a build with the tag "testhooks" can reach them.

// writeInArrivalOrder lets the last arrival win, whatever its version.
func (s *segment) writeInArrivalOrder(write engine.Write) error {
	s.arrivalSequence = max(s.arrivalSequence+1, uint64(s.node.config.Now()))
	write.Version = vdisk.Version{Epoch: 1, Sequence: s.arrivalSequence}
	return s.noteMutation(s.node.engine.WriteSettled(s.key, write))
}

// writeInPlace destroys the settled data beneath an unsettled write.
func (s *segment) writeInPlace(write engine.Write) error {
	for block := write.FirstBlock; block < write.FirstBlock+uint64(write.BlockCount); block++ {
		previous := s.readVersion(engine.ViewSettled, block)
		if previous == (vdisk.Version{}) || !previous.Less(write.Version) {
			continue
		}
		if err := s.noteMutation(s.node.engine.WriteSettled(s.key, engine.Write{Version: previous, FirstBlock: block, BlockCount: 1})); err != nil {
			return err
		}
	}
	return s.noteMutation(s.node.engine.Write(s.key, write))
}
