package volume

import (
	"cmp"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/task"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/blk/blktest"
)

const testGrantNumber = 5

var testGuestConfig = blktest.GuestConfig{QueueCount: 1, QueueSize: 16, MaxDataBytes: 4 * vdisk.BlockBytes, Features: blk.Features}

type scheduledCallback struct {
	dueTime time.Time
	run     func()
}

// manualScheduler has a clock that only runFor advances.
type manualScheduler struct {
	task.Scheduler
	now       time.Time
	callbacks []scheduledCallback
}

func (s *manualScheduler) Now() time.Time { return s.now }

func (s *manualScheduler) Schedule(delay time.Duration, callback func()) {
	s.callbacks = append(s.callbacks, scheduledCallback{s.now.Add(delay), callback})
	slices.SortStableFunc(s.callbacks, func(a, b scheduledCallback) int { return cmp.Compare(a.dueTime.Sub(b.dueTime), 0) })
}

func (s *manualScheduler) runFor(duration time.Duration) {
	endTime := s.now.Add(duration)
	for len(s.callbacks) > 0 && !s.callbacks[0].dueTime.After(endTime) {
		next := s.callbacks[0]
		s.now, s.callbacks = next.dueTime, s.callbacks[1:]
		next.run()
	}
	s.now = endTime
}

// testAttachment keeps the callbacks of its probes and queries for the test to call.
type testAttachment struct {
	Attachment
	storage *blktest.Storage
	config  client.Config
	probes  []func(error)
	queries []func(vdisk.Epoch)

	isRecoveryPending bool
}

func (a *testAttachment) IsRecoveryPending() bool { return a.isRecoveryPending }
func (a *testAttachment) ExportState() []byte     { return strconv.AppendBool(nil, a.isRecoveryPending) }

func (a *testAttachment) ImportState(exported []byte) (err error) {
	a.isRecoveryPending, err = strconv.ParseBool(string(exported))
	return err
}

func (a *testAttachment) Start(mode vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	return a.storage.Start(mode, complete)
}
func (a *testAttachment) RenewProbe(done func(error))                    { a.Probe(done) }
func (a *testAttachment) Probe(done func(error))                         { a.probes = append(a.probes, done) }
func (a *testAttachment) QueryFence(done func(vdisk.Epoch))              { a.queries = append(a.queries, done) }
func (*testAttachment) ImportPreviousStates(client.PreviousStates) error { return nil }
func (*testAttachment) GetForwardedCount() uint64                        { return 0 }
func (*testAttachment) KeepOutcome(*vdisk.Request)                       {}

// fixture is a Set of two disks, and a guest that uses the first. It implements Resources.
type fixture struct {
	*manualScheduler
	t              *testing.T
	set            *Set
	attachments    []*testAttachment
	guest          *blktest.Guest
	interruptCount int
	removedSlots   []int
	// isRecoveryPending is the initial state of each attachment.
	isRecoveryPending bool
}

func (*fixture) MapState(_, sizeBytes int) ([]byte, error)    { return make([]byte, sizeBytes), nil }
func (*fixture) MapLog(_, sizeBytes int) ([]byte, error)      { return make([]byte, sizeBytes), nil }
func (*fixture) DuplicateSockets() []*os.File                 { return nil }
func (*fixture) ServeDevice(int, *blk.Device) (string, error) { return "", nil }
func (*fixture) Close() error                                 { return nil }

func (f *fixture) RemoveSlot(slot int) error {
	f.removedSlots = append(f.removedSlots, slot)
	return nil
}

func (f *fixture) Attach(_ int, config client.Config) (Attachment, error) {
	attachment := &testAttachment{storage: blktest.NewHeldStorage(), config: config, isRecoveryPending: f.isRecoveryPending}
	f.attachments = append(f.attachments, attachment)
	return attachment, nil
}

func newDiskSpec(id uint64) *apiv1.DiskSpec {
	return &apiv1.DiskSpec{Id: id, SizeBytes: 1 << 20, QueueCount: 1, QueueDepth: uint32(testGuestConfig.QueueSize)}
}

func newFixture(t *testing.T, config Config) *fixture {
	return newFixtureWithRecovery(t, config, false)
}

func newFixtureWithRecovery(t *testing.T, config Config, isRecoveryPending bool) *fixture {
	f := &fixture{t: t, isRecoveryPending: isRecoveryPending, manualScheduler: &manualScheduler{now: time.Unix(1e9, 0)}}
	config.Assignment = &nodepb.Assignment{
		GrantNumber: testGrantNumber, Spec: &apiv1.VmSpec{Disks: []*apiv1.DiskSpec{newDiskSpec(1), newDiskSpec(2)}}, Disks: []*nodepb.DiskAssignment{{}, {}},
	}
	config.Resources, config.Scheduler, config.Logger, config.OnStall = f, f.manualScheduler, slog.New(slog.DiscardHandler), func(string) {}
	var err error
	f.set, err = Open(config, true)
	require.NoError(t, err)
	f.guest, err = blktest.NewGuest(testGuestConfig, make([]byte, testGuestConfig.GetMemoryBytes()))
	require.NoError(t, err)
	return f
}

func (f *fixture) startDevice() error {
	config := f.guest.GetStartConfig()
	config.Interrupt = func(int) { f.interruptCount++ }
	return f.set.listVolumes()[0].device.Start(config)
}

// publishRead does not kick.
func (f *fixture) publishRead() {
	_, err := f.guest.Submit(blktest.NewRead(0, 0, vdisk.BlockBytes))
	require.NoError(f.t, err)
}

func (f *fixture) getStorage() *blktest.Storage { return f.attachments[0].storage }
