package pacer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrecopyYieldsToADiskBacklogAndKeepsItsMinimum(t *testing.T) {
	simulate(t, func(t *testing.T, ctx context.Context, pacer *Pacer) {
		for range 5 * polledDiskConnectionCount {
			pacer.addDiskConnection(func() diskStatus { return diskStatus{} })
		}
		pacer.addDiskConnection(func() diskStatus { return diskStatus{backlogBytes: 2 * maxDiskBacklogBytes} })
		rates := (&simulatedLink{bytesPerSecond: gigabitRate}).runFlows(ctx, pacer.NewFlow(1<<40))
		require.InEpsilon(t, chunkBytes/maxYieldTime.Seconds(), rates[0], 0.1)
	})
}

func TestDiskBacklogOnAFreeLinkDoesNotSlowPrecopy(t *testing.T) {
	simulate(t, func(t *testing.T, ctx context.Context, pacer *Pacer) {
		pacer.addDiskConnection(func() diskStatus { return diskStatus{backlogBytes: 2 * maxDiskBacklogBytes} })
		link := &simulatedLink{bytesPerSecond: 400 * gigabitRate, roundTrip: 50 * time.Microsecond, receiverDelay: time.Microsecond}
		require.Greater(t, link.runFlows(ctx, pacer.NewFlow(1<<40))[0], 0.9*chunkBytes/encryptionTime.Seconds())
	})
}

func TestClosedDiskConnectionsAreForgotten(t *testing.T) {
	pacer := New(1)
	for range 1000 {
		pacer.addDiskConnection(func() diskStatus { return diskStatus{isClosed: true} })
	}
	require.Len(t, pacer.disks.idle, 1)
}
