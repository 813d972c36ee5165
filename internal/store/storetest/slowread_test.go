package storetest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
)

func TestReadOverSlowStorageCostsTheSecondFastestReplica(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	for rotation := range vdisk.ReplicaCount {
		f.observe = func(packet *storetest.Packet) {
			if index := slices.Index(f.Nodes, f.GetNode(packet.To)); packet.From == "a" {
				packet.Delay = time.Duration(1+(index+rotation)%3) * time.Second
			}
		}
		startTime := f.Now()
		require.Equal(t, []value{1}, f.read(o, 0, 1))
		require.InDelta(t, 2*time.Second, f.Now()-startTime, float64(time.Millisecond))
	}
}

func TestReadOverSlowDisksDoesNotWaitForTheSlowestPayload(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	for rotation := range 2 * vdisk.ReplicaCount {
		// Versions come from memory, so only a reply with a payload is slow.
		f.observe = func(packet *storetest.Packet) {
			if packet.To == "a" && packet.Message.Data != nil {
				packet.Delay = time.Duration(1+(slices.Index(f.Nodes, f.GetNode(packet.From))+rotation)%3) * 50 * time.Millisecond
			}
		}
		startTime := f.Now()
		require.Equal(t, []value{1}, f.read(o, 0, 1))
		require.InDelta(t, 100*time.Millisecond, f.Now()-startTime, float64(time.Millisecond))
	}
}

func TestDeepQueueOverSlowStorageRequestsFewRedundantPayloads(t *testing.T) {
	const readCount = 1024
	f := newFixture(t)
	o := f.coldStart("a")
	f.write(o, 0, 1)
	// The limit is 8 blocks per millisecond of latency, which is first unknown and then 40 ms.
	for _, redundantCount := range []int{160, 320} {
		payloadCount := 0
		f.observe = func(packet *storetest.Packet) {
			if packet.Delay = 20 * time.Millisecond; packet.Message.Data != nil {
				payloadCount++
			}
		}
		reads := make([]*vdisk.Request, readCount)
		for index := range reads {
			reads[index] = f.submit(o, newRead(0, 1))
		}
		f.waitFor(reads...)
		require.Equal(t, readCount+2*redundantCount, payloadCount)
	}
}

// The budgets last for only a part of these reads, so the others depend on a hedge that leaves as soon as they are overdue.
func TestReadOverASlowTailCostsAtMostTwoRoundTrips(t *testing.T) {
	const readCount, roundTrip = 20_000, 150 * time.Millisecond
	f := newFixture(t)
	o := f.coldStart("a")
	f.waitFor(f.submit(o, newWrite(0, 2, 1)))
	f.observe = func(packet *storetest.Packet) {
		if packet.From != "a" {
			return
		}
		if packet.Delay = roundTrip + f.DrawDuration(0, 6*time.Millisecond); f.DrawChance(0.05) {
			packet.Delay += f.DrawDuration(500*time.Millisecond, 3*time.Second)
		}
	}
	var latencies []time.Duration
	startTimes := map[*vdisk.Request]time.Duration{}
	session, err := o.attachment.Start(vdisk.StartReplay, func(finished []*vdisk.Request) {
		for _, read := range finished {
			latencies = append(latencies, f.Now()-startTimes[read])
		}
	})
	require.NoError(t, err)
	for range readCount {
		read := newRead(0, 1+f.Random.IntN(2))
		startTimes[read] = f.Now()
		session.Submit([]*vdisk.Request{read})
		f.RunFor(time.Millisecond)
	}
	f.waitUntil(func() bool { return len(latencies) == readCount })
	slices.Sort(latencies)
	require.Less(t, latencies[readCount*99/100], 2*roundTrip+roundTrip/4)
}

// During the freeze every read needs the slow member, so the disk's typical latency rises to that member's.
func TestReadsAvoidASlowMemberAgainAfterAnotherWasFrozen(t *testing.T) {
	const diskBlocks, blockCount, readInterval = 192, 4, 5 * time.Millisecond
	for name, isSlow := range map[string]func(*storetest.Packet) bool{
		"slow node":   func(*storetest.Packet) bool { return true },
		"slow device": func(packet *storetest.Packet) bool { return packet.Message.Data != nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := newCustomFixture(t, storetest.Config{}, diskBlocks, diskBlocks)
			o := f.coldStart("a")
			f.waitFor(f.submit(o, newWrite(0, diskBlocks, 1)))
			var freezeEndTime time.Duration
			f.observe = func(packet *storetest.Packet) {
				switch {
				case packet.To != "a":
				case packet.From == f.Nodes[2].Name && isSlow(packet):
					packet.Delay = 500 * time.Millisecond
				case packet.From == f.Nodes[1].Name:
					packet.Delay = max(time.Millisecond, freezeEndTime-f.Now())
				default:
					packet.Delay = time.Millisecond
				}
			}
			var maxLatency time.Duration
			startTimes := map[*vdisk.Request]time.Duration{}
			session, err := o.attachment.Start(vdisk.StartReplay, func(finished []*vdisk.Request) {
				for _, read := range finished {
					maxLatency = max(maxLatency, f.Now()-startTimes[read])
				}
			})
			require.NoError(t, err)
			measureMaxLatency := func() time.Duration {
				maxLatency = 0
				for range 4 * time.Second / readInterval {
					read := newRead(uint64(f.Random.IntN(diskBlocks/blockCount)*blockCount), blockCount)
					startTimes[read] = f.Now()
					session.Submit([]*vdisk.Request{read})
					f.RunFor(readInterval)
				}
				return maxLatency
			}
			require.Less(t, measureMaxLatency(), 100*time.Millisecond)
			freezeEndTime = f.Now() + 2*time.Second
			require.Greater(t, measureMaxLatency(), 400*time.Millisecond)
			require.Less(t, measureMaxLatency(), 100*time.Millisecond)
		})
	}
}
