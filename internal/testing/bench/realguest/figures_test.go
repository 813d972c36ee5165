package realguest

import (
	"context"
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/stats"
	"drainless/internal/testing/scenario"
)

func getTime(millisecond int) time.Time { return time.UnixMilli(1_000_000 + int64(millisecond)) }

func newSample(startMs int, duration time.Duration) sample {
	return sample{getTime(startMs).UnixNano(), duration}
}

func TestEachSlowRequestCountsInOneWindow(t *testing.T) {
	const ms = time.Millisecond
	windows := ListMigrationWindows([]Interval{{getTime(0), getTime(500)}, {getTime(1000), getTime(1500)}, {getTime(9000), getTime(9500)}})
	require.Equal(t, []Interval{{getTime(0), getTime(1000)}, {getTime(1000), getTime(3500)}, {getTime(9000), getTime(11500)}}, windows)
	recorded := recording{
		requests: []sample{
			newSample(990, 200*ms+1), newSample(-5, time.Hour), newSample(995, 300*ms), newSample(1000, 200*ms), newSample(5000, 400*ms), newSample(9100, ms),
		},
		gaps:            []sample{newSample(0, 40*ms), newSample(999, ms), newSample(1000, 60*ms), newSample(8000, 4*time.Second)},
		completedCounts: []uint64{100, 200, 300, 1300},
	}
	measurement := recorded.evaluate(Interval{getTime(0), getTime(12000)}, windows)
	require.Equal(t, 100.0, measurement.IOPS)
	figures := ComputeFigures(measurement, measurement)
	require.Equal(t, Counts{TimeoutCount: 2, SlowClientRequestCount: 6}, figures.Counts)
	require.Equal(t, stats.Distribution{Count: 6, P50: 200, P99: 300, P999: 300, Max: 300}, figures.LongestRequest)
	require.Equal(t, stats.Distribution{Count: 6, P50: 60, P99: 4000, P999: 4000, Max: 4000}, figures.GuestGap)
	require.Equal(t, stats.Distribution{Count: 10, P50: 201, P99: 400, P999: 400, Max: 400}, figures.ClientLatency)
	require.Len(t, ListControlWindows(Interval{getTime(0), getTime(9000)}), 3)
}

func TestUnsentRequestsCountAsSlow(t *testing.T) {
	recorded := recording{requests: []sample{newSample(0, 8*time.Second)}}
	recorded.addBacklog(10, getTime(8000))
	measured := Interval{getTime(1000), getTime(7000)}
	require.Equal(t, Counts{TimeoutCount: 2, SlowClientRequestCount: 60}, recorded.evaluate(measured, ListControlWindows(measured)).Counts)
}

func TestParseTransactionLog(t *testing.T) {
	transactions, err := parseTransactionLog("3 1 2000 0 1000 5000 70\n")
	require.NoError(t, err)
	require.Equal(t, []sample{newSample(3, 2*time.Millisecond)}, transactions)
	_, err = parseTransactionLog("3 1 failed 0 1000 5000\n")
	require.ErrorContains(t, err, "expected a successful transaction")
}

func TestDatagramLossesAndDuplicatesAreCounted(t *testing.T) {
	client, server := net.Pipe()
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		var datagram [8]byte
		for _, err := server.Read(datagram[:]); err == nil; _, err = server.Read(datagram[:]) {
			index := binary.LittleEndian.Uint64(datagram[:])
			for range 1 + map[uint64]int{0: -1, 3: -1, 5: 3}[index] {
				_, _ = server.Write(datagram[:])
			}
			if index == 9 {
				cancel()
			}
		}
	}()
	echo := echoWorkload{Config: Config{Group: scenario.Group{Client: &scenario.Client{DatagramRate: 1000}}}, startTime: time.Now()}
	echo.exchangeDatagrams(ctx, client)
	require.EqualValues(t, 2, echo.recorded.counts.LostDatagramCount)
	require.EqualValues(t, 3, echo.recorded.counts.DuplicateDatagramCount)
}
