package guest

import (
	"context"
	"fmt"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/hugepage"
	"drainless/internal/testing/guest/workload"
	"drainless/internal/testing/history"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// maxBootGrantNumber is the limit of history.NewRequestID.
const maxBootGrantNumber = 1<<24 - 1

// allocatingThreadCount stays within a guest's budget of five threads.
const allocatingThreadCount = 3

// machine is the software that runs inside the VM: the workload and the
// virtio-blk driver. Everything that must survive a migration is behind the
// pointers into guest memory; the other fields follow from the configuration or
// are valid only until the next pause.
type machine struct {
	config  *spec.Config
	layout  *spec.Layout
	bytes   []byte
	memory  *guestmem.Memory
	history *history.GuestWriter
	// kick notifies a device of new requests.
	kick func(diskIndex int)

	state        *machineState
	disks        []*disk
	bufferBitmap bitmap
	data         workload.PageSet

	// stepTime is the guest time up to which steps have been executed.
	stepTime time.Duration
	throttle throttle
	// queues has those of all disks. nextPolledIndex rotates over it for fairness.
	queues          []*queue
	nextPolledIndex int
	stamps          []history.Stamp
}

// newMachine attaches to guest memory without modifying it.
func newMachine(config *spec.Config, mapping *control.Memory, writer *history.GuestWriter, kick func(diskIndex int)) (*machine, error) {
	layout, err := spec.NewLayout(&config.Machine)
	if err != nil {
		return nil, err
	}
	dirtyLog, err := guestmem.WrapDirtyLog(mapping.DirtyLog)
	if err != nil {
		return nil, err
	}
	memory, err := guestmem.Wrap(mapping.Guest).WithDirtyLog(dirtyLog)
	if err != nil {
		return nil, err
	}
	m := &machine{
		config:       config,
		layout:       layout,
		bytes:        mapping.Guest,
		memory:       memory,
		history:      writer,
		kick:         kick,
		state:        getValue[machineState](mapping.Guest, 0),
		bufferBitmap: newBitmap(mapping.Guest, memory, layout.BufferBitmap),
		data:         workload.PageSet{Pages: getArray[workload.Page](mapping.Guest, layout.Data), Seed: config.Machine.Workload.Seed},
		stamps:       make([]history.Stamp, 0, spec.MaxRequestBytes/spec.BlockBytes),
	}
	for index := range config.Machine.Disks {
		d, err := newDisk(m, index)
		if err != nil {
			return nil, fmt.Errorf("disk %d: %w", index, err)
		}
		m.disks = append(m.disks, d)
		m.queues = append(m.queues, d.queues...)
	}
	return m, nil
}

// initializeMemory prepares zeroed memory for a boot.
func (m *machine) initializeMemory() error {
	if m.config.GrantNumber == 0 || m.config.GrantNumber > maxBootGrantNumber {
		return fmt.Errorf("grant number %d is not between 1 and %d", m.config.GrantNumber, maxBootGrantNumber)
	}
	m.state.bootGrantNumber = m.config.GrantNumber
	m.state.arrivalEndTime = workload.Never
	m.state.isStartRequested = !m.config.Machine.Workload.WaitForStart
	m.state.phase = control.PhaseWaiting
	// A prefill after a cold start would overwrite the evidence of a lost write.
	if m.config.Machine.Workload.Prefill && m.isFirstBoot() {
		m.state.phase = control.PhasePrefilling
	}
	for _, d := range m.disks {
		d.initializeMemory()
	}
	if len(m.bytes) < hugepage.MinMemoryBytes {
		m.fillRange(0, m.bytes)
		return nil
	}
	return hugepage.Allocate(context.Background(), m.bytes, allocatingThreadCount, m.fillRange)
}

// fillRange gives their first contents to the data and buffer pages among batch, which begins at address.
func (m *machine) fillRange(address int, batch []byte) {
	for area, seed := range map[spec.Area]uint64{m.layout.Data: m.data.Seed, m.layout.Buffers: ^m.data.Seed} {
		pages := workload.PageSet{Pages: getArray[workload.Page](m.bytes, area), Seed: seed}
		end := min(area.Address+area.SizeBytes, uint64(address+len(batch)))
		for pageAddress := max(area.Address, uint64(address)); pageAddress < end; pageAddress += spec.PageBytes {
			pages.FillPage((pageAddress - area.Address) / spec.PageBytes)
		}
	}
}

// isFirstBoot reports whether no earlier boot can have written the disks.
func (m *machine) isFirstBoot() bool { return m.state.bootGrantNumber == 1 }

func (m *machine) getTime() time.Duration { return clock.Now() + m.state.clockOffset }

// markRegistersDirty follows every change to the machine, disk or queue states.
func (m *machine) markRegistersDirty() {
	m.memory.MarkDirty(m.layout.Registers.Address, m.layout.Registers.SizeBytes)
}

// resume takes the first step. clockShift converts the monotonic times of the
// copy that ran last, if that was another one.
func (m *machine) resume(clockShift time.Duration) {
	now, state := clock.Now(), m.state
	m.history.RecordResume(now, state.stepCount, state.lastGrantNumber)
	if state.lastGrantNumber == 0 {
		state.clockOffset = -now
		if state.phase == control.PhasePrefilling {
			m.history.RecordPhase(now, history.PhasePrefill)
		}
	} else if state.lastGrantNumber != m.config.GrantNumber {
		state.clockOffset -= clockShift
	}
	state.lastGrantNumber = m.config.GrantNumber
	m.stepTime = now + state.clockOffset
	m.countSteps(1, now)
	m.advancePhase()
	m.markRegistersDirty()
}

// pause takes the last step.
func (m *machine) pause() {
	m.executeSteps(0)
	m.history.RecordPause(clock.Now(), m.state.stepCount)
	m.markRegistersDirty()
}

// runBatch does a few tens of microseconds of work. It returns the monotonic
// time at which there is more, unless an interrupt comes first.
func (m *machine) runBatch() time.Duration {
	if now := clock.Now(); !m.throttle.permitsBatch(now) {
		return m.throttle.getSliceEndTime()
	}
	wakeTime := m.executeSteps(maxBatchPages)
	hasCompletions := m.reapCompletions()
	wakeTime = min(wakeTime, m.submitRequests())
	if m.state.phase == control.PhaseVerifyingMemory {
		m.verifyMemoryBatch()
	}
	hasAdvanced := m.advancePhase()
	m.markRegistersDirty()
	switch {
	case hasCompletions || hasAdvanced || m.state.phase == control.PhaseVerifyingMemory:
		return 0
	case wakeTime == workload.Never:
		return workload.Never
	}
	return wakeTime - m.state.clockOffset
}

func (m *machine) getStatus() control.Status {
	return control.Status{
		Phase:          m.state.phase,
		StepCount:      m.state.stepCount,
		SubmittedCount: m.state.submittedCount,
		CompletedCount: m.state.completedCount,
		ErrorCount:     m.state.errorCount,
	}
}

func (m *machine) reportMismatch(address uint64) {
	m.state.errorCount++
	m.history.RecordMemoryMismatch(clock.Now(), address)
}
