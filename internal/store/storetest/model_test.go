package storetest_test

import (
	"errors"
	"fmt"
	"slices"

	"drainless/internal/rpc/vdisk"
)

var errWrongAnswer = errors.New("wrong answer")

// baseValues has the values that a block may have beneath the pending writes.
// It has several after writes were abandoned, until a read shows which one won.
type baseValues struct{ values []value }

// guestRequest is a request as the guest sees it. It outlives sessions.
type guestRequest struct {
	isRead     bool
	firstBlock uint64
	blockCount int
	content    value
	// attempt is the submission to the current session.
	attempt  *vdisk.Request
	isStored bool
	// bases and concurrent have, per block of a read, the base at its submission
	// and the writes that were pending at any time since.
	bases      []*baseValues
	concurrent [][]value
}

func (r *guestRequest) covers(block uint64) bool { return block-r.firstBlock < uint64(r.blockCount) }

func (r *guestRequest) overlaps(other *guestRequest) bool {
	return r.covers(other.firstBlock) || other.covers(r.firstBlock)
}

// model is the reference: a disk as one register per block, with the block
// device's rule that a write completes only after earlier overlapping writes.
type model struct {
	bases   []*baseValues
	pending []*guestRequest
}

func newModel(blockCount int) *model {
	m := &model{}
	for range blockCount {
		m.bases = append(m.bases, &baseValues{values: []value{0}})
	}
	return m
}

// beginAttempt returns the request to submit, for a new or a replayed request.
func (m *model) beginAttempt(r *guestRequest) *vdisk.Request {
	r.isStored = false
	if r.isRead {
		r.attempt, r.bases, r.concurrent = newRead(r.firstBlock, r.blockCount), nil, make([][]value, r.blockCount)
		r.bases = append(r.bases, m.bases[r.firstBlock:][:r.blockCount]...)
	} else {
		r.attempt = newWrite(r.firstBlock, r.blockCount, r.content)
	}
	for _, other := range m.pending {
		read, write := r, other
		if !r.isRead {
			read, write = other, r
		}
		for index := range read.concurrent {
			if !write.isRead && write.covers(read.firstBlock+uint64(index)) {
				read.concurrent[index] = append(read.concurrent[index], write.content)
			}
		}
	}
	r.attempt.Owner = r
	return r.attempt
}

func (m *model) finishAttempt(attempt *vdisk.Request) error {
	r := attempt.Owner.(*guestRequest)
	switch {
	case attempt != r.attempt:
		return nil
	case r.isStored:
		return fmt.Errorf("request for block %d completed twice", r.firstBlock)
	case attempt.Err != nil:
		return attempt.Err
	}
	r.isStored = true
	if r.isRead {
		for index, content := range parseBlocks(attempt) {
			if slices.Contains(r.concurrent[index], content) {
				continue
			}
			base := r.bases[index]
			if !slices.Contains(base.values, content) {
				return fmt.Errorf("%w: block %d read %d, expected one of %v or of the pending %v",
					errWrongAnswer, r.firstBlock+uint64(index), content, base.values, r.concurrent[index])
			}
			base.values = []value{content}
		}
	}
	attempt.Data.Release()
	m.completeStored()
	return nil
}

func (m *model) completeStored() {
	var remaining []*guestRequest
	for _, r := range m.pending {
		isBlocked := !r.isRead && slices.ContainsFunc(remaining, func(earlier *guestRequest) bool { return !earlier.isRead && earlier.overlaps(r) })
		if !r.isStored || isBlocked {
			remaining = append(remaining, r)
			continue
		}
		for index := 0; index < r.blockCount && !r.isRead; index++ {
			m.bases[r.firstBlock+uint64(index)] = &baseValues{values: []value{r.content}}
		}
	}
	m.pending = remaining
}

// abandonPending ends the guest. Each of its pending writes may or may not have landed.
func (m *model) abandonPending() {
	for _, r := range m.pending {
		r.attempt = nil
		for index := 0; index < r.blockCount && !r.isRead; index++ {
			base := m.bases[r.firstBlock+uint64(index)]
			base.values = append(base.values, r.content)
		}
	}
	m.pending = nil
}
