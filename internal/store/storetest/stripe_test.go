package storetest_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// The unit is so small that one request has several parts in each segment.
func TestStripedRequestsSurviveHandoffs(t *testing.T) {
	const blockCount = 41
	f := newCustomFixture(t, storetest.Config{NodeCount: 5}, 1, 1)
	f.disk = f.Authority.CreateDiskWithLayout(vdisk.SegmentConfig{DiskBytes: blockCount * vdisk.BlockBytes, StripeBytes: 3 * vdisk.BlockBytes, SegmentCount: 4})
	current, expected := f.coldStart("host-0"), make([]value, blockCount)
	for round := 1; round <= 40; round++ {
		firstBlock := f.Random.IntN(blockCount)
		length, content := 1+f.Random.IntN(blockCount-firstBlock), value(round%3*round)
		newRequest := func() *vdisk.Request { return newWrite(uint64(firstBlock), length, content) }
		if round%2 == 0 {
			f.waitFor(f.submit(current, newRequest()))
		} else {
			// Some of its parts reach a quorum before the handoff.
			stop := f.hold(f.selectRequests(current.host.Name, []int{0, 1}, wire.KindWrite, wire.KindZero))
			f.submit(current, newRequest())
			f.RunFor(quietPeriod)
			current = f.handOff(current, fmt.Sprint("host-", round), newRequest())
			stop()
			f.releaseAll()
		}
		for offset := range length {
			expected[firstBlock+offset] = content
		}
		require.Equal(t, expected, f.read(current, 0, blockCount))
	}
}
