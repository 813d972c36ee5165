package inflight

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	testQueueCount = 2
	testQueueSize  = 8
)

var testRing = Ring{Size: testQueueSize, DescriptorAddress: 0x1000}

func openEmptyLog(t require.TestingT) (*Log, []byte) {
	bytes := make([]byte, GetBytes(testQueueCount, testQueueSize))
	log, err := Open(bytes, testQueueCount, testQueueSize)
	require.NoError(t, err)
	return log, bytes
}

// openLogWithOpenBatch has head 5 pending, and heads 2 and 0 in an open batch
// that takes used.idx from 65535 to 1.
func openLogWithOpenBatch(t require.TestingT) (*Log, []byte) {
	log, bytes := openEmptyLog(t)
	queue := log.GetQueue(0)
	queue.Initialize(testRing, 65535)
	queue.Mark(5, 1<<40)
	queue.Mark(2, 7)
	queue.Mark(0, 8)
	queue.BeginBatch([]uint16{2, 0})
	return log, bytes
}

func appendChecksum(body []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clone(body), crc32.Checksum(body, castagnoliTable))
}

func TestQueueHasTheLayoutOfTheSpecification(t *testing.T) {
	_, bytes := openLogWithOpenBatch(t)
	region := bytes[cacheLineBytes:]
	require.Equal(t, []byte{0, 0, 0, 0, 0, 0, 0, 0, 1, 0, testQueueSize, 0, 0, 0, 0xff, 0xff}, region[:16])
	require.Equal(t, []byte{1, 0, 0, 0, 0, 0, 2, 0, 8, 0, 0, 0, 0, 0, 0, 0}, region[16:32], "entry 0")
}

func TestUsedIndexAloneDecidesWhetherABatchCompleted(t *testing.T) {
	for usedIndex, expected := range map[uint16]map[uint16]uint64{65535: {5: 1 << 40, 2: 7, 0: 8}, 1: {5: 1 << 40}} {
		source, _ := openLogWithOpenBatch(t)
		destination, _ := openEmptyLog(t)
		require.NoError(t, destination.Import(source.Export()))
		for _, log := range []*Log{source, destination} {
			queue := log.GetQueue(0)
			repair, err := queue.Inspect(testRing, usedIndex)
			require.NoError(t, err)
			require.Equal(t, len(expected), repair.PendingCount)
			queue.Repair(repair)
			require.Equal(t, expected, maps.Collect(queue.IterateMarked()))
			require.False(t, log.GetQueue(1).IsInitialized())
		}
	}
}

func TestInspectRefusesALogOfAnotherRing(t *testing.T) {
	log, _ := openLogWithOpenBatch(t)
	_, err := log.GetQueue(0).Inspect(testRing, 0)
	require.ErrorContains(t, err, "open batch of 2")
	_, err = log.GetQueue(0).Inspect(Ring{Size: testQueueSize}, 1)
	require.ErrorContains(t, err, "at 0x1000")
}

func TestOpenRefusesAnotherFormat(t *testing.T) {
	_, bytes := openEmptyLog(t)
	bytes[10]++
	_, err := Open(bytes, testQueueCount, testQueueSize)
	require.ErrorContains(t, err, "2 queues of size 9")
	bytes[4]++
	_, err = Open(bytes, testQueueCount, testQueueSize)
	require.ErrorContains(t, err, "version 2")
}

func TestInvalidImportChangesNothing(t *testing.T) {
	log, bytes := openLogWithOpenBatch(t)
	exported, original := log.Export(), slices.Clone(bytes)
	body := exported[:len(exported)-checksumBytes]
	for index := range exported {
		corrupt := slices.Clone(exported)
		corrupt[index] ^= 1
		require.ErrorContains(t, log.Import(corrupt), "checksum")
		require.Error(t, log.Import(appendChecksum(body[:min(index, len(body)-1)])))
	}
	for expected, values := range map[string][]uint64{
		"version 2":           {logMagic, 2, testQueueCount, testQueueSize, 0, 0, 0},
		"3 queues of size 8":  {logMagic, FormatVersion, 3, testQueueSize, 0, 0, 0, 0},
		"1 trailing bytes":    {logMagic, FormatVersion, testQueueCount, testQueueSize, 0, 0, 0, 0},
		"head 4 in the expor": {logMagic, FormatVersion, testQueueCount, testQueueSize, 0, 4, 0, 0, 0, 1, 4, 0, 0},
	} {
		require.ErrorContains(t, log.Import(appendChecksum(appendVarints(nil, values...))), expected)
	}
	require.Equal(t, original, bytes)
}

func TestAbandonedTravelsAndSharedStays(t *testing.T) {
	source, _ := openLogWithOpenBatch(t)
	source.Abandon()
	destination, _ := openEmptyLog(t)
	destination.SetShared()
	require.NoError(t, destination.Import(source.Export()))
	require.True(t, destination.IsAbandoned())
	require.Zero(t, destination.CountMarked())
	require.NoError(t, source.Import(destination.Export()))
	require.False(t, source.IsShared())
	destination.Clear()
	require.False(t, destination.IsAbandoned())
	require.True(t, destination.IsShared())
}

func inspectAndRepair(t *testing.T, log *Log, usedIndex uint16) {
	queue := log.GetQueue(0)
	if repair, err := queue.Inspect(testRing, usedIndex); err == nil {
		queue.Repair(repair)
		require.Equal(t, repair.PendingCount, queue.CountMarked())
	}
}

func FuzzImport(f *testing.F) {
	seed, _ := openLogWithOpenBatch(f)
	exported := seed.Export()
	f.Add(exported[:len(exported)-checksumBytes], uint16(1))
	f.Fuzz(func(t *testing.T, body []byte, usedIndex uint16) {
		log, _ := openEmptyLog(t)
		if log.Import(appendChecksum(body)) != nil {
			return
		}
		second, _ := openEmptyLog(t)
		require.NoError(t, second.Import(log.Export()))
		require.Equal(t, log.CountMarked(), second.CountMarked())
		inspectAndRepair(t, log, usedIndex)
	})
}

// FuzzRegion covers a front end that overwrites the shared region.
func FuzzRegion(f *testing.F) {
	_, seed := openLogWithOpenBatch(f)
	f.Add(seed, uint16(1))
	f.Fuzz(func(t *testing.T, contents []byte, usedIndex uint16) {
		log, bytes := openEmptyLog(t)
		copy(bytes, contents)
		require.NotEmpty(t, log.Export())
		inspectAndRepair(t, log, usedIndex)
	})
}
