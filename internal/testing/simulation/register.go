//go:build testhooks

package simulation

import (
	"math"
	"slices"
)

// never is the logical time of an event that has not happened.
const never = math.MaxUint64

// registerWrite is one write to a sector together with the reads that returned
// it. In any linearization these operations are adjacent, so the write a precedes
// b if one of a's operations ended before one of b's started. The sector is an
// atomic register exactly if no two writes precede each other.
type registerWrite struct {
	requestID uint64
	// value is the request's id, or zero for a write of zeroes.
	value                    uint64
	latestStart, earliestEnd uint64
	// isCertain is set once the write has completed or was read. Until then it
	// may never take effect.
	isCertain bool
}

func (a *registerWrite) precedes(b *registerWrite) bool { return a.earliestEnd < b.latestStart }

// register checks the history of one sector while it grows. Times are logical.
type register struct{ writes []registerWrite }

func newRegister() register { return register{writes: []registerWrite{{isCertain: true}}} }

func (r *register) beginWrite(requestID, value, startTime uint64) {
	r.writes = append(r.writes, registerWrite{requestID: requestID, value: value, latestStart: startTime, earliestEnd: never})
}

// endWrite records that the write has taken effect by endTime or, unless
// isCertain, that it has either done so or never will.
func (r *register) endWrite(requestID, endTime uint64, isCertain bool) {
	for index := range r.writes {
		if write := &r.writes[index]; write.requestID == requestID {
			write.earliestEnd = min(write.earliestEnd, endTime)
			write.isCertain = write.isCertain || isCertain
		}
	}
}

// checkRead reports whether a read from startTime to endTime may return value.
func (r *register) checkRead(value, startTime, endTime uint64) bool {
	matchCount, matchIndex := 0, 0
	var match registerWrite
	for index, write := range r.writes {
		if write.value != value {
			continue
		}
		write.latestStart, write.earliestEnd, write.isCertain = max(write.latestStart, startTime), min(write.earliestEnd, endTime), true
		isContradicted := slices.ContainsFunc(r.writes, func(other registerWrite) bool {
			return other.requestID != write.requestID && other.isCertain && other.precedes(&write) && write.precedes(&other)
		})
		if !isContradicted {
			matchCount, matchIndex, match = matchCount+1, index, write
		}
	}
	// Zeroes are not unique. A read that several writes explain constrains none of them.
	if matchCount == 1 {
		r.writes[matchIndex] = match
	}
	return matchCount > 0
}

// dropOverwritten forgets the writes that no read that starts at or after
// oldestReadTime may return.
func (r *register) dropOverwritten(oldestReadTime uint64) {
	var latest registerWrite
	for _, write := range r.writes {
		if write.isCertain && write.earliestEnd < oldestReadTime && write.latestStart >= latest.latestStart {
			latest = write
		}
	}
	r.writes = slices.DeleteFunc(r.writes, func(write registerWrite) bool {
		return write.requestID != latest.requestID && write.precedes(&latest)
	})
}
