package standin

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/filelock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/history"
	"drainless/internal/testing/history/catalog"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/poll"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
	"drainless/internal/virtio/vhostuser"
	"drainless/internal/vmm"
	"drainless/internal/vmm/standin/spec"
)

const (
	kibibyte    = 1 << 10
	mebibyte    = 1 << 20
	testTimeout = 2 * time.Minute
)

var guestBinary string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "standin-binary")
	if err != nil {
		panic(err)
	}
	guestBinary = filepath.Join(directory, "drainless-guest")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", guestBinary, "drainless/cmd/drainless-guest")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	exitCode := 1
	if output, err := build.CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build the guest: %v\n%s", err, output)
	} else {
		exitCode = m.Run()
	}
	_ = os.RemoveAll(directory)
	os.Exit(exitCode)
}

// newTestSpec returns an open-loop VM with two disks of 8 x 128.
func newTestSpec() *apiv1.VmSpec {
	return &apiv1.VmSpec{
		Id:          7,
		Name:        "database",
		MemoryBytes: 16 * mebibyte,
		Disks: []*apiv1.DiskSpec{
			{Id: 11, SizeBytes: 4 * mebibyte, QueueCount: 8, QueueDepth: 128},
			{Id: 12, SizeBytes: 2 * mebibyte, QueueCount: 8, QueueDepth: 128},
		},
		Vmm: &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{
			Seed:                1,
			DirtyBytesPerSecond: 8 * mebibyte,
			Iops:                2000,
			FlushRatio:          0.02,
			ReadRatio:           0.5,
			BlockSizes:          []*apiv1.BlockSizeWeight{{SizeBytes: 4 * kibibyte, Weight: 0.7}, {SizeBytes: 24 * kibibyte, Weight: 0.3}},
			AccessPattern:       apiv1.AccessPattern_ACCESS_PATTERN_ZIPF,
			ZipfSkew:            1,
		}},
	}
}

// newStormSpec returns the smallest VM that keeps 1,024 requests in flight.
func newStormSpec() *apiv1.VmSpec {
	vmSpec := newTestSpec()
	vmSpec.MemoryBytes, vmSpec.Disks = 8*mebibyte, vmSpec.Disks[:1]
	vmSpec.Disks[0].SizeBytes = 64 * mebibyte
	vmSpec.Vmm = &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{DirtyBytesPerSecond: 64 * kibibyte, ReadRatio: 0.9}}
	return vmSpec
}

// testVM is what the copies of one VM share.
type testVM struct {
	t                testing.TB
	ctx              context.Context
	spec             *apiv1.VmSpec
	directory        string
	historyDirectory string
	storages         []*blktest.Storage
	lastGrantNumber  uint32
	// onDiskStart, if not nil, precedes each start of a disk that is served afterwards.
	onDiskStart func()
}

// hookedStorage calls onStart, unless it is nil, before each Start.
type hookedStorage struct {
	vdisk.Storage
	onStart func()
}

func (s hookedStorage) Start(mode vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	if s.onStart != nil {
		s.onStart()
	}
	return s.Storage.Start(mode, complete)
}

func newTestVM(t testing.TB, vmSpec *apiv1.VmSpec) *testVM {
	directory, err := os.MkdirTemp("/dev/shm", "standin") //nolint:usetesting // Socket paths must be short, and the files on tmpfs.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	vm := &testVM{t: t, ctx: ctx, spec: vmSpec, directory: directory, historyDirectory: filepath.Join(directory, "history")}
	for range vmSpec.Disks {
		vm.storages = append(vm.storages, blktest.NewStorage())
	}
	return vm
}

func (vm *testVM) holdStorage() {
	for _, storage := range vm.storages {
		storage.Hold()
	}
}

func (vm *testVM) releaseStorage() {
	for _, storage := range vm.storages {
		storage.Release()
	}
}

// shuffleCompletions completes requests late and out of order until stop is
// called, after which the storage holds them.
func (vm *testVM) shuffleCompletions() (stop func()) {
	vm.holdStorage()
	ctx, cancel := context.WithCancel(vm.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		random := rand.New(rand.NewPCG(1, 2))
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			for _, storage := range vm.storages {
				pending := storage.GetPending()
				random.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
				storage.Complete(pending[:(len(pending)+random.IntN(4))/4]...)
			}
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	vm.t.Cleanup(stop)
	return stop
}

func (vm *testVM) waitUntil(description string, isMet func() bool) {
	vm.t.Helper()
	poll.Until(vm.ctx, vm.t, time.Millisecond, description, isMet)
}

func (vm *testVM) checkHistory() *check.Report {
	vm.t.Helper()
	report, err := check.Run(vm.historyDirectory)
	require.NoError(vm.t, err)
	return report
}

func (vm *testVM) requireCleanHistory() *check.Report {
	vm.t.Helper()
	report := vm.checkHistory()
	var text strings.Builder
	require.NoError(vm.t, report.WriteText(&text))
	require.True(vm.t, report.IsClean() && report.GuestIOErrorCount == 0 && report.UnreadBlockCount == 0, text.String())
	return report
}

// readRecords returns the records of one kind that the copy with grantNumber wrote.
func (vm *testVM) readRecords(grantNumber uint32, kind history.Kind) (records []history.GuestRecord) {
	paths, _, err := catalog.ListFiles(vm.historyDirectory)
	require.NoError(vm.t, err)
	for _, path := range paths {
		require.NoError(vm.t, catalog.ReadGuestFile(path, func(header *history.GuestHeader, record *history.GuestRecord) error {
			if header.GrantNumber == grantNumber && record.Kind == kind {
				records = append(records, *record)
			}
			return nil
		}))
	}
	return records
}

// testCopy is one copy of a VM and the part of an agent that serves it.
type testCopy struct {
	*testVM
	monitor vmm.Driver
	config  vmm.Config
	guest   *instance
	devices []*blk.Device
	closers []func() error
}

// newCopy prepares the next copy, on a Driver of its own, without launching it.
func (vm *testVM) newCopy(isIncoming bool) *testCopy {
	vm.lastGrantNumber++
	name := fmt.Sprintf("host-%d", vm.lastGrantNumber)
	c := &testCopy{
		testVM:  vm,
		monitor: New(Config{GuestBinary: guestBinary, HistoryDirectory: vm.historyDirectory}),
		config:  vmm.Config{Spec: vm.spec, Host: name, GrantNumber: vm.lastGrantNumber, Directory: filepath.Join(vm.directory, name), IsIncoming: isIncoming},
	}
	require.NoError(vm.t, os.Mkdir(c.config.Directory, 0o700))
	for index := range vm.spec.Disks {
		c.config.DiskSockets = append(c.config.DiskSockets, filepath.Join(c.config.Directory, strconv.Itoa(index)+".sock"))
	}
	vm.t.Cleanup(c.destroy)
	return c
}

func (vm *testVM) launchCopy(isIncoming bool) *testCopy {
	c := vm.newCopy(isIncoming)
	c.serveDisks()
	guest, err := c.monitor.Launch(vm.ctx, c.config)
	require.NoError(vm.t, err)
	c.guest = guest.(*instance)
	return c
}

func (vm *testVM) bootCopy() *testCopy {
	c := vm.launchCopy(false)
	require.NoError(vm.t, c.guest.Resume(vm.ctx))
	return c
}

// serveDisks starts the back ends, from the log files of an earlier agent if
// they exist.
func (c *testCopy) serveDisks() {
	for index, disk := range convertSpec(c.spec).Disks {
		queueCount, queueSize := int(disk.QueueCount), int(disk.GetRingSize())
		logFile, err := os.OpenFile(c.config.DiskSockets[index]+".log", os.O_RDWR|os.O_CREATE, 0o600)
		require.NoError(c.t, err)
		logBytes := blk.GetLogBytes(queueCount, queueSize)
		require.NoError(c.t, logFile.Truncate(int64(logBytes)))
		log, err := unix.Mmap(int(logFile.Fd()), 0, logBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
		require.NoError(c.t, err)
		device, err := blk.New(blk.Config{
			SizeBytes: disk.SizeBytes, QueueCount: queueCount, QueueSize: queueSize, Log: log, Storage: hookedStorage{c.storages[index], c.onDiskStart},
			OnFailure: func(err error) { c.t.Errorf("disk %d failed: %v", index, err) },
		})
		require.NoError(c.t, err)
		listener, err := net.Listen("unix", c.config.DiskSockets[index])
		require.NoError(c.t, err)
		backend := vhostuser.NewBackend(device, slog.New(slog.DiscardHandler))
		served := make(chan error, 1)
		go func() { served <- backend.Serve(listener) }()
		c.devices = append(c.devices, device)
		c.closers = append(c.closers, backend.Close, func() error { return <-served }, logFile.Close, func() error { return unix.Munmap(log) })
	}
}

// stopAgent closes every connection to the guest, as the agent's death does.
func (c *testCopy) stopAgent() {
	if c.guest != nil {
		require.NoError(c.t, c.guest.Close())
	}
	for _, release := range c.closers {
		require.NoError(c.t, release())
	}
	c.guest, c.devices, c.closers = nil, nil, nil
}

func (c *testCopy) adoptGuest() {
	guest, err := c.monitor.Adopt(c.ctx, c.config)
	require.NoError(c.t, err)
	c.guest = guest.(*instance)
}

func (c *testCopy) restartAgent() {
	c.stopAgent()
	c.adoptGuest()
	c.serveDisks()
}

func (c *testCopy) destroy() {
	require.NoError(c.t, c.monitor.Destroy(c.config.Directory))
	c.stopAgent()
}

func (c *testCopy) getPID() int {
	lock, err := os.Open(filepath.Join(c.config.Directory, lockFileName))
	require.NoError(c.t, err)
	defer lock.Close()
	pid, err := filelock.GetHolder(int(lock.Fd()))
	require.NoError(c.t, err)
	return pid
}

// Field numbers of /proc/PID/stat, as in proc(5).
const (
	sessionField     = 6
	minorFaultsField = 10
	threadCountField = 20
)

func (c *testCopy) readProcessField(number int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", c.getPID()))
	require.NoError(c.t, err)
	value, err := strconv.Atoi(strings.Fields(string(status[bytes.LastIndexByte(status, ')')+1:]))[number-3])
	require.NoError(c.t, err)
	return value
}

// freezeGuest stops the guest's process until thaw is called.
func (c *testCopy) freezeGuest() (thaw func()) {
	pid := c.getPID()
	require.NoError(c.t, unix.Kill(pid, unix.SIGSTOP))
	c.waitUntil("every thread has stopped", func() bool {
		threads, err := procfs.AllThreads(pid)
		return err == nil && !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
			stat, err := thread.Stat()
			return err != nil || stat.State != "T"
		})
	})
	return func() { require.NoError(c.t, unix.Kill(pid, unix.SIGCONT)) }
}

func (c *testCopy) getLayout() *spec.Layout {
	machine := convertSpec(c.spec)
	layout, err := spec.NewLayout(&machine)
	require.NoError(c.t, err)
	return layout
}

func (c *testCopy) controlGuest(action apiv1.GuestAction) *apiv1.GuestStatus {
	status, err := c.guest.ControlGuest(c.ctx, &nodepb.ControlCopy{Action: action})
	require.NoError(c.t, err)
	return status
}

func (c *testCopy) getStatus() *apiv1.GuestStatus {
	return c.controlGuest(apiv1.GuestAction_GUEST_ACTION_UNSPECIFIED)
}

func (c *testCopy) waitForCompletions(count uint64) {
	c.t.Helper()
	expected := c.getStatus().CompletedCount + count
	c.waitUntil("requests have completed", func() bool { return c.getStatus().CompletedCount >= expected })
}

func (c *testCopy) waitForPending(count int) {
	c.t.Helper()
	c.waitUntil("requests are pending", func() bool { return c.devices[0].GetPendingCount() >= count })
}

func (c *testCopy) waitForPhase(phase apiv1.GuestPhase) {
	c.t.Helper()
	c.waitUntil("the phase is "+phase.String(), func() bool { return c.getStatus().Phase == phase })
}

func (c *testCopy) finishWorkload() *apiv1.GuestStatus {
	c.t.Helper()
	c.controlGuest(apiv1.GuestAction_GUEST_ACTION_FINISH_WORKLOAD)
	c.releaseStorage()
	c.waitForPhase(apiv1.GuestPhase_GUEST_PHASE_FINISHED)
	return c.getStatus()
}

// testMigration drives one handoff, step by step.
type testMigration struct {
	source, destination *testCopy
	outgoing            *outgoing
	// editChunk, if not nil, may change each chunk in transit.
	editChunk func(chunk []byte)
	chunk     []byte
	sentBytes int
}

func (c *testCopy) startMigration() *testMigration {
	m := &testMigration{source: c, destination: c.launchCopy(true)}
	var err error
	m.outgoing, err = c.guest.StartOutgoing(m)
	require.NoError(c.t, err)
	return m
}

// These implement pages.Link.
func (m *testMigration) Flush() error                         { return nil }
func (m *testMigration) GetMarkerTimeout() time.Duration      { return 0 }
func (m *testMigration) OpenChannels() ([]vmm.Channel, error) { return nil, nil }
func (m *testMigration) WaitForChunkAck() ([]byte, error)     { return nil, nil }

func (m *testMigration) SendChunk(parts ...[]byte) error {
	m.chunk = m.chunk[:0]
	for _, part := range parts {
		m.chunk = append(m.chunk, part...)
	}
	if m.editChunk != nil {
		m.editChunk(m.chunk)
	}
	m.sentBytes += len(m.chunk)
	return m.destination.guest.LoadChunk(m.chunk)
}

func (m *testMigration) sendRound() { require.NoError(m.source.t, m.outgoing.SendRound(m.source.ctx)) }

func (m *testMigration) pauseSource() {
	require.NoError(m.source.t, m.source.guest.SuspendAndPause(m.source.ctx, m.source.suspendDevices))
}

func (c *testCopy) suspendDevices() {
	for _, device := range c.devices {
		device.Suspend()
	}
}

// loadState sends the last pages and the in-flight logs of the paused source.
func (m *testMigration) loadState() {
	t, ctx := m.source.t, m.source.ctx
	require.NoError(t, m.outgoing.SendFinal(ctx))
	for index, device := range m.source.devices {
		require.NoError(t, m.destination.devices[index].ImportLog(device.ExportLog()))
	}
	require.NoError(t, m.destination.guest.FinishIncoming(ctx))
}

func (m *testMigration) requireEqualMemory() {
	m.source.t.Helper()
	requireEqualPages(m.source.t, m.source.guest.memory.Guest, m.destination.guest.memory.Guest)
}

func requireEqualPages(t testing.TB, expected, actual []byte) {
	t.Helper()
	require.Len(t, actual, len(expected))
	for address := 0; address < len(expected); address += spec.PageBytes {
		if !bytes.Equal(expected[address:][:spec.PageBytes], actual[address:][:spec.PageBytes]) {
			require.Failf(t, "guest memory differs", "in the page at address %#x", address)
		}
	}
}

func (m *testMigration) commit() *testCopy {
	require.NoError(m.source.t, m.destination.guest.Resume(m.source.ctx))
	require.NoError(m.source.t, m.outgoing.Close())
	m.source.destroy()
	return m.destination
}

// migrate returns the destination, after comparing all memory at the pause.
func (c *testCopy) migrate() *testCopy {
	c.t.Helper()
	m := c.startMigration()
	m.sendRound()
	m.sendRound()
	m.pauseSource()
	m.loadState()
	m.requireEqualMemory()
	return m.commit()
}
