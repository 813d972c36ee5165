package network

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// modelTap is a tap with a bounded queue, and its mirror.
type modelTap struct {
	backlog
	queue, readFrames       []string
	sentCount               int
	readCount, refusedCount int64
	now                     time.Time
}

func (m *modelTap) sendFrames(count int) {
	const queueLength = 20
	for range count {
		m.sentCount++
		frame := strconv.Itoa(m.sentCount)
		if m.addFrame([]byte(frame), m.now); len(m.queue) < queueLength {
			m.queue = append(m.queue, frame)
		} else {
			m.refusedCount++
		}
	}
}

func (m *modelTap) readQueue(maxCount int) {
	count := min(maxCount, len(m.queue))
	m.readFrames, m.queue, m.readCount = append(m.readFrames, m.queue[:count]...), m.queue[count:], m.readCount+int64(count)
}

// takeSample lets racingCount frames arrive just after the reading.
func (m *modelTap) takeSample(racingCount int) {
	sample := tapSample{readCount: m.readCount, droppedCount: m.refusedCount, earlierNextIndex: m.nextIndex, time: m.now}
	m.sendFrames(racingCount)
	m.applySample(sample)
}

func (m *modelTap) listBacklog() (frames []string) {
	for _, frame := range m.frames {
		frames = append(frames, string(frame.data))
	}
	return frames
}

func TestBacklogHasTheUnreadFramesAndTheLastReadOnes(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := &modelTap{readCount: random.Int64N(1000), refusedCount: random.Int64N(10), queue: make([]string, random.IntN(10))}
		racingCount := random.IntN(3)
		m.takeSample(racingCount + random.IntN(3))
		m.sendFrames(5)
		m.readQueue(len(m.queue))
		m.takeSample(racingCount)
		m.sendFrames(5)
		m.readQueue(5)
		for range random.IntN(10) {
			m.sendFrames(racingCount + 1 + random.IntN(15))
			m.takeSample(0)
			m.readQueue(random.IntN(15))
		}
		m.sendFrames(2*racingCount + random.IntN(3))
		m.takeSample(0)
		uncertainFrames := m.freeze()

		expected := slices.Concat(m.readFrames[len(m.readFrames)-uncertainFrameCount:], m.queue)
		extraCount := len(m.frames) - len(expected)
		require.True(t, extraCount >= 0 && extraCount <= racingCount, "seed %d has %d extra frames", seed, extraCount)
		require.Equal(t, expected, m.listBacklog()[extraCount:], "seed %d", seed)
		require.Subset(t, uncertainFrames, [][]byte{[]byte(expected[0]), []byte(expected[1])}, "seed %d", seed)
		require.EqualValues(t, m.sentCount-len(m.queue)-countNonEmpty(m.readFrames), m.droppedCount, "seed %d", seed)
	}
}

func countNonEmpty(frames []string) (count int) {
	for _, frame := range frames {
		count += min(1, len(frame))
	}
	return count
}

func TestBacklogRepeatsNoOldFrame(t *testing.T) {
	m := &modelTap{}
	m.takeSample(0)
	m.sendFrames(3)
	m.readQueue(2)
	m.now = m.now.Add(2 * uncertaintyTimeout)
	m.takeSample(0)
	require.Equal(t, []string{"1", "2", "3"}, m.listBacklog(), "a VMM that reads no more may hold a frame")
	m.readQueue(1)
	m.takeSample(0)
	require.Empty(t, m.listBacklog())
}

func TestBacklogIsBounded(t *testing.T) {
	const frameBytes, excessCount = 64 << 10, 10
	var b backlog
	b.applySample(tapSample{})
	for range maxBacklogBytes/frameBytes + excessCount {
		b.addFrame(make([]byte, frameBytes), time.Time{})
	}
	b.freeze()
	b.addFrame(make([]byte, frameBytes), time.Time{})
	require.Len(t, b.takeFrames(), maxBacklogBytes/frameBytes)
	require.EqualValues(t, excessCount+1, b.droppedCount)
}
