package workload

import (
	"math"
	"time"

	"drainless/internal/vmm/standin/spec"
)

// Never is the time of an event that does not happen.
const Never = time.Duration(math.MaxInt64)

// Operation is the kind of a request.
type Operation uint8

// The operations.
const (
	Read Operation = iota + 1
	Write
	Flush
)

// Request is one request to one disk. A flush has no blocks.
type Request struct {
	FirstBlock uint64
	BlockCount uint32
	Operation  Operation
}

// Stream is the mutable state of the requests to one disk.
type Stream struct {
	Random          Random
	SequentialBlock uint64
}

// Generator is the immutable definition of the requests to one disk.
type Generator struct {
	workload       *spec.Workload
	diskBlockCount uint64
	totalWeight    float64
	zipf           zipf
	scatterKey     uint64
	// arrivalRate is in requests per nanosecond, outside bursts.
	arrivalRate float64
	burstOffset time.Duration
}

// NewGenerator returns the generator of one disk of a valid machine. The disks
// share the machine's IOPS equally, and burst at the same times.
func NewGenerator(machine *spec.Machine, diskIndex int) *Generator {
	workload := &machine.Workload
	random := NewRandom(workload.Seed, 0)
	g := &Generator{
		workload:       workload,
		diskBlockCount: machine.Disks[diskIndex].GetBlockCount(),
		burstOffset:    time.Duration(random.DrawIndex(uint64(workload.Burst.Every))),
		scatterKey:     random.DrawWord() + uint64(diskIndex),
		arrivalRate:    workload.IOPS / float64(len(machine.Disks)) / float64(time.Second),
	}
	for _, size := range workload.BlockSizes {
		g.totalWeight += size.Weight
	}
	if workload.Access == spec.AccessZipf {
		g.zipf = newZipf(g.diskBlockCount, workload.ZipfSkew)
	}
	return g
}

// DrawRequest returns the next request of stream.
func (g *Generator) DrawRequest(stream *Stream) Request {
	if stream.Random.DrawFraction() < g.workload.FlushRatio {
		return Request{Operation: Flush}
	}
	request := Request{Operation: Write, BlockCount: g.drawBlockCount(&stream.Random)}
	if stream.Random.DrawFraction() < g.workload.ReadRatio {
		request.Operation = Read
	}
	lastStart := g.diskBlockCount - uint64(request.BlockCount)
	switch g.workload.Access {
	case spec.AccessUniform:
		request.FirstBlock = stream.Random.DrawIndex(lastStart + 1)
	case spec.AccessZipf:
		// Hot blocks are scattered over the disk, and so over its segments.
		rank := g.zipf.drawRank(&stream.Random)
		request.FirstBlock = min(PermuteIndex(rank, g.diskBlockCount, g.scatterKey), lastStart)
	case spec.AccessSequential:
		if stream.SequentialBlock <= lastStart {
			request.FirstBlock = stream.SequentialBlock
		}
		stream.SequentialBlock = request.FirstBlock + uint64(request.BlockCount)
	}
	return request
}

func (g *Generator) drawBlockCount(random *Random) uint32 {
	remainingWeight := random.DrawFraction() * g.totalWeight
	var sizeBytes uint32
	for _, size := range g.workload.BlockSizes {
		sizeBytes = size.SizeBytes
		if remainingWeight -= size.Weight; remainingWeight < 0 {
			break
		}
	}
	return sizeBytes / spec.BlockBytes
}

// DrawArrival returns the time of the open-loop arrival that follows the one at
// previous. Arrivals are a Poisson process whose rate rises during bursts.
func (g *Generator) DrawArrival(stream *Stream, previous time.Duration) time.Duration {
	// The interval that the arrival would take if there were no bursts.
	interval := -math.Log1p(-stream.Random.DrawFraction()) / g.arrivalRate
	if burst := g.workload.Burst; burst.Every > 0 {
		phase := float64((previous + g.burstOffset) % burst.Every)
		interval = invertBurstWeight(burst, getBurstWeight(burst, phase)+interval) - phase
	}
	// An infinite interval becomes NaN in the burst arithmetic.
	if math.IsNaN(interval) || interval >= float64(Never-previous)/2 {
		return Never
	}
	return previous + time.Duration(math.Round(max(interval, 0)))
}

// getBurstWeight integrates the rate factor from the start of a burst to phase,
// which is within one period.
func getBurstWeight(burst spec.Burst, phase float64) float64 {
	burstTime := min(phase, float64(burst.Length))
	return burstTime*burst.Factor + phase - burstTime
}

// invertBurstWeight inverts getBurstWeight over any number of periods.
func invertBurstWeight(burst spec.Burst, weight float64) float64 {
	periodWeight := getBurstWeight(burst, float64(burst.Every))
	periodCount := math.Floor(weight / periodWeight)
	weight -= periodCount * periodWeight
	burstWeight := min(weight, float64(burst.Length)*burst.Factor)
	return periodCount*float64(burst.Every) + burstWeight/burst.Factor + weight - burstWeight
}
