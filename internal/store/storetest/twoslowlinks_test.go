package storetest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
)

// Each slow link has a tenth of the rate that the reads need, and the third link has no limit.
func TestReadsTakeTheirPayloadsFromTheOnlyFastLink(t *testing.T) {
	const diskBlocks, blockCount, readInterval, payloadDuration = 192, 4, 3 * time.Millisecond, 30 * time.Millisecond
	f := newCustomFixture(t, storetest.Config{}, diskBlocks, diskBlocks)
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(0, diskBlocks, 1)))
	slowStartTime, idleTimes := f.Now()+time.Second, map[string]time.Duration{}
	f.observe = func(packet *storetest.Packet) {
		if packet.To != "a" || packet.From == f.Nodes[2].Name || f.Now() < slowStartTime {
			return
		}
		if packet.Message.Data != nil {
			idleTimes[packet.From] = max(idleTimes[packet.From], f.Now()) + payloadDuration
		}
		packet.Delay = max(0, idleTimes[packet.From]-f.Now())
	}
	var latencies []time.Duration
	startTimes := map[*vdisk.Request]time.Duration{}
	session, err := o.attachment.Start(vdisk.StartReplay, func(finished []*vdisk.Request) {
		for _, read := range finished {
			require.NoError(t, read.Err)
			latencies = append(latencies, f.Now()-startTimes[read])
			delete(startTimes, read)
		}
	})
	require.NoError(t, err)
	for range 6000 {
		if len(startTimes) < guestQueueDepth {
			read := newRead(uint64(f.Random.IntN(diskBlocks/blockCount)*blockCount), blockCount)
			startTimes[read] = f.Now()
			session.Submit([]*vdisk.Request{read})
		}
		f.RunFor(readInterval)
	}
	slices.Sort(latencies)
	require.LessOrEqual(t, latencies[len(latencies)*9/10], 10*payloadDuration, "the 90th percentile of the latency")
}
