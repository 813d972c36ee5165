package blk_test

import (
	"bytes"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/virtioblk"
)

const (
	blockBytes  = vdisk.BlockBytes
	sectorBytes = virtioblk.SectorBytes
	diskBytes   = 4 << 30
	testSerial  = "disk-0123"
)

type testingT interface {
	require.TestingT
	Helper()
}

// fixture is one guest, its disk, and the device of the host that it runs on.
type fixture struct {
	t        testingT
	guest    *blktest.Guest
	storage  *blktest.Storage
	config   blk.Config
	device   *blk.Device
	failures []error
	// interruptCounts is indexed by queue.
	interruptCounts []int
	schedule        func(task func())
}

func getDefaultGuestConfig() blktest.GuestConfig {
	return blktest.GuestConfig{QueueCount: 2, QueueSize: 8, MaxDataBytes: 4 * blockBytes, Features: blk.Features}
}

// newStoppedFixture returns a fixture over held storage.
func newStoppedFixture(t testingT, guestConfig blktest.GuestConfig) *fixture {
	f := &fixture{t: t, storage: blktest.NewHeldStorage(), interruptCounts: make([]int, guestConfig.QueueCount)}
	f.config = blk.Config{
		SizeBytes: diskBytes, Serial: testSerial, QueueCount: guestConfig.QueueCount, QueueSize: guestConfig.QueueSize,
		Storage: f.storage, OnFailure: func(err error) { f.failures = append(f.failures, err) },
	}
	f.bootGuest(guestConfig)
	f.createDeviceWithEmptyLog()
	return f
}

func newFixture(t testingT) *fixture {
	f := newStoppedFixture(t, getDefaultGuestConfig())
	f.startDevice()
	return f
}

func (f *fixture) bootGuest(config blktest.GuestConfig) {
	var err error
	f.guest, err = blktest.NewGuest(config, make([]byte, config.GetMemoryBytes()))
	require.NoError(f.t, err)
}

// createDevice replaces the device with one on the same log, as an agent restart does.
func (f *fixture) createDevice() {
	if f.device != nil {
		f.device.Suspend()
	}
	var err error
	f.device, err = blk.New(f.config)
	require.NoError(f.t, err)
}

func (f *fixture) createDeviceWithEmptyLog() {
	f.config.Log = make([]byte, blk.GetLogBytes(f.config.QueueCount, f.config.QueueSize))
	f.createDevice()
}

func (f *fixture) getStartConfig() blk.StartConfig {
	config := f.guest.GetStartConfig()
	config.Interrupt = func(queueIndex int) { f.interruptCounts[queueIndex]++ }
	config.Schedule = f.schedule
	return config
}

func (f *fixture) startDevice() {
	f.t.Helper()
	require.NoError(f.t, f.device.Start(f.getStartConfig()))
}

// moveToNewHost moves the guest's memory and the log, and returns the start
// that a front end would request with the bases of the stop.
func (f *fixture) moveToNewHost() blk.StartConfig {
	source := f.device
	exported := source.ExportLog()
	require.NoError(f.t, f.guest.MoveMemory(make([]byte, len(f.guest.Bytes))))
	f.createDeviceWithEmptyLog()
	require.NoError(f.t, f.device.ImportLog(exported))
	f.device.ImportRangeChecksums(source.ExportRangeChecksums())
	config := f.getStartConfig()
	for index := range config.Queues {
		config.Queues[index].Base = source.GetBase(index)
	}
	return config
}

func (f *fixture) migrateGuest() {
	f.t.Helper()
	config := f.moveToNewHost()
	require.NoError(f.t, f.device.Start(config))
}

// submitRequest kicks only if the device asked for it.
func (f *fixture) submitRequest(request *blktest.Request) *blktest.Request {
	f.t.Helper()
	needsKick, err := f.guest.Submit(request)
	require.NoError(f.t, err)
	if needsKick {
		f.device.Kick(request.Queue)
	}
	return request
}

func (f *fixture) submitWrite(queue int, offset uint64, length int, value byte) *blktest.Request {
	f.t.Helper()
	return f.submitRequest(blktest.NewWrite(queue, offset, fillBytes(length, value)))
}

func (f *fixture) submitRead(queue int, offset uint64, length int) *blktest.Request {
	f.t.Helper()
	return f.submitRequest(blktest.NewRead(queue, offset, length))
}

// requireCompleted checks that exactly the expected requests have newly completed.
func (f *fixture) requireCompleted(expected ...*blktest.Request) {
	f.t.Helper()
	completed, err := f.guest.Reap()
	require.NoError(f.t, err)
	require.Equal(f.t, len(expected), len(completed), "number of completions")
	for index, request := range expected {
		require.True(f.t, request.IsDone, "request %d", index)
	}
}

// runRequest submits request and completes everything.
func (f *fixture) runRequest(request *blktest.Request) *blktest.Request {
	f.t.Helper()
	f.submitRequest(request)
	f.storage.CompleteAll()
	f.requireCompleted(request)
	return request
}

func (f *fixture) getSession() *blktest.Session {
	sessions := f.storage.GetSessions()
	return sessions[len(sessions)-1]
}

// getOperations returns the pending operations of the newest session.
func (f *fixture) getOperations() []*blktest.Operation {
	var operations []*blktest.Operation
	session := f.getSession()
	for _, operation := range f.storage.GetPending() {
		if operation.Session == session {
			operations = append(operations, operation)
		}
	}
	return operations
}

func fillBytes(length int, value byte) []byte { return bytes.Repeat([]byte{value}, length) }

// startKinds are the ways in which a device stops and starts again.
var startKinds = map[string]func(*fixture){
	"handoff":       (*fixture).migrateGuest,
	"rollback":      func(f *fixture) { f.device.ExportLog(); f.startDevice() },
	"agent restart": func(f *fixture) { f.createDevice(); f.startDevice() },
	"continue":      func(f *fixture) { f.device.Suspend(); f.startDevice() },
}
