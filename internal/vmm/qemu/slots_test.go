package qemu

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotsFollowTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channelCount = 8
		paused := make(chan struct{})
		slots, acquired := newSendSlots(channelCount, paused), make(chan bool, channelCount)
		startSenders := func(count int) {
			for range count {
				go func() { acquired <- slots.acquire(t.Context()) }()
			}
			synctest.Wait()
		}
		requireResults := func(count int, expected bool) {
			synctest.Wait()
			require.Len(t, acquired, count)
			for range count {
				require.Equal(t, expected, <-acquired)
			}
		}
		slowDown := func() {
			time.Sleep(slotSampleTime)
			for range channelCount - minSlotCount {
				require.False(t, slots.recordPacket(pageBytes))
				slots.release()
			}
			startSenders(channelCount - minSlotCount)
			require.Empty(t, acquired)
		}
		startSenders(channelCount)
		requireResults(channelCount, true)

		slowDown()
		require.True(t, slots.recordPacket(pageBytes))
		require.False(t, slots.recordPacket(0))
		time.Sleep(time.Second)
		require.True(t, slots.recordPacket(channelCount*bytesPerSecondPerSlot))
		requireResults(channelCount-minSlotCount, true)

		slowDown()
		close(paused)
		requireResults(channelCount-minSlotCount, false)
	})
}
