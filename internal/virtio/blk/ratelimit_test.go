package blk_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/virtio/blk"
)

func TestRateLimitTakesOneRequestPerIntervalAndExemptsReplays(t *testing.T) {
	for name, limit := range map[string]blk.RateLimit{"requests": {RequestsPerSecond: 100}, "bytes": {BytesPerSecond: 100 * blockBytes}} {
		t.Run(name, func(t *testing.T) {
			f, now := newFixture(t), time.Unix(1, 0)
			var wake func()
			limit.Now = func() time.Time { return now }
			limit.Schedule = func(delay time.Duration, callback func()) {
				require.Nil(t, wake)
				require.Equal(t, 10*time.Millisecond, delay)
				wake = func() {
					now, wake = now.Add(delay), nil
					callback()
				}
			}
			f.device.SetRateLimit(limit)
			now = now.Add(time.Hour) // A device that has had no request has no credit.
			for index := range 4 {
				f.submitRead(index%2, uint64(index)*blockBytes, blockBytes)
			}
			require.Equal(t, 1, f.device.GetPendingCount())
			wake()
			require.Equal(t, 2, f.device.GetPendingCount())

			f.device.SetRateLimit(limit)
			f.startDevice()
			require.Len(t, f.getOperations(), 2, "a restart replays at once, and refills nothing")
			f.device.SetRateLimit(blk.RateLimit{})
			require.Equal(t, 4, f.device.GetPendingCount())
		})
	}
}
