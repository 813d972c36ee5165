package qemu

import (
	"context"
	"sync"
	"time"
)

const (
	// minSlotCount senders keep a link busy while one of them waits for an acknowledgement.
	minSlotCount = 2
	// bytesPerSecondPerSlot is well below what one sender reaches, so the limit rises until the link is full.
	bytesPerSecondPerSlot = 96 << 20
	slotSampleTime        = 20 * time.Millisecond
)

// sendSlots limits the channels that send at once, in proportion to their total rate. QEMU pauses the
// guest when it has written a round, and about 1 MiB per sending channel has not arrived by then. On
// a slow link, that of all channels would outlast the pause. A channel without a slot blocks QEMU instead.
type sendSlots struct {
	// free has a value for each slot that may be taken.
	free chan struct{}
	// paused lifts the limit.
	paused <-chan struct{}

	mutex sync.Mutex
	// slotCount is the number of free and held slots, and approaches limit.
	limit, slotCount, holderCount, waiterCount int
	// The current sample has sampleBytes, sent in sampleTime with a slot held, until updateTime.
	sampleBytes int
	sampleTime  time.Duration
	updateTime  time.Time
}

func newSendSlots(channelCount int, paused <-chan struct{}) *sendSlots {
	s := &sendSlots{free: make(chan struct{}, channelCount), paused: paused, limit: channelCount}
	s.update(func() {})
	return s
}

// update runs change with the mutex held.
func (s *sendSlots) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if s.holderCount > 0 {
		s.sampleTime += now.Sub(s.updateTime)
	}
	s.updateTime = now
	for change(); s.slotCount < s.limit; s.slotCount++ {
		s.free <- struct{}{}
	}
}

// acquire waits for a slot. It returns false in the pause, and once ctx has ended.
func (s *sendSlots) acquire(ctx context.Context) (isAcquired bool) {
	s.update(func() { s.waiterCount++ })
	select {
	case <-s.free:
		isAcquired = true
	case <-s.paused:
	case <-ctx.Done():
	}
	s.update(func() {
		if s.waiterCount--; isAcquired {
			s.holderCount++
		}
	})
	return isAcquired
}

// recordPacket takes the size of a holder's packet, and reports whether the holder may keep its slot.
func (s *sendSlots) recordPacket(dataBytes int) (mayKeepSlot bool) {
	s.update(func() {
		if s.sampleBytes += dataBytes; s.sampleTime >= slotSampleTime {
			s.limit = min(cap(s.free), minSlotCount+int(float64(s.sampleBytes)/s.sampleTime.Seconds()/bytesPerSecondPerSlot))
			s.sampleBytes, s.sampleTime = 0, 0
		}
		mayKeepSlot = s.slotCount <= s.limit && (dataBytes > 0 || s.waiterCount == 0)
	})
	return mayKeepSlot
}

func (s *sendSlots) release() {
	s.update(func() {
		s.holderCount--
		s.slotCount--
	})
}
