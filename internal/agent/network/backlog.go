package network

import (
	"slices"
	"time"
)

const (
	// uncertainFrameCount is how many frames a stopping QEMU can read and not deliver:
	// it discards one at the stop, and then holds one. See journal/decisions/frame-forwarding.md.
	uncertainFrameCount = 2
	// uncertaintyTimeout is the idle time after which the last frames count as delivered.
	uncertaintyTimeout = time.Second
	maxBacklogBytes    = 32 << 20
	maxBacklogLength   = 4 * tapQueueLength
)

type indexedFrame struct {
	index int64
	data  []byte
}

// backlog has the mirrored frames of one tap that its guest may not have received. The
// tap's counter of read frames says which those are, but it started earlier than the
// mirror, by an offset that a sample shows whenever the tap's queue is empty.
type backlog struct {
	frames    []indexedFrame
	sizeBytes int
	// nextIndex is the number of frames that have entered the tap's queue since the mirror
	// started, and unreadIndex the first of them that the VMM may not have read.
	nextIndex, unreadIndex int64
	// The offset is at least minOffset. It is at most maxOffset if the sample with the fewest
	// queued and concurrent frames had no queued one. Both are exact after a sample with neither.
	minOffset, maxOffset int64
	lastSample           *tapSample
	lastFrameTime        time.Time
	// isFrozen is set once the guest has stopped, and so receives no further frame.
	isFrozen     bool
	droppedCount uint64
}

// tapSample is one reading of a tap's counters.
type tapSample struct {
	readCount, droppedCount int64
	// earlierNextIndex is backlog.nextIndex before the reading.
	earlierNextIndex int64
	time             time.Time
}

func (b *backlog) addFrame(frame []byte, now time.Time) {
	if b.sizeBytes+len(frame) <= maxBacklogBytes && len(b.frames) < maxBacklogLength {
		b.frames = append(b.frames, indexedFrame{index: b.nextIndex, data: slices.Clone(frame)})
		b.sizeBytes += len(frame)
	} else if b.isFrozen {
		b.droppedCount++
	}
	b.nextIndex++
	b.lastFrameTime = now
}

// applySample removes the delivered frames. Every frame mirrored before the reading has been added.
func (b *backlog) applySample(sample tapSample) {
	if b.lastSample != nil {
		// A full queue has refused the latest frames.
		refusedCount := sample.droppedCount - b.lastSample.droppedCount
		b.nextIndex -= refusedCount
		sample.earlierNextIndex -= refusedCount
		b.droppedCount += uint64(refusedCount)
	}
	minOffset, maxOffset := sample.readCount-b.nextIndex, sample.readCount-sample.earlierNextIndex
	if b.lastSample == nil || minOffset > b.minOffset {
		b.minOffset, b.maxOffset = minOffset, maxOffset
	} else if minOffset == b.minOffset {
		b.maxOffset = min(b.maxOffset, maxOffset)
	}
	b.lastSample, b.unreadIndex = &sample, sample.readCount-b.maxOffset
	firstIndex := b.unreadIndex - uncertainFrameCount
	if b.unreadIndex == b.nextIndex && sample.time.Sub(b.lastFrameTime) > uncertaintyTimeout {
		firstIndex = b.nextIndex
	}
	b.frames = slices.DeleteFunc(b.frames, func(frame indexedFrame) bool {
		isRemoved := frame.index < firstIndex || frame.index >= b.nextIndex
		if isRemoved {
			b.sizeBytes -= len(frame.data)
		}
		return isRemoved
	})
}

// freeze follows the last sample, which follows the guest's stop. It returns the frames
// that have left the tap's queue and may not have reached the guest.
func (b *backlog) freeze() (uncertainFrames [][]byte) {
	b.isFrozen = true
	for _, frame := range b.frames {
		if frame.index < b.unreadIndex+b.maxOffset-b.minOffset {
			uncertainFrames = append(uncertainFrames, frame.data)
		}
	}
	keptCount := len(b.frames) - len(uncertainFrames)
	b.droppedCount += uint64(max(0, b.nextIndex-(b.unreadIndex+b.maxOffset-b.minOffset)-int64(keptCount)))
	return uncertainFrames
}

func (b *backlog) takeFrames() (frames []indexedFrame) {
	frames, b.frames, b.sizeBytes = b.frames, nil, 0
	return frames
}
