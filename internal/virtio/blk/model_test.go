package blk_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/virtioblk"
)

const (
	modelSectorCount    = 48
	modelMaxSectorCount = 24
	modelStepCount      = 300
)

// modelRequest is a pending request and what the model expects of it.
type modelRequest struct {
	*blktest.Request
	firstSector, sectorCount int
	// sequence numbers the requests in the order in which the device takes them.
	sequence uint64
	// minSequences has, for each sector of a read, the newest write that the guest
	// had seen complete or had read at its submission.
	minSequences []uint64
}

// model runs random requests, storage replies and restarts against a device,
// and compares the results with a plain byte array.
type model struct {
	*fixture
	random *rand.Rand
	// disk has the effect of every submitted write.
	disk []byte
	// history has the sequence numbers of the writes of each sector, and
	// visibleSequences the newest one that the guest has observed.
	history          [modelSectorCount][]uint64
	visibleSequences [modelSectorCount]uint64
	isZeroWrite      map[uint64]bool
	pending          map[*blktest.Request]*modelRequest
	lastSequence     uint64
	tasks            []func()
	// runStep runs one step, which it may interrupt by a simulated crash.
	runStep func(step func())
}

func newModel(t testingT, seed uint64) *model {
	random := rand.New(rand.NewPCG(seed, 0))
	guestConfig := blktest.GuestConfig{QueueCount: 1 + random.IntN(3), QueueSize: 8, MaxDataBytes: modelMaxSectorCount * sectorBytes, FirstIndex: uint16(-random.IntN(20))}
	if random.IntN(2) == 0 {
		guestConfig.Features = blk.Features
	}
	m := &model{
		fixture: newStoppedFixture(t, guestConfig), random: random, disk: make([]byte, modelSectorCount*sectorBytes),
		isZeroWrite: map[uint64]bool{0: true}, pending: map[*blktest.Request]*modelRequest{}, runStep: func(step func()) { step() },
	}
	for sector := range m.history {
		m.history[sector] = []uint64{0}
	}
	m.config.MaxDispatchedBytes = []uint64{0, blockBytes, 6 * blockBytes}[random.IntN(3)]
	m.createDevice()
	if random.IntN(2) == 0 {
		m.schedule = func(task func()) { m.tasks = append(m.tasks, task) }
	}
	m.startDevice()
	return m
}

// checkRun returns the first violation.
func (m *model) checkRun() error {
	kinds := slices.Sorted(maps.Keys(startKinds))
	for range modelStepCount {
		m.runStep(func() {
			operations := m.storage.GetPending()
			m.random.Shuffle(len(operations), func(i, j int) { operations[i], operations[j] = operations[j], operations[i] })
			operations = operations[:min(len(operations), 1+m.random.IntN(4))]
			switch choice := m.random.IntN(100); {
			case choice < 35:
				m.submitRandomRequest()
			case choice < 65:
				m.storage.Complete(operations...)
			case choice < 75 && len(operations) > 0:
				m.storage.Apply(operations[0])
			case choice < 97:
				m.runNextTask()
			default:
				startKinds[kinds[m.random.IntN(len(kinds))]](m.fixture)
			}
		})
		if err := m.checkCompletions(); err != nil {
			return err
		}
	}
	for m.storage.CompleteAll(); len(m.tasks) > 0; m.storage.CompleteAll() {
		m.runNextTask()
	}
	switch err := m.checkCompletions(); {
	case err != nil:
		return err
	case len(m.pending) > 0 || m.device.GetPendingCount() > 0 || !m.getSession().IsReplayEnded():
		return fmt.Errorf("missing completion: %d requests are pending", len(m.pending))
	case !bytes.Equal(m.disk, m.storage.ReadBytes(0, uint64(len(m.disk)))):
		return fmt.Errorf("lost write: the disk differs from the model after %d requests", m.lastSequence)
	}
	return nil
}

func (m *model) runNextTask() {
	if len(m.tasks) > 0 {
		task := m.tasks[0]
		m.tasks = m.tasks[1:]
		task()
	}
}

func (m *model) submitRandomRequest() {
	queue := m.random.IntN(m.guest.Config.QueueCount)
	if !m.guest.HasFreeSlot(queue) {
		return
	}
	granularity := []int{1, 8, 8}[m.random.IntN(3)]
	m.lastSequence++
	request := &modelRequest{sequence: m.lastSequence, sectorCount: granularity * (1 + m.random.IntN(modelMaxSectorCount/granularity))}
	request.firstSector = granularity * m.random.IntN((modelSectorCount-request.sectorCount)/granularity+1)
	offset, length := uint64(request.firstSector*sectorBytes), request.sectorCount*sectorBytes
	switch choice := m.random.IntN(10); {
	case choice < 4:
		request.Request = blktest.NewRead(queue, offset, length)
		request.minSequences = slices.Clone(m.visibleSequences[request.firstSector:][:request.sectorCount])
	case choice < 8:
		var data []byte
		for sector := range request.sectorCount {
			data = append(data, stampSector(request.sequence, request.firstSector+sector)...)
		}
		request.Request = blktest.NewWrite(queue, offset, data)
		m.recordWrite(request, data)
	case choice < 9:
		requestType := []virtioblk.RequestType{virtioblk.TypeDiscard, virtioblk.TypeWriteZeroes}[m.random.IntN(2)]
		request.Request = blktest.NewZero(queue, requestType, offset, uint64(length), 0)
		m.isZeroWrite[request.sequence] = true
		m.recordWrite(request, make([]byte, length))
	default:
		request.Request, request.sectorCount = &blktest.Request{Queue: queue, Type: virtioblk.TypeFlush}, 0
	}
	for range m.random.IntN(4) {
		request.Boundaries = append(request.Boundaries, m.random.IntN(virtioblk.HeaderBytes+len(request.Data)+request.ReadBytes+1))
	}
	m.pending[request.Request] = request
	// Taking each request before the next is submitted gives the device the model's order.
	m.submitRequest(request.Request)
	m.device.KickAll()
}

func stampSector(sequence uint64, sector int) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, sequence|uint64(sector)<<32), sectorBytes/8)
}

func (m *model) recordWrite(request *modelRequest, data []byte) {
	copy(m.disk[request.firstSector*sectorBytes:], data)
	for sector := request.firstSector; sector < request.firstSector+request.sectorCount; sector++ {
		m.history[sector] = append(m.history[sector], request.sequence)
	}
}

func (m *model) checkCompletions() error {
	completed, err := m.guest.Reap()
	if err != nil {
		return fmt.Errorf("duplicate completion: %w", err)
	}
	for _, done := range completed {
		request := m.pending[done]
		delete(m.pending, done)
		if done.Status != virtioblk.StatusOK {
			return fmt.Errorf("request %d has status %d", request.sequence, done.Status)
		}
		for index := range request.sectorCount {
			sector, sequence := request.firstSector+index, request.sequence
			if done.Type == virtioblk.TypeRead {
				if sequence, err = m.identifyWrite(sector, done.ReadData[index*sectorBytes:][:sectorBytes], request.minSequences[index]); err != nil {
					return fmt.Errorf("stale read: request %d: %w", request.sequence, err)
				}
			}
			m.visibleSequences[sector] = max(m.visibleSequences[sector], sequence)
		}
	}
	for _, request := range m.pending {
		for sector := request.firstSector; sector < request.firstSector+request.sectorCount; sector++ {
			if request.Type != virtioblk.TypeRead && request.sequence <= m.visibleSequences[sector] {
				return fmt.Errorf("overlap order: write %d is pending, but write %d of sector %d is visible", request.sequence, m.visibleSequences[sector], sector)
			}
		}
	}
	return nil
}

// identifyWrite returns the earliest write from minSequence that put data in sector.
func (m *model) identifyWrite(sector int, data []byte, minSequence uint64) (uint64, error) {
	for _, sequence := range m.history[sector] {
		if sequence < minSequence {
			continue
		}
		expected := stampSector(sequence, sector)
		if m.isZeroWrite[sequence] {
			clear(expected)
		}
		if bytes.Equal(expected, data) {
			return sequence, nil
		}
	}
	return 0, fmt.Errorf("sector %d starts with %x, expected write %d or a later one", sector, data[:8], minSequence)
}

func TestDeviceMatchesByteArrayModel(t *testing.T) {
	for seed := range uint64(150) {
		if err := newModel(t, seed).checkRun(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
