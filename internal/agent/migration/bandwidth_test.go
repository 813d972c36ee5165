package migration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"drainless/internal/rpc/nodepb"
)

func TestBandwidthLoanLastsUntilItsLatestExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint, limiter := new(Endpoint), rate.NewLimiter(100, 1)
		endpoint.limits.Store(uint64(1), &bandwidthLimit{limiter: limiter, ownRate: 100})
		for _, bytesPerSecond := range []uint64{400, 0, 200} {
			endpoint.LendBandwidth(&nodepb.LendBandwidth{AttemptId: 1, BytesPerSecond: bytesPerSecond, DurationNs: int64(3 * time.Second)})
			time.Sleep(2 * time.Second)
			require.EqualValues(t, max(100, bytesPerSecond), limiter.Limit())
		}
		endpoint.LendBandwidth(&nodepb.LendBandwidth{AttemptId: 2, BytesPerSecond: 400, DurationNs: int64(time.Hour)})
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 100, limiter.Limit())
	})
}
