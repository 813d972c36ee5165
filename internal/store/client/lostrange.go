package client

import (
	"fmt"

	"drainless/internal/rpc/vdisk"
)

// ErrLostRange is the ErrDataLoss of a read all of whose blocks had no surviving replica at a recovery.
var ErrLostRange = fmt.Errorf("%w, since it had no survivor at `disk recover`", ErrDataLoss)

// isInLostRange reports whether the highest version of a block in the replies, which are a quorum, is vdisk.LostVersion.
func isInLostRange(op *operation, index int) bool {
	var highest vdisk.Version
	for slot := range op.answered.iterate {
		if version := op.copies[slot].blocks.Get(index).Version; highest.Less(version) {
			highest = version
		}
	}
	return highest == vdisk.LostVersion
}

// lacksOnlyLostRanges reports whether no further reply can supply a block that has no source.
func lacksOnlyLostRanges(op *operation) bool {
	for index := range int(op.blockCount) {
		if findSources(op, index) == 0 && !isInLostRange(op, index) {
			return false
		}
	}
	return true
}

// classifyDataLoss returns the error of a read that has failed.
func classifyDataLoss(op *operation) error {
	for index := range int(op.blockCount) {
		if op.split != nil || !isInLostRange(op, index) {
			return ErrDataLoss
		}
	}
	return ErrLostRange
}
