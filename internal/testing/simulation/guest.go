//go:build testhooks

package simulation

import (
	"bytes"
	"encoding/binary"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/guestmem"
	"drainless/internal/virtio/virtioblk"
	"drainless/internal/virtio/virtqueue"
)

// The geometry of the guest's disk and queues.
const (
	hotBlockCount   = 4
	sectorsPerBlock = vdisk.BlockBytes / virtioblk.SectorBytes
	hotSectorCount  = hotBlockCount * sectorsPerBlock
	// segmentBytes is the controller's smallest segment.
	segmentBytes = 64 << 20

	queueCount    = 2
	queueSize     = 4
	slotsPerQueue = 3
	slotCount     = queueCount * slotsPerQueue
)

// The layout of guest memory. The guest has no state outside it.
const (
	pageBytes = 4096

	bootNumberAddress = 0
	stepCountAddress  = 8
	// At basesAddress are a flag and one base per queue, from a pause to the next start.
	basesAddress  = 16
	queuesAddress = 256
	queueBytes    = 512
	cursorBytes   = 64
	slotsAddress  = 2048
	// A slot has the id of its pending request or zero, a header, a status and an indirect table.
	slotBytes        = 128
	slotHeaderOffset = 16
	slotStatusOffset = 32
	slotTableOffset  = 64
	dataAddress      = pageBytes
	slotDataBytes    = hotBlockCount * vdisk.BlockBytes
	memoryBytes      = dataAddress + slotCount*slotDataBytes

	unwrittenStatus = 0xee
)

// guest is one VMM process with its virtio-blk driver. It outlives the agent.
type guest struct {
	*world
	host     *host
	bytes    []byte
	dirtyLog *guestmem.DirtyLog
	memory   *guestmem.Memory
	drivers  [queueCount]*virtqueue.Driver
	// backend is nil while no agent is connected.
	backend *backend

	isRunning, hasRun, hasReadResume, isStepForbidden, isKilled, isStepScheduled, isPoweringOff bool
	// The process is frozen before thawTime.
	thawTime time.Duration
	// selfPause is the signal of a scheduled pause, which a nil cancels.
	selfPause chan struct{}
	// selfPauseTime is not zero from that pause until the resume.
	selfPauseTime time.Time
	exited        chan struct{}
	exitState     apiv1.GuestState
	libvirt       libvirtDomain
}

var zeroPage [pageBytes]byte

func newGuest(h *host) *guest {
	g := &guest{world: h.world, host: h, bytes: make([]byte, memoryBytes), exited: make(chan struct{})}
	var err error
	g.dirtyLog, err = guestmem.WrapDirtyLog(make([]byte, guestmem.GetDirtyLogBytes(memoryBytes)))
	g.checkError("create the dirty log", err)
	g.memory, err = guestmem.Wrap(g.bytes).WithDirtyLog(g.dirtyLog)
	g.checkError("attach the dirty log", err)
	for index := range uint64(queueCount) {
		address := queuesAddress + index*queueBytes
		g.drivers[index], err = virtqueue.NewDriver(g.memory, virtqueue.NewLayout(address+cursorBytes, queueSize), address, g.profile.hasEventIndex)
		g.checkError("create a driver", err)
	}
	return g
}

func (g *guest) loadWord(address uint64) uint64 { return binary.LittleEndian.Uint64(g.bytes[address:]) }

func (g *guest) storeWord(address, value uint64) {
	binary.LittleEndian.PutUint64(g.modifyBytes(address, 8), value)
}

func (g *guest) modifyBytes(address, length uint64) []byte {
	g.memory.MarkDirty(address, length)
	return g.bytes[address : address+length]
}

func (g *guest) getBoot() *boot { return g.oracle.boots[g.loadWord(bootNumberAddress)-1] }

// bootIfEmpty starts a new guest unless the memory has one.
func (g *guest) bootIfEmpty(grantNumber uint32) {
	if g.loadWord(bootNumberAddress) != 0 {
		return
	}
	g.storeWord(bootNumberAddress, g.oracle.recordBoot(g.host.name, grantNumber).number)
	for _, driver := range g.drivers {
		driver.SetIndexes(g.profile.firstRingIndex)
	}
	g.addDemand(2 * slotCount)
	g.reachPhase(phaseBoot)
}

// collectPages returns the pages that were written since the last call, or all
// that are not zero.
func (g *guest) collectPages(isFirstRound bool) []uint64 {
	numbers := g.dirtyLog.CollectPages(nil)
	if isFirstRound {
		numbers = numbers[:0]
		for number := range uint64(memoryBytes / pageBytes) {
			if !bytes.Equal(g.getPage(number), zeroPage[:]) {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers
}

func (g *guest) getPage(number uint64) []byte { return g.bytes[number*pageBytes:][:pageBytes] }

// saveBases keeps the answers to GET_VRING_BASE or, without a device, used.idx.
func (g *guest) saveBases(device *blk.Device) {
	g.storeWord(basesAddress, 1)
	for index, driver := range g.drivers {
		base := driver.GetUsedIndex()
		if device != nil {
			base = device.GetBase(index)
		}
		g.storeWord(basesAddress+8*uint64(index+1), uint64(base))
	}
}

// takeStartConfig offers the saved bases once. After that it offers used.idx,
// as a front end does that has lost its back end.
func (g *guest) takeStartConfig() blk.StartConfig {
	config := blk.StartConfig{Memory: g.memory, Interrupt: func(int) { g.scheduleStep(g.drawStepDelay()) }}
	if g.profile.hasEventIndex {
		config.Features = virtqueue.FeatureEventIndex
	}
	for index, driver := range g.drivers {
		base := driver.GetUsedIndex()
		if g.loadWord(basesAddress) != 0 {
			base = uint16(g.loadWord(basesAddress + 8*uint64(index+1)))
		}
		config.Queues = append(config.Queues, blk.QueueConfig{Index: index, Layout: driver.GetLayout(), Base: base})
	}
	g.storeWord(basesAddress, 0)
	return config
}

func (g *guest) resume() {
	if g.isStepForbidden {
		g.kill() // A real one stays silent until the agent kills it.
	}
	if g.isRunning || g.isKilled {
		return
	}
	g.isRunning, g.hasRun, g.selfPauseTime = true, true, time.Time{}
	g.oracle.recordResume(g)
	g.getBoot().demand += g.Random.IntN(4)
	g.takeStep()
}

func (g *guest) pause() {
	if g.isRunning {
		g.isRunning = false
		g.oracle.recordPause(g)
	}
}

func (g *guest) kill() {
	if !g.isKilled {
		g.pause()
		g.isKilled = true
		close(g.exited)
		g.host.wakeAgent()
	}
}

// addDemand makes every running guest submit requestCount more requests. The
// guests are idle otherwise, so a long fault costs no run time.
func (w *world) addDemand(requestCount int) {
	for _, g := range w.oracle.runningGuests {
		b := g.getBoot()
		b.demand = min(b.demand+requestCount, 2*slotCount)
		g.scheduleStep(w.drawStepDelay())
	}
}

func (g *guest) scheduleStep(delay time.Duration) {
	if g.isStepScheduled {
		return
	}
	g.isStepScheduled = true
	g.scheduleEvent(delay, func() {
		if g.isStepScheduled = false; g.isRunning {
			g.takeStep()
		}
	})
}

// takeStep reaps all completions and submits a few requests. Without demand,
// only an interrupt causes the next step, so a lost one is a lost completion.
func (g *guest) takeStep() {
	b, stepCount := g.getBoot(), g.loadWord(stepCountAddress)
	g.oracle.recordStep(g, b, stepCount)
	g.storeWord(stepCountAddress, stepCount+1)
	for queue, driver := range g.drivers {
		for hasUsed := true; hasUsed && !g.hasFailed(); hasUsed = driver.EnableInterrupts() {
			if element, ok := driver.PopUsed(); ok {
				g.reapCompletion(queue, element)
			}
		}
	}
	if g.workload != nil {
		g.submitWorkload(b)
		return
	}
	for b.demand > 0 {
		slot := g.findFreeSlot()
		if slot < 0 {
			return
		}
		b.demand--
		g.submitRequest(slot, g.drawRequest(b))
		if b.demand > 0 && g.DrawChance(0.4) {
			g.scheduleStep(g.DrawDuration(0, g.profile.storeConditions.MaxDelay))
			return
		}
	}
}

func (g *guest) submitWorkload(b *boot) {
	for slot := g.findFreeSlot(); slot >= 0; slot = g.findFreeSlot() {
		r := g.workload(b)
		if r == nil {
			return
		}
		g.submitRequest(slot, r)
	}
}

func getSlotAddress(slot int) uint64 { return slotsAddress + uint64(slot)*slotBytes }
func getDataAddress(slot int) uint64 { return dataAddress + uint64(slot)*slotDataBytes }

func (g *guest) findFreeSlot() int {
	first := g.Random.IntN(slotCount)
	for offset := range slotCount {
		if slot := (first + offset) % slotCount; g.loadWord(getSlotAddress(slot)) == 0 {
			return slot
		}
	}
	return -1
}

func (g *guest) drawRequest(b *boot) *request {
	r := &request{boot: b, kind: virtioblk.TypeRead, sectorCount: hotSectorCount}
	if g.faults.isSettling && (b.forcedWriteCount == 0 || !g.profile.forcesWritesWhileSettling) {
		return r
	}
	if b.forcedWriteCount > 0 {
		b.forcedWriteCount--
		r.kind, r.firstSector, r.sectorCount = virtioblk.TypeWrite, g.Random.IntN(hotBlockCount)*sectorsPerBlock, sectorsPerBlock
		return r
	}
	switch draw := g.Random.IntN(100); {
	case draw < 15, draw < 70 && b.submittedCount < 2*slotCount && b.number > 1, draw < 95 && g.Now() < g.faults.readOnlyEndTime:
		// Reads must see the effect of abandoned and late writes before new ones hide it.
		return r
	case draw < 40:
	case draw < 88:
		r.kind = virtioblk.TypeWrite
	case draw < 96:
		r.kind = virtioblk.TypeWriteZeroes
	default:
		r.kind, r.sectorCount = virtioblk.TypeFlush, 0
		return r
	}
	unit := drawChoice(g.Scheduler, sectorsPerBlock, sectorsPerBlock, sectorsPerBlock, 1)
	r.firstSector = unit * g.Random.IntN(hotSectorCount/unit)
	maxSectorCount := min(hotSectorCount-r.firstSector, drawChoice(g.Scheduler, 1, 1, 3)*sectorsPerBlock)
	r.sectorCount = unit * (1 + g.Random.IntN(maxSectorCount/unit))
	return r
}

// getFirstHotSector returns where on the disk the guest's sectors begin.
func (w *world) getFirstHotSector() uint64 {
	if segmentCount := uint64(w.getSegmentCount()); w.profile.isStriped {
		return segmentCount*segmentBytes/virtioblk.SectorBytes - hotSectorCount/2
	} else if segmentCount > 1 {
		return segmentBytes/virtioblk.SectorBytes - hotSectorCount/2
	}
	return 0
}

func (g *guest) submitRequest(slot int, r *request) {
	g.clampRequest(r)
	g.oracle.recordSubmission(r)
	address, sector := getSlotAddress(slot), g.getFirstHotSector()+uint64(r.firstSector)
	g.storeWord(address, r.id)
	g.modifyBytes(address+slotStatusOffset, 1)[0] = unwrittenStatus
	header := virtioblk.Header{Type: r.kind}
	readable := []virtqueue.Segment{{Address: address + slotHeaderOffset, Length: virtioblk.HeaderBytes}}
	writable := []virtqueue.Segment{{Address: address + slotStatusOffset, Length: 1}}
	data := virtqueue.Segment{Address: getDataAddress(slot), Length: uint32(r.sectorCount * virtioblk.SectorBytes)}
	switch r.kind {
	case virtioblk.TypeRead:
		header.Sector, writable = sector, []virtqueue.Segment{data, writable[0]}
		fillWords(g.modifyBytes(data.Address, uint64(data.Length)), ^uint64(0))
	case virtioblk.TypeWrite:
		header.Sector, readable = sector, append(readable, data)
		fillWords(g.modifyBytes(data.Address, uint64(data.Length)), r.id)
	case virtioblk.TypeWriteZeroes:
		data.Length = virtioblk.SectorRangeBytes
		readable = append(readable, data)
		virtioblk.SectorRange{Sector: sector, SectorCount: uint32(r.sectorCount)}.Encode(g.modifyBytes(data.Address, virtioblk.SectorRangeBytes))
	}
	header.Encode(g.modifyBytes(address+slotHeaderOffset, virtioblk.HeaderBytes))

	queue := slot / slotsPerQueue
	driver := g.drivers[queue]
	g.checkError("add a request", driver.AddIndirect(uint16(slot%slotsPerQueue), address+slotTableOffset, readable, writable))
	if backend := g.backend; driver.Publish() && backend != nil {
		backend.agent.scheduleStep(func() { backend.device.Kick(queue) })
	}
}

func (g *guest) reapCompletion(queue int, element virtqueue.UsedElement) {
	slot := queue*slotsPerQueue + int(element.Head)
	address := getSlotAddress(slot)
	if element.Head >= slotsPerQueue || g.loadWord(address) == 0 {
		g.reportViolation(ExactlyOnce, "queue %d on %s completed head %d, which has no pending request", queue, g.host.name, element.Head)
		return
	}
	status := virtioblk.Status(g.bytes[address+slotStatusOffset])
	g.oracle.recordCompletion(g.loadWord(address), status, g.bytes[getDataAddress(slot):][:slotDataBytes])
	g.storeWord(address, 0)
}

// fillWords sets every 64-bit word of data to value.
func fillWords(data []byte, value uint64) {
	binary.LittleEndian.PutUint64(data, value)
	for filledBytes := 8; filledBytes < len(data); filledBytes *= 2 {
		copy(data[filledBytes:], data[:filledBytes])
	}
}
