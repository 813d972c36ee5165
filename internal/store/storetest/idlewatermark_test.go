package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/wire"
)

func TestDiskThatIsOftenIdleSendsOneWatermarkASecond(t *testing.T) {
	const writeCount, writeInterval = 100, 200 * time.Millisecond
	f := newFixture(t)
	o := f.coldStart("a")
	fences := f.recordPackets(f.selectRequests("a", []int{0}, wire.KindFence))
	for content := range value(writeCount) {
		f.write(o, 0, content+1)
		f.RunFor(writeInterval)
	}
	require.InDelta(t, (writeCount * writeInterval).Seconds(), len(*fences), 6)
	f.RunFor(time.Second)
	require.Zero(t, f.getUnsettledCount(0))
}
