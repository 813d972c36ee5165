package workload

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm/standin/spec"
)

func TestPermuteIndexIsOneToOne(t *testing.T) {
	for _, count := range []uint64{1, 2, 3, 64, 65, 1000, 4097} {
		for key := range uint64(4) {
			isSeen := make([]bool, count)
			for index := range count {
				isSeen[PermuteIndex(index, count, uint64(NewRandom(key, 0)))] = true
			}
			require.NotContains(t, isSeen, false, "count %d", count)
		}
	}
}

func TestZipfMatchesItsDistribution(t *testing.T) {
	const rankCount, sampleCount = 20, 100_000
	for _, skew := range []float64{1e-9, 0.6, 0.99, 1 - 1e-12, 1, 1.1, 3, 60, 1e6} {
		sampler, random := newZipf(rankCount, skew), NewRandom(1, 0)
		var counts, weights [rankCount]float64
		var totalWeight float64
		for rank := range weights {
			weights[rank] = math.Pow(float64(rank+1), -skew)
			totalWeight += weights[rank]
		}
		for range sampleCount {
			counts[sampler.drawRank(&random)]++
		}
		for rank, count := range counts {
			expected := sampleCount * weights[rank] / totalWeight
			require.InDelta(t, expected, count, 5*math.Sqrt(expected)+1, "skew %v, rank %d", skew, rank)
		}
	}
}

func TestZipfCoversTebibyte(t *testing.T) {
	const rankCount, sampleCount = 1 << 28, 100_000
	sampler, random := newZipf(rankCount, 0.5), NewRandom(2, 0)
	firstQuarterCount := 0
	for range sampleCount {
		if sampler.drawRank(&random) < rankCount/4 {
			firstQuarterCount++
		}
	}
	require.InEpsilon(t, sampleCount/2, firstQuarterCount, 0.02)
}

func newTestMachine() *spec.Machine {
	return &spec.Machine{
		Disks: []spec.Disk{{SizeBytes: 10 * spec.BlockBytes}, {SizeBytes: 10 * spec.BlockBytes}},
		Workload: spec.Workload{
			IOPS: 2000, FlushRatio: 0.1, ReadRatio: 0.6, ZipfSkew: 1,
			BlockSizes: []spec.BlockSize{{SizeBytes: 4096, Weight: 3}, {SizeBytes: 8192}, {SizeBytes: 16384, Weight: 1}},
		},
	}
}

func TestRequestsFollowTheMixAndStayOnTheDisk(t *testing.T) {
	const requestCount = 100_000
	for _, access := range []spec.Access{spec.AccessUniform, spec.AccessZipf, spec.AccessSequential} {
		machine := newTestMachine()
		machine.Workload.Access = access
		generator, stream := NewGenerator(machine, 0), Stream{Random: 1}
		operationCounts, sizeCounts := map[Operation]int{}, map[uint32]int{}
		var previousEnd uint64
		for range requestCount {
			request := generator.DrawRequest(&stream)
			operationCounts[request.Operation]++
			sizeCounts[request.BlockCount]++
			if request.Operation == Flush {
				continue
			}
			if access == spec.AccessSequential && previousEnd+uint64(request.BlockCount) <= 10 {
				require.Equal(t, previousEnd, request.FirstBlock)
			}
			previousEnd = request.FirstBlock + uint64(request.BlockCount)
			require.LessOrEqual(t, previousEnd, uint64(10))
		}
		require.InDeltaMapValues(t, map[Operation]int{Flush: 10_000, Read: 54_000, Write: 36_000}, operationCounts, 700)
		require.InDeltaMapValues(t, map[uint32]int{0: 10_000, 1: 67_500, 4: 22_500}, sizeCounts, 700)
	}
}

func TestArrivalsFollowRateAndBursts(t *testing.T) {
	machine := newTestMachine()
	machine.Workload.Burst = spec.Burst{Every: time.Second, Length: 100 * time.Millisecond, Factor: 10}
	generator, stream := NewGenerator(machine, 1), Stream{Random: 1}
	counts := map[bool]int{}
	for now := time.Duration(0); now < 100*time.Second; now = generator.DrawArrival(&stream, now) {
		counts[(now+generator.burstOffset)%time.Second < 100*time.Millisecond]++
	}
	require.InDeltaMapValues(t, map[bool]int{true: 100_000, false: 90_000}, counts, 1500)
	require.Equal(t, NewGenerator(machine, 0).burstOffset, generator.burstOffset)
	machine.Workload.Seed++
	require.NotEqual(t, NewGenerator(machine, 1).burstOffset, generator.burstOffset)

	for _, iops := range []float64{1e-30, math.SmallestNonzeroFloat64} {
		machine.Workload.IOPS = iops
		require.Equal(t, Never, NewGenerator(machine, 0).DrawArrival(&stream, time.Hour))
	}
}

func TestPageSetDetectsEveryLostWrite(t *testing.T) {
	const pageCount = 13
	pages := PageSet{Pages: make([]Page, pageCount), Seed: 5}
	for index := range pages.Pages {
		pages.FillPage(uint64(index))
	}
	findCorruptPages := func(writeCount uint64) (indexes []uint64) {
		for position := range uint64(pageCount) {
			if index, isIntact := pages.Verify(writeCount, position); !isIntact {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	for writeCount := range uint64(3 * pageCount) {
		previous := append([]Page(nil), pages.Pages...)
		index, isIntact := pages.Overwrite(writeCount)
		require.True(t, isIntact)
		require.Empty(t, findCorruptPages(writeCount+1))

		pages.Pages[index] = previous[index]
		require.Equal(t, []uint64{index}, findCorruptPages(writeCount+1))
		pages.Pages[index][511]++
		_, isIntact = pages.Overwrite(writeCount)
		require.False(t, isIntact)
	}
}

func TestPagesAreIncompressible(t *testing.T) {
	pages := PageSet{Pages: make([]Page, 16)}
	for index := range pages.Pages {
		pages.FillPage(uint64(index))
	}
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	require.NoError(t, binary.Write(writer, binary.LittleEndian, pages.Pages))
	require.NoError(t, writer.Close())
	require.GreaterOrEqual(t, compressed.Len(), 16*spec.PageBytes)
}
