package pacer

import (
	"context"
	"fmt"
	"testing"
	"time"

	"drainless/internal/testing/knownissue"
)

// sendBulkWrites is a closed-loop writer whose socket always has a backlog. It keeps one write in the link's queue until ctx ends.
func (l *simulatedLink) sendBulkWrites(ctx context.Context, pacer *Pacer) {
	const writeBytes, queueDepth = 256 << 10, 32
	pacer.addDiskConnection(func() (int, bool) { return (queueDepth - 1) * writeBytes, true })
	for ctx.Err() == nil {
		time.Sleep(time.Until(l.enqueue(writeBytes)))
	}
}

func TestPrecopyKeepsAShareOfTheLinkBesideABulkWriter(t *testing.T) {
	const linkBytesPerSecond, minShare = 2 * gigabitRate, 0.2
	var violation error
	simulate(t, func(_ *testing.T, ctx context.Context, pacer *Pacer) {
		link := &simulatedLink{bytesPerSecond: linkBytesPerSecond, roundTrip: 100 * time.Microsecond}
		go link.sendBulkWrites(ctx, pacer)
		if share := link.runFlows(ctx, pacer.NewFlow(1<<40))[0] / linkBytesPerSecond; share < minShare {
			violation = fmt.Errorf("pre-copy has %.2f of the link, expected at least %.2f", share, minShare)
		}
	})
	knownissue.ExpectFailure(t, "bulk-writer-starves-precopy", violation)
}
