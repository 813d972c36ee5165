package check

import (
	"cmp"
	"math"
	"slices"

	"drainless/internal/testing/history"
)

// position numbers the submissions and completions of a VM in real-time order.
type position uint64

const positionNever position = math.MaxUint64

// value is the data of one write to one block, or with id zero its initial zeros.
type value struct {
	id history.RequestID
	// committedAt is the first completion of the write or of a read that
	// returned it. The write had taken effect by then.
	committedAt position
	// replacedAt is the lowest committedAt of the values that must have taken
	// effect after this one. A read submitted later cannot return this value.
	replacedAt position
}

// register decides online whether the operations on one block are
// linearizable. Every write has a distinct value, so they are, unless two
// values must each follow the other. B must follow A if the write of B, or a
// read that returned B, was submitted after A was committed.
type register struct {
	// values is sorted by committedAt. It omits old values that no pending or
	// future read may return.
	values []value
	// pendingReads is the sorted submission positions of the pending reads.
	pendingReads []position

	inlineValues [2]value
	inlineReads  [1]position
}

// initialize makes r the register of a block of zeros.
func (r *register) initialize() {
	r.values = append(r.inlineValues[:0], value{replacedAt: positionNever})
	r.pendingReads = r.inlineReads[:0]
}

func (r *register) beginRead(submittedAt position) {
	r.pendingReads = append(r.pendingReads, submittedAt)
}

func (r *register) endRead(submittedAt position) {
	index, _ := slices.BinarySearch(r.pendingReads, submittedAt)
	r.pendingReads = slices.Delete(r.pendingReads, index, index+1)
	r.pruneValues()
}

// commitValue adds a value that took effect between submittedAt and
// committedAt, which must exceed that of every other value.
func (r *register) commitValue(id history.RequestID, submittedAt, committedAt position) {
	r.values = append(r.values, value{id: id, committedAt: committedAt, replacedAt: positionNever})
	r.replaceEarlierValues(len(r.values)-1, submittedAt)
	r.pruneValues()
}

// observeValue applies a read that returned id. If the read is not
// linearizable, it changes nothing and returns false.
func (r *register) observeValue(id history.RequestID, submittedAt position) bool {
	for index, candidate := range slices.Backward(r.values) {
		if candidate.id == id {
			isValid := candidate.replacedAt > submittedAt
			if isValid {
				r.replaceEarlierValues(index, submittedAt)
			}
			return isValid
		}
	}
	return false
}

// replaceEarlierValues orders values[laterIndex] after every other value that
// was committed before submittedAt.
func (r *register) replaceEarlierValues(laterIndex int, submittedAt position) {
	replacedAt := r.values[laterIndex].committedAt
	endIndex, _ := r.findValue(submittedAt)
	for index := endIndex - 1; index >= 0; index-- {
		earlier := &r.values[index]
		if index == laterIndex {
			continue
		}
		if earlier.replacedAt > replacedAt {
			earlier.replacedAt = replacedAt
			continue
		}
		// The value that replaced this one also replaced all before it, except itself.
		if exceptIndex, isFound := r.findValue(earlier.replacedAt); isFound && exceptIndex < index && exceptIndex != laterIndex {
			r.values[exceptIndex].replacedAt = min(r.values[exceptIndex].replacedAt, replacedAt)
		}
		return
	}
}

// findValue returns the index of the first value committed at or after committedAt.
func (r *register) findValue(committedAt position) (index int, isExact bool) {
	return slices.BinarySearchFunc(r.values, committedAt, func(candidate value, target position) int {
		return cmp.Compare(candidate.committedAt, target)
	})
}

func (r *register) pruneValues() {
	oldestRead := positionNever
	if len(r.pendingReads) > 0 {
		oldestRead = r.pendingReads[0]
	}
	pruneCount := 0
	for r.values[pruneCount].replacedAt < oldestRead {
		pruneCount++
	}
	r.values = slices.Delete(r.values, 0, pruneCount)
}

// listValidValues returns the ids, newest first, of up to limit committed
// values that a read submitted at submittedAt may return.
func (r *register) listValidValues(submittedAt position, limit int) (ids []history.RequestID) {
	for index := len(r.values) - 1; index >= 0 && len(ids) < limit; index-- {
		if r.values[index].replacedAt > submittedAt {
			ids = append(ids, r.values[index].id)
		}
	}
	return ids
}
