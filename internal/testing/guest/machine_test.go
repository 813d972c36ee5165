package guest

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"drainless/internal/testing/guest/workload"
	"drainless/internal/testing/history"
	"drainless/internal/testing/history/check"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// testMachine runs a machine without a process, and plays its device by writing
// the used rings.
type testMachine struct {
	*machine
	dirtyLog *guestmem.DirtyLog
}

func bootTestMachine(t *testing.T, editWorkload func(*spec.Workload)) *testMachine {
	config := &spec.Config{VMID: 1, GrantNumber: 1, HistoryDirectory: t.TempDir(), Machine: spec.Machine{
		MemoryBytes: 8 << 20,
		Disks:       []spec.Disk{{ID: 1, SizeBytes: 1 << 30, QueueCount: 2, QueueDepth: 50}},
		Workload:    spec.Workload{Access: spec.AccessUniform, BlockSizes: []spec.BlockSize{{SizeBytes: 4096, Weight: 1}}},
	}}
	editWorkload(&config.Machine.Workload)
	mapping := &control.Memory{Guest: make([]byte, 8<<20), DirtyLog: make([]byte, guestmem.GetDirtyLogBytes(8<<20))}
	writer, err := createHistory(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	m := &testMachine{}
	m.machine, err = newMachine(config, mapping, writer, func(int) {})
	require.NoError(t, err)
	m.dirtyLog, err = guestmem.WrapDirtyLog(mapping.DirtyLog)
	require.NoError(t, err)
	require.NoError(t, m.initializeMemory())
	m.resume(0)
	return m
}

func (m *testMachine) runUntilIdle() {
	for m.runBatch() != workload.Never { //nolint:revive // The condition does the work.
	}
}

func (m *testMachine) addUsedEntry(q *queue, head uint32) {
	ring, index := q.driver.GetLayout(), q.driver.GetUsedIndex()
	binary.LittleEndian.PutUint32(m.bytes[ring.UsedAddress+4+8*uint64(index%ring.Size):], head)
	binary.LittleEndian.PutUint16(m.bytes[ring.UsedAddress+2:], index+1)
}

func (m *testMachine) completeHead(q *queue, head uint16, status uint8) {
	entry, _ := q.getSlot(head)
	entry.status = status
	m.addUsedEntry(q, uint32(head))
}

func (m *testMachine) completeAll() {
	for _, q := range m.queues {
		for head := range uint16(q.disk.spec.QueueDepth) {
			if entry, _ := q.getSlot(head); entry.id != 0 && entry.status == history.StatusUnset {
				m.completeHead(q, head, history.StatusOK)
			}
		}
	}
}

func TestUnexpectedUsedEntriesAreRecorded(t *testing.T) {
	m := bootTestMachine(t, func(*spec.Workload) {})
	m.runUntilIdle()
	require.EqualValues(t, 100, m.state.submittedCount)
	q := m.queues[1]
	m.completeHead(q, 3, history.StatusOK)
	m.addUsedEntry(q, 3) // The head is free.
	m.addUsedEntry(q, 50)
	m.addUsedEntry(q, 1<<16+4)
	m.runUntilIdle()
	m.addUsedEntry(q, 3) // The head has a new request.
	m.completeHead(q, 5, 1)
	m.runUntilIdle()

	require.Equal(t, control.Status{Phase: control.PhaseRunning, StepCount: m.state.stepCount, SubmittedCount: 102, CompletedCount: 2, ErrorCount: 5}, m.getStatus())
	report, err := check.Run(m.config.HistoryDirectory)
	require.NoError(t, err)
	require.EqualValues(t, 4, report.Violations[check.DuplicateCompletion])
	require.EqualValues(t, 1, report.GuestIOErrorCount)
}

func TestEveryWriteIsMarkedDirty(t *testing.T) {
	m := bootTestMachine(t, func(w *spec.Workload) {
		w.DirtyBytesPerSecond, w.ReadRatio, w.FlushRatio = 1<<30, 0.5, 0.1
		w.BlockSizes = append(w.BlockSizes, spec.BlockSize{SizeBytes: 256 << 10, Weight: 0.2})
	})
	previous := make([]byte, len(m.bytes))
	for round := range 40 {
		m.completeAll()
		copy(previous, m.bytes)
		m.dirtyLog.CollectPages(nil)
		switch round {
		case 10:
			m.pause()
		case 11:
			m.resume(0)
		case 30:
			m.applyCommand(control.FinishWorkload)
		default:
			m.runBatch()
		}
		dirtyPages := m.dirtyLog.CollectPages(nil)
		for page := range uint64(len(m.bytes) / spec.PageBytes) {
			if address := page * spec.PageBytes; !bytes.Equal(previous[address:][:spec.PageBytes], m.bytes[address:][:spec.PageBytes]) {
				require.Contains(t, dirtyPages, page, "round %d", round)
			}
		}
	}
	require.Positive(t, m.state.pageWriteCount)
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	m := bootTestMachine(t, func(w *spec.Workload) {
		w.DirtyBytesPerSecond, w.ReadRatio, w.Access, w.ZipfSkew = 100<<20, 0.5, spec.AccessZipf, 1.1
	})
	require.Zero(t, testing.AllocsPerRun(200, func() {
		m.completeAll()
		m.runBatch()
	}))
	require.Greater(t, m.state.completedCount, uint64(1000))
}

func TestOpenLoopCountsPauseAsLatency(t *testing.T) {
	m := bootTestMachine(t, func(w *spec.Workload) { w.IOPS = 1000 })
	m.pause()
	// The next copy runs on a machine whose clock is 10 s behind, at the same reading.
	m.config.GrantNumber++
	m.resume(-10 * time.Second)
	m.applyCommand(control.FinishWorkload)
	elapsed := m.state.arrivalEndTime
	require.GreaterOrEqual(t, elapsed, 10*time.Second)
	m.runUntilIdle()
	require.EqualValues(t, 100, m.state.submittedCount, "the backlog fills the queues")
	for m.state.phase == control.PhaseDraining {
		m.completeAll()
		m.runBatch()
	}
	require.InEpsilon(t, elapsed.Seconds()*1000, m.state.submittedCount, 0.05)
}

func TestStepsAreTiedToPageWrites(t *testing.T) {
	m := bootTestMachine(t, func(w *spec.Workload) { w.DirtyBytesPerSecond, w.IOPS = 2500*spec.PageBytes, 1e-30 })
	for m.state.pageWriteCount < 50 {
		m.runBatch()
	}
	require.InDelta(t, m.state.stepCount/4, m.state.pageWriteCount, 2)

	// A guest that was not scheduled for an hour catches up on maxLag only.
	m.state.clockOffset += time.Hour
	stepCount := m.state.stepCount
	m.executeSteps(1000)
	require.InDelta(t, float64(maxLag/stepDuration), m.state.stepCount-stepCount, 5)
}

func TestThrottleStopsEachSlice(t *testing.T) {
	limiter := throttle{fraction: 0.75}
	var permitted []bool
	for _, now := range []time.Duration{5000, 5240, 5260, 5999, 6100, 6340, 6360} {
		permitted = append(permitted, limiter.permitsBatch(now*time.Microsecond))
	}
	require.Equal(t, []bool{true, true, false, false, true, true, false}, permitted)
}

func TestStaleBitmapIsDetected(t *testing.T) {
	m := bootTestMachine(t, func(*spec.Workload) {})
	m.runUntilIdle()
	clear(m.disks[0].writtenBitmap.words)
	m.applyCommand(control.FinishWorkload)
	m.completeAll()
	m.runUntilIdle()
	require.Equal(t, control.PhaseFinished, m.state.phase)
	require.EqualValues(t, 1, m.state.errorCount)
}

func TestBitmapMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const bitCount = 200
		memory := make([]byte, 32)
		bits, model := newBitmap(memory, guestmem.Wrap(memory), spec.Area{SizeBytes: 32}), make([]byte, bitCount)
		for range 30 {
			count := rapid.IntRange(1, 130).Draw(t, "count")
			if rapid.Bool().Draw(t, "isRelease") {
				start := rapid.IntRange(0, bitCount-count).Draw(t, "start")
				require.EqualValues(t, bytes.Count(model[start:][:count], []byte{1}), bits.assignRange(uint64(start), uint64(start+count), false))
				clear(model[start:][:count])
				continue
			}
			expected := bytes.Index(model, make([]byte, count))
			start, isAllocated := bits.allocateRange(uint64(count), bitCount)
			require.Equal(t, expected >= 0, isAllocated)
			if isAllocated {
				require.EqualValues(t, expected, start)
				copy(model[start:], slices.Repeat([]byte{1}, count))
			}
		}
		require.EqualValues(t, bytes.Count(model, []byte{1}), bits.countBits())
	})
}
