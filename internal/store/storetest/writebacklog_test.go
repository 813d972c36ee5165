package storetest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
	"drainless/internal/testing/knownissue"
)

// limitHostLinks queues the payloads that the host of o sends to each node, at blockDuration per block.
func (f *fixture) limitHostLinks(o *owner, blockDuration time.Duration) {
	idleTimes := map[string]time.Duration{}
	f.observe = func(packet *storetest.Packet) {
		if packet.From != o.host.Name {
			return
		}
		idleTime := max(idleTimes[packet.To], f.Now())
		if data := packet.Message.Data; data != nil {
			idleTime += time.Duration(len(data.Bytes)/vdisk.BlockBytes) * blockDuration
		}
		idleTimes[packet.To], packet.Delay = idleTime, idleTime-f.Now()+100*time.Microsecond
	}
}

// checkWriteBacklogEnds fills a disk's queue with overwrites once, and then offers 40% of the links' rate for loadDuration.
func checkWriteBacklogEnds(t *testing.T, usedPercent int, loadDuration time.Duration) error {
	const queueDepth, writeBlocks, writtenBlocks, maxPendingCount = 128, 8, 2048, 8
	const blockDuration, loadPercent = 250 * time.Microsecond, 40
	const interval = writeBlocks * blockDuration * 100 / loadPercent
	f, o := newFilledFixture(t, usedPercent)
	f.limitHostLinks(o, blockDuration)
	var pending []*vdisk.Request
	submittedCount := uint64(0)
	submitOverwrite := func() {
		pending = append(pending, f.submit(o, newWrite(submittedCount*writeBlocks%writtenBlocks, writeBlocks, 2)))
		submittedCount++
	}
	for range queueDepth {
		submitOverwrite()
	}
	for range loadDuration / interval {
		if len(pending) < queueDepth {
			submitOverwrite()
		}
		f.RunFor(interval)
		pending = slices.DeleteFunc(pending, func(write *vdisk.Request) bool {
			require.NoError(t, write.Err)
			return f.finished[write]
		})
	}
	if len(pending) > maxPendingCount {
		return fmt.Errorf("%d of %d writes are pending %s after the burst, expected at most %d", len(pending), submittedCount, loadDuration, maxPendingCount)
	}
	return nil
}

func TestWriteBacklogEndsAfterItsCause(t *testing.T) {
	require.NoError(t, checkWriteBacklogEnds(t, 33, time.Second))
	knownissue.ExpectFailure(t, "write-backlog-pins-store-at-limit", checkWriteBacklogEnds(t, 74, 10*time.Second))
}
