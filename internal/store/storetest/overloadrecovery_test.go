package storetest_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

var overloadSeedCount = flag.Uint64("overload-seed-count", 1, "number of seeds per resource and cause of TestOverloadEndsAfterItsCause")

const (
	overloadPercent = 80
	// serviceTimePerBlock is that of a node's link, in each direction, and of its CPU.
	serviceTimePerBlock = 250 * time.Microsecond
	overloadHostCount   = 3
	guestQueueDepth     = 128
	freezeDuration      = 2 * time.Second
	recoveryTimeout     = 10 * time.Second
)

type limitedResource string

const (
	resourceLinks limitedResource = "links"
	resourceCPUs  limitedResource = "CPUs"
	resourceSpace limitedResource = "space"
)

// overloadFixture runs open-loop guests on nodes whose links or CPUs are first-in, first-out queues.
type overloadFixture struct {
	*storetest.Cluster
	t        *testing.T
	resource limitedResource
	hosts    []*storetest.Host
	guests   []*openLoopGuest
	// Every request has requestBlocks blocks, and every disk diskBlocks.
	requestBlocks, diskBlocks int
	readRatio                 float64
	// idleTimes has the time at which each queue is next empty, and thawTimes that at which a frozen process continues.
	idleTimes map[queueKey]time.Duration
	thawTimes map[string]time.Duration
	// latencySum and completionCount cover the guests' requests since the start of measureMeanLatency.
	latencySum      time.Duration
	completionCount int
}

type queueKey struct {
	node       string
	isOutgoing bool
}

type dueRequest struct {
	*vdisk.Request
	dueTime time.Duration
}

type openLoopGuest struct {
	*owner
	f        *overloadFixture
	disk     *storetest.Disk
	isPaused bool
	// dueTimes has the requests that wait for room in pending.
	dueTimes []time.Duration
	pending  []dueRequest
}

func newOverloadFixture(t *testing.T, seed uint64, resource limitedResource) *overloadFixture {
	const guestCount = 2 * overloadHostCount
	f := &overloadFixture{
		Cluster: storetest.New(storetest.NewScheduler(seed), storetest.Config{FileBytes: fullNodeFileBytes}), t: t, resource: resource,
		idleTimes: map[queueKey]time.Duration{}, thawTimes: map[string]time.Duration{},
	}
	f.requestBlocks, f.readRatio, f.diskBlocks = 4<<f.Random.IntN(3), []float64{0, 0.3, 0.7, 0.9, 1}[f.Random.IntN(5)], 768
	if resource == resourceSpace {
		f.readRatio = min(f.readRatio, 0.3)
		f.diskBlocks = capacityWriteCount * replayWriteBlocks * overloadPercent / 100 / guestCount
		for _, node := range f.Nodes {
			node.FileSystem.SetCapacity(replayCapacityBytes)
		}
	}
	for index := range overloadHostCount {
		f.hosts = append(f.hosts, f.NewHost(fmt.Sprintf("host-%d", index)))
	}
	for index := range guestCount {
		f.guests = append(f.guests, f.createGuest(f.hosts[index%overloadHostCount]))
	}
	f.RunFor(quietPeriod)
	f.Network.Filter = f.delayPacket
	// The first guest has three times the rate of each other one.
	interval := f.getRequestInterval() * (guestCount + 2)
	f.guests[0].scheduleArrival(interval / 3)
	for _, g := range f.guests[1:] {
		g.scheduleArrival(interval)
	}
	return f
}

// createGuest returns a guest whose disk is completely written.
func (f *overloadFixture) createGuest(host *storetest.Host) *openLoopGuest {
	g := &openLoopGuest{f: f, disk: f.Authority.CreateDisk(uint64(f.diskBlocks), uint64(f.diskBlocks))}
	g.owner = g.prepareOwner(host)
	g.startSession(vdisk.StartReplay)
	for block := 0; block < f.diskBlocks; block += replayWriteBlocks {
		g.submitRequest(newWrite(uint64(block), min(replayWriteBlocks, f.diskBlocks-block), 1), f.Now())
		require.True(f.t, f.RunUntil(scriptTimeout, func() bool { return len(g.pending) == 0 }))
	}
	return g
}

// getRequestInterval returns the mean interval at which the requests of all guests use
// overloadPercent of each node's busiest queue, or half of its links if space is the resource.
func (f *overloadFixture) getRequestInterval() time.Duration {
	blockCount, writeRatio, readShare := float64(f.requestBlocks), 1-f.readRatio, f.readRatio/vdisk.ReplicaCount
	cost, loadPercent := blockCount*max(writeRatio, readShare), float64(overloadPercent)
	switch f.resource {
	case resourceCPUs:
		cost = writeRatio*(1+blockCount) + readShare*(vdisk.Quorum+blockCount)
	case resourceSpace:
		loadPercent = 50
	}
	return time.Duration(cost * float64(serviceTimePerBlock) * 100 / loadPercent)
}

// delayPacket queues a packet at the links of its nodes, or at the CPU of its receiver.
func (f *overloadFixture) delayPacket(packet *storetest.Packet) storetest.Verdict {
	message, arrivalTime := &packet.Message, max(f.Now(), f.thawTimes[packet.From])
	useQueue := func(key queueKey, blockCount int) {
		if f.GetNode(key.node) != nil {
			f.idleTimes[key] = max(f.idleTimes[key], f.Now()) + time.Duration(blockCount)*serviceTimePerBlock
			arrivalTime = max(arrivalTime, f.idleTimes[key])
		}
	}
	blockCount := message.GetPayloadBytes() / vdisk.BlockBytes
	switch {
	case f.resource != resourceCPUs:
		useQueue(queueKey{packet.From, true}, blockCount)
		useQueue(queueKey{packet.To, false}, blockCount)
	case message.Kind.IsData():
		useQueue(queueKey{node: packet.To}, message.GetCost()/wire.RequestCost)
	default:
		useQueue(queueKey{node: packet.To}, blockCount)
	}
	packet.Delay += max(arrivalTime, f.thawTimes[packet.To]) - f.Now()
	return storetest.Deliver
}

func (g *openLoopGuest) prepareOwner(host *storetest.Host) *owner {
	o, isRegistered := newOwner(g.f.Cluster, host, g.f.Authority.IssueGrant(g.disk, host.Name), g.disk.Tokens), false
	o.attachment.Register(func(_ client.Registration, err error) {
		require.NoError(g.f.t, err)
		isRegistered = true
	})
	require.True(g.f.t, g.f.RunUntil(scriptTimeout, func() bool { return isRegistered }))
	return o
}

// startSession replays the pending requests.
func (g *openLoopGuest) startSession(mode vdisk.StartMode) {
	session, err := g.attachment.Start(mode, g.completeRequests)
	require.NoError(g.f.t, err)
	g.session = session
	for _, request := range g.pending {
		session.Submit([]*vdisk.Request{request.Request})
	}
	session.EndReplay()
}

func (g *openLoopGuest) submitRequest(request *vdisk.Request, dueTime time.Duration) {
	g.pending = append(g.pending, dueRequest{request, dueTime})
	g.session.Submit([]*vdisk.Request{request})
}

func (g *openLoopGuest) completeRequests(finished []*vdisk.Request) {
	for _, request := range finished {
		require.NoError(g.f.t, request.Err)
		index := slices.IndexFunc(g.pending, func(pending dueRequest) bool { return pending.Request == request })
		g.f.latencySum += g.f.Now() - g.pending[index].dueTime
		g.f.completionCount++
		g.pending = slices.Delete(g.pending, index, index+1)
		request.Data.Release()
	}
	g.submitDueRequests()
}

func (g *openLoopGuest) scheduleArrival(meanInterval time.Duration) {
	g.f.Schedule(g.f.DrawDuration(meanInterval/2, meanInterval*3/2), func() {
		g.dueTimes = append(g.dueTimes, g.f.Now())
		if stall, _ := g.attachment.GetStall(); stall.NeedsRecovery {
			g.startSession(vdisk.StartRecovery)
		}
		g.submitDueRequests()
		g.scheduleArrival(meanInterval)
	})
}

func (g *openLoopGuest) submitDueRequests() {
	for f := g.f; !g.isPaused && len(g.dueTimes) > 0 && len(g.pending) < guestQueueDepth; g.dueTimes = g.dueTimes[1:] {
		block := uint64(f.Random.IntN(f.diskBlocks/f.requestBlocks) * f.requestBlocks)
		if f.DrawChance(f.readRatio) {
			g.submitRequest(newRead(block, f.requestBlocks), g.dueTimes[0])
		} else {
			g.submitRequest(newWrite(block, f.requestBlocks, 2), g.dueTimes[0])
		}
	}
}

// measureMeanLatency runs for duration. A request that is unfinished at the end counts with its age.
func (f *overloadFixture) measureMeanLatency(duration time.Duration) time.Duration {
	f.latencySum, f.completionCount = 0, 0
	f.RunFor(duration)
	sum, count := f.latencySum, f.completionCount
	for _, g := range f.guests {
		for _, request := range g.pending {
			sum, count = sum+f.Now()-request.dueTime, count+1
		}
	}
	return sum / time.Duration(count)
}

// measureMeanLatencies runs for duration, and returns one result per second.
func (f *overloadFixture) measureMeanLatencies(duration time.Duration) (latencies []time.Duration) {
	for range duration / time.Second {
		latencies = append(latencies, f.measureMeanLatency(time.Second).Round(100*time.Microsecond))
	}
	return latencies
}

func (f *overloadFixture) setGuestsPaused(host *storetest.Host, isPaused bool) {
	for _, g := range f.guests {
		if g.host == host {
			g.isPaused = isPaused
		}
	}
}

// drainHost hands off the first host's guests at once, with full queues, as after a pre-copy that has delayed their requests.
func (f *overloadFixture) drainHost() {
	source, destinations := f.hosts[0], map[*openLoopGuest]*owner{}
	for _, g := range f.guests {
		if g.host == source {
			destinations[g] = g.prepareOwner(f.hosts[1+f.Random.IntN(overloadHostCount-1)])
		}
	}
	f.thawTimes[source.Name] = f.Now() + time.Second
	f.RunFor(time.Second)
	for _, g := range f.guests {
		if destination := destinations[g]; destination != nil {
			g.session.Stop()
			require.NoError(f.t, destination.attachment.ImportState(g.attachment.ExportState()))
			g.owner = destination
			g.startSession(vdisk.StartReplay)
		}
	}
}

// scanDisk keeps large reads of the last guest's disk pending for 4 s, and returns after the last one.
func (f *overloadFixture) scanDisk() {
	const scanBlocks, scanDepth = 64, 32
	g, endTime := f.guests[len(f.guests)-1], f.Now()+4*time.Second
	countScans := func() (count int) {
		for _, request := range g.pending {
			if request.BlockCount == scanBlocks {
				count++
			}
		}
		return count
	}
	for block := 0; f.Now() < endTime; f.RunFor(10 * time.Millisecond) {
		for range scanDepth - countScans() {
			g.submitRequest(newRead(uint64(block), scanBlocks), f.Now())
			block = (block + scanBlocks) % (f.diskBlocks - f.diskBlocks%scanBlocks)
		}
	}
	require.True(f.t, f.RunUntil(scriptTimeout, func() bool { return countScans() == 0 }))
}

func (f *overloadFixture) freezeHost() {
	host := f.hosts[0]
	f.thawTimes[host.Name] = f.Now() + freezeDuration
	f.setGuestsPaused(host, true)
	f.RunFor(freezeDuration)
	f.setGuestsPaused(host, false)
}

func (f *overloadFixture) freezeNode() {
	node := f.Nodes[f.Random.IntN(len(f.Nodes))].Name
	f.thawTimes[node] = f.Now() + freezeDuration
	for _, isOutgoing := range []bool{false, true} {
		f.idleTimes[queueKey{node, isOutgoing}] = f.thawTimes[node]
	}
	f.RunFor(freezeDuration)
}

func (f *overloadFixture) restartNode() {
	node := f.Nodes[f.Random.IntN(len(f.Nodes))]
	node.Crash()
	f.RunFor(f.DrawDuration(0, freezeDuration))
	node.Start()
}

var overloadCauses = []struct {
	name string
	run  func(*overloadFixture)
}{
	{"drain", (*overloadFixture).drainHost}, {"scan", (*overloadFixture).scanDisk}, {"frozen host", (*overloadFixture).freezeHost},
	{"frozen node", (*overloadFixture).freezeNode}, {"restart", (*overloadFixture).restartNode},
}

// checkOverloadEnds returns an error unless the earlier latency is back within recoveryTimeout of the cause's end.
func checkOverloadEnds(t *testing.T, resource limitedResource, causeIndex int, seed uint64) error {
	f := newOverloadFixture(t, seed*uint64(len(overloadCauses))+uint64(causeIndex), resource)
	earlierLatency := slices.Min(f.measureMeanLatencies(3 * time.Second))
	overloadCauses[causeIndex].run(f)
	latencies := f.measureMeanLatencies(recoveryTimeout)
	description := fmt.Sprintf("%d blocks, read ratio %g: the mean latency was %s, and in each second after the cause %s",
		f.requestBlocks, f.readRatio, earlierLatency, latencies)
	t.Log(description)
	// At this load, the mean of one second varies by a few service times, and some seconds have a burst.
	if slices.Min(latencies[len(latencies)-2:]) >= 2*earlierLatency+time.Duration(f.requestBlocks)*serviceTimePerBlock {
		return errors.New(description)
	}
	return nil
}

func TestOverloadEndsAfterItsCause(t *testing.T) {
	for _, resource := range []limitedResource{resourceLinks, resourceCPUs, resourceSpace} {
		for causeIndex, cause := range overloadCauses {
			for seed := *firstSeed; seed < *firstSeed+*overloadSeedCount; seed++ {
				t.Run(fmt.Sprintf("%s/%s/%d", resource, cause.name, seed), func(t *testing.T) {
					t.Parallel()
					require.NoError(t, checkOverloadEnds(t, resource, causeIndex, seed))
				})
			}
		}
	}
}

func TestOverloadEndsOnSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	const scanIndex, restartIndex = 1, 4
	for name, testCase := range map[string]struct {
		resource   limitedResource
		causeIndex int
		seed       uint64
	}{
		"scan on CPUs that are busy with writes": {resourceCPUs, scanIndex, 2},
		"scan over busy links":                   {resourceLinks, scanIndex, 23},
		"catch-up over busy links":               {resourceLinks, restartIndex, 21},
		"one busy node avoided after another":    {resourceLinks, restartIndex, 50},
		"same blocks pulled from both peers":     {resourceLinks, restartIndex, 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkOverloadEnds(t, testCase.resource, testCase.causeIndex, testCase.seed))
		})
	}
}
