package core_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

const (
	hookTimeout         = 30 * time.Second
	hookRequestInterval = 100 * time.Millisecond
)

var errNoHook = errors.New("libvirt is not starting the domain")

var firstImageSeed = flag.Uint64("first-image-seed", 0, "first seed of TestSavedImagesUnderRandomFaults")

// memoryImage is a file that `virsh save` has written.
type memoryImage struct {
	*nodepb.SavedImage
	// writeCount is domainFixture.writeCount at the save.
	writeCount int
}

// domainHost is what the libvirt driver and the hook add to a simulated host.
type domainHost struct {
	*simhost.Host
	// requestID is that of the waiting hook, or zero. acceptedLaunchErr replaces errNoHook once that is accepted.
	requestID         uint64
	acceptedLaunchErr error
	answer            *nodepb.DomainAnswer
	// inheritedImage is that of a copy whose guest has not run, or nil.
	inheritedImage *nodepb.SavedImage
	// unacknowledgedImage ends with the boot, and storedImage outlasts it.
	unacknowledgedImage, storedImage *nodepb.SavedImage
}

// domainFixture has one VM of libvirt with two disks, and knows which image has their last write.
type domainFixture struct {
	*coretest.Cluster
	vm    *apiv1.Vm
	hosts []*domainHost
	// runningHost is nil while no guest runs.
	runningHost *domainHost
	// writeCount counts the guests and imports that have written to a disk.
	writeCount int
	images     []memoryImage
}

func newDomainFixture(t *testing.T, seed uint64) *domainFixture {
	f := &domainFixture{Cluster: coretest.NewCluster(t, seed, 3, 3)}
	for _, simulated := range f.Hosts {
		h := &domainHost{Host: simulated}
		h.LaunchError, h.OnCommand = errNoHook, h.handleCommand
		h.EditMessage = func(message *nodepb.HostMessage) { f.editMessage(h, message) }
		f.hosts = append(f.hosts, h)
	}
	f.RestartController(0)
	spec := coretest.NewSpec("vm")
	spec.Disks, spec.Vmm = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: 64 * coretest.Mebibyte}), &apiv1.VmSpec_Libvirt{Libvirt: &apiv1.LibvirtSpec{}}
	f.vm = coretest.MustCall(f.Cluster, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec})
	f.WaitForRedundancy()
	return f
}

func (h *domainHost) handleCommand(command *nodepb.HostCommand) {
	if answer := command.GetDomainAnswer(); answer != nil && answer.RequestId == h.requestID {
		if h.answer = answer; answer.IsAccepted {
			h.LaunchError = h.acceptedLaunchErr
		}
	}
	if start := command.GetStart(); start != nil && h.LaunchError == nil && h.answer.GetCurrentImageId() != 0 {
		h.inheritedImage = &nodepb.SavedImage{Id: h.answer.CurrentImageId, GrantNumber: start.Assignment.GrantNumber}
	}
	if command.GetAcknowledge() != nil && h.GetAssignment(command.GetAcknowledge().VmId) == nil {
		h.unacknowledgedImage = nil
	}
}

func (h *domainHost) sendRequest(request *nodepb.DomainRequest) {
	request.StoredImage = h.storedImage
	h.Send(&nodepb.HostMessage{Body: &nodepb.HostMessage_DomainRequest{DomainRequest: request}})
}

func (f *domainFixture) editMessage(h *domainHost, message *nodepb.HostMessage) {
	reports := []*nodepb.CopyReport{message.GetCopy()}
	if hello := message.GetHello(); hello != nil {
		hello.Libvirt, reports = &nodepb.LibvirtReport{IsEnabled: true}, hello.Copies
		if h.storedImage != nil {
			f.World.Schedule(0, func() { h.sendRequest(&nodepb.DomainRequest{VmId: f.vm.Spec.Id}) })
		}
	}
	for _, report := range reports {
		if image := h.inheritedImage; image != nil && report.GetHasEndedHere() && report.GrantNumber == image.GrantNumber {
			stored := proto.CloneOf(image)
			if h.storedImage.GetId() == image.Id {
				stored.DiskStates = h.storedImage.DiskStates
			}
			h.inheritedImage, h.unacknowledgedImage, h.storedImage = nil, image, stored
		}
		if image := h.unacknowledgedImage; image != nil && report.GetHasEndedHere() && report.GrantNumber == image.GrantNumber {
			// Only a report with a store state is acknowledged. The leader ignores an empty one.
			report.SavedImage, report.StoreStates = image, [][]byte{nil}
		}
	}
}

func (f *domainFixture) isCopyRunning(h *domainHost) bool {
	names := f.World.ListRunningHosts(f.vm.Spec.Id)
	return len(names) == 1 && names[0] == h.Name
}

// runHook is the hook "prepare", for a boot if imageID is zero. It returns nil once the copy has the right to run.
func (f *domainFixture) runHook(h *domainHost, imageID uint64, launchErr error, timeout time.Duration) error {
	startTime := f.World.Now()
	h.requestID, h.acceptedLaunchErr = f.World.Random.Uint64()|1, launchErr
	defer func() { h.requestID, h.LaunchError = 0, errNoHook }()
	for h.answer = nil; f.World.Now().Sub(startTime) < timeout; {
		h.sendRequest(&nodepb.DomainRequest{RequestId: h.requestID, VmId: f.vm.Spec.Id, SavedImageId: imageID})
		for range hookRequestInterval / coretest.NetworkLatency {
			if f.Sleep(coretest.NetworkLatency); h.answer.GetIsAccepted() && f.isCopyRunning(h) {
				return nil
			}
			if f.World.Now().Sub(startTime) >= timeout {
				break
			}
		}
		if h.answer.GetIsRefused() && (h.answer.IsAccepted || f.World.Now().Sub(startTime) >= 2*time.Second) {
			return errors.New(h.answer.Reason)
		}
	}
	return fmt.Errorf("the hook has timed out: %s", h.answer.GetReason())
}

// startDomain is `virsh start` or, with an image, `virsh restore`. The guest writes at once.
func (f *domainFixture) startDomain(h *domainHost, image memoryImage) error {
	if err := f.runHook(h, image.GetId(), nil, hookTimeout); err != nil {
		return err
	}
	if image.SavedImage != nil {
		require.Equal(f.T, f.writeCount, image.writeCount, "the restored image lacks the disks' last write")
		require.Equal(f.T, image.DiskStates, h.answer.SavedDiskStates)
	}
	f.Sleep(50 * time.Millisecond)
	f.runningHost, f.writeCount, h.inheritedImage = h, f.writeCount+1, nil
	return nil
}

// failStart ends a start before its guest has run. interrupt runs after timeout, or once the copy has the right to run.
func (f *domainFixture) failStart(h *domainHost, image memoryImage, launchErr error, timeout time.Duration, interrupt func()) {
	_ = f.runHook(h, image.GetId(), launchErr, timeout) // Either result is followed by the failure.
	interrupt()
	for range 20 { // A start that the hook has left behind may be about to get the right to run.
		f.Sleep(10 * time.Millisecond)
		h.PowerOffGuest(f.vm.Spec.Id)
	}
}

func (f *domainFixture) saveDomain() memoryImage {
	h, imageID := f.runningHost, uint64(len(f.images)+1)
	image := memoryImage{writeCount: f.writeCount, SavedImage: &nodepb.SavedImage{
		Id: imageID, GrantNumber: h.GetAssignment(f.vm.Spec.Id).GrantNumber, DiskStates: [][]byte{{byte(imageID)}, {byte(imageID)}},
	}}
	h.unacknowledgedImage, h.storedImage, f.images = image.SavedImage, image.SavedImage, append(f.images, image)
	f.destroyDomain()
	return image
}

func (f *domainFixture) destroyDomain() {
	f.runningHost.PowerOffGuest(f.vm.Spec.Id)
	f.runningHost = nil
	f.Sleep(10 * time.Millisecond)
}

func (f *domainFixture) rebootHost(h *domainHost) {
	if h.unacknowledgedImage, h.inheritedImage = nil, nil; f.runningHost == h {
		f.runningHost = nil
	}
	h.Reboot(0)
	f.Sleep(coretest.NetworkLatency)
}

// migrateDomain calls onTransfer once the source has begun, and returns whether the guest has moved.
func (f *domainFixture) migrateDomain(destination *domainHost, onTransfer func()) (hasMoved bool) {
	destination.LaunchError = nil
	f.WaitUntil("no earlier move is pending", func() bool {
		_, err := coretest.Call(f.Cluster, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: destination.Name})
		return err == nil || f.isCopyRunning(destination)
	})
	f.WaitUntil("the destination has a copy", func() bool { return destination.GetAssignment(f.vm.Spec.Id) != nil })
	onTransfer()
	f.Sleep(time.Second)
	destination.LaunchError = errNoHook
	f.Sleep(200 * time.Millisecond) // An attempt that has launched its copy still ends.
	if hasMoved = f.isCopyRunning(destination); hasMoved {
		f.runningHost, f.writeCount = destination, f.writeCount+1
	}
	return hasMoved
}

func (f *domainFixture) importDisk(index int) {
	if grant, err := coretest.Call(f.Cluster, coretest.RequestDiskGrant, &apiv1.GrantDiskRequest{Name: f.vm.Spec.Disks[index].Name}); err == nil {
		f.FenceAsOperator(grant, 1)
		f.writeCount++
	}
}

// takeSnapshot returns whether a store node has fenced a disk for it.
func (f *domainFixture) takeSnapshot(request *apiv1.CreateSnapshotRequest) (hasFenced bool) {
	f.waitForLeader()
	request.Name = fmt.Sprint("snapshot-", f.World.Random.Uint32())
	f.Term.Apply(func(leader *core.Core) {
		_, err := leader.Snapshots.CreateSnapshot(request)
		require.NoError(f.T, err)
	})
	f.WaitUntil("the snapshot is ready or has failed", func() bool {
		for _, s := range f.Stores {
			if s.Task == nil {
				continue
			}
			for _, disk := range s.Task.Disks {
				grant, err := vdisk.VerifyToken[vdisk.Grant](coretest.VerifyInsecurely, disk.Grant)
				require.NoError(f.T, err)
				f.World.FenceDisk(grant, 1)
			}
			s.ReportTask(&nodepb.TaskReport{HasEnded: true})
			s.Task, hasFenced = nil, true
		}
		for _, snapshot := range listSnapshots(f.Cluster) {
			if snapshot.Name == request.Name && snapshot.State == apiv1.SnapshotState_SNAPSHOT_STATE_CREATING {
				return false
			}
		}
		return true
	})
	f.Sleep(50 * time.Millisecond)
	return hasFenced
}

func (f *domainFixture) waitForLeader() {
	f.StartController()
	f.Sleep(3 * coretest.ReconnectDelay)
	f.WaitUntil("the warmup has ended", f.IsWarm)
}

// waitUntilSettled outlasts a start that an earlier hook has left behind, and an attempt of restored records.
func (f *domainFixture) waitUntilSettled() {
	f.WaitUntil("the VM neither starts nor migrates", func() bool {
		view := f.GetVM("vm")
		return view.State != apiv1.VmState_VM_STATE_STARTING && view.MigrationId == 0
	})
}

// bootAndSave returns the image of a guest that has run on the first host.
func (f *domainFixture) bootAndSave() memoryImage {
	require.NoError(f.T, f.startDomain(f.hosts[0], memoryImage{}))
	return f.saveDomain()
}

func TestSavedImageOutlastsEverythingButAWrite(t *testing.T) {
	for name, save := range map[string]func(f *domainFixture) memoryImage{
		"a failed launch": func(f *domainFixture) memoryImage {
			image := f.bootAndSave()
			f.failStart(f.hosts[0], image, errors.New("the store does not answer"), time.Second, func() {})
			return image
		},
		"a boot that fails before its first step": func(f *domainFixture) memoryImage {
			image := f.bootAndSave()
			f.failStart(f.hosts[0], memoryImage{}, nil, hookTimeout, func() {})
			return image
		},
		"a power loss before the fences of its restore": func(f *domainFixture) memoryImage {
			image := f.bootAndSave()
			f.hosts[0].LosesStoreAtResume = true
			f.failStart(f.hosts[0], image, nil, hookTimeout, func() { f.rebootHost(f.hosts[0]) })
			return image
		},
		"snapshots after a failed restore": func(f *domainFixture) memoryImage {
			image := f.bootAndSave()
			f.failStart(f.hosts[0], image, nil, hookTimeout, func() {})
			require.True(f.T, f.takeSnapshot(&apiv1.CreateSnapshotRequest{VmName: "vm"}) && f.takeSnapshot(&apiv1.CreateSnapshotRequest{DiskName: "vm-1"}))
			return image
		},
		"a restore of a later backup": func(f *domainFixture) memoryImage {
			image := f.bootAndSave()
			f.RestoreEtcd(f.TakeSnapshot())
			return image
		},
		"a restore of a backup from before the boot and a snapshot": func(f *domainFixture) memoryImage {
			backup := f.TakeSnapshot()
			image := f.bootAndSave()
			require.True(f.T, f.takeSnapshot(&apiv1.CreateSnapshotRequest{VmName: "vm"}))
			f.RestoreEtcd(backup)
			return image
		},
		"a restore of a backup from before a failed restore and two snapshots": func(f *domainFixture) memoryImage {
			image := f.bootAndSave()
			backup := f.TakeSnapshot()
			f.failStart(f.hosts[0], image, errors.New("the store does not answer"), time.Second, func() {})
			for range 2 {
				require.True(f.T, f.takeSnapshot(&apiv1.CreateSnapshotRequest{VmName: "vm"}))
			}
			f.RestoreEtcd(backup)
			return image
		},
		"a reboot before its report": func(f *domainFixture) memoryImage {
			require.NoError(f.T, f.startDomain(f.hosts[0], memoryImage{}))
			f.Term = nil
			image := f.saveDomain()
			f.rebootHost(f.hosts[0])
			return image
		},
		"an unreported arrival": func(f *domainFixture) memoryImage {
			require.NoError(f.T, f.startDomain(f.hosts[0], memoryImage{}))
			require.True(f.T, f.migrateDomain(f.hosts[2], func() { f.Term = nil }))
			image := f.saveDomain()
			f.hosts[2].storedImage = nil // An agent of release 0.4.0 has none.
			return image
		},
		"a migration to a host that has died": func(f *domainFixture) memoryImage {
			require.NoError(f.T, f.startDomain(f.hosts[0], memoryImage{}))
			require.False(f.T, f.migrateDomain(f.hosts[2], func() { f.Sleep(10 * time.Millisecond); f.hosts[2].PowerOff() }))
			f.ConfirmDown(f.hosts[2].Host)
			return f.saveDomain()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDomainFixture(t, 1)
			image := save(f)
			f.waitForLeader()
			f.waitUntilSettled()
			require.NoError(t, f.startDomain(f.hosts[1], image))
		})
	}
}

func TestSavedImageIsRefusedWhileAHostThatWasConfirmedDownCanWrite(t *testing.T) {
	f := newDomainFixture(t, 1)
	image := f.bootAndSave()
	f.hosts[0].LosesStoreAtResume = true
	require.NoError(t, f.runHook(f.hosts[0], image.Id, nil, hookTimeout))
	f.waitUntilSettled()
	f.ConfirmRunningHostDown(f.Hosts[0])
	require.ErrorContains(t, f.startDomain(f.hosts[1], image), "host-0 was confirmed down")
}

func TestSavedImageIsRefusedAfterAWriteUnderTheNumberOfItsFailedAttempt(t *testing.T) {
	f := newDomainFixture(t, 1)
	olderBackup := f.TakeSnapshot()
	require.NoError(t, f.startDomain(f.hosts[0], memoryImage{}))
	coretest.MustCall(f.Cluster, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Destination: "host-1", MaxAttemptCount: 1})
	f.Sleep(time.Second)
	image := f.saveDomain()
	backup := f.TakeSnapshot()
	f.RestoreEtcd(olderBackup)
	f.waitForLeader()
	f.importDisk(0)
	require.Greater(t, f.writeCount, image.writeCount)
	f.Sleep(time.Minute)
	require.True(t, f.takeSnapshot(&apiv1.CreateSnapshotRequest{DiskName: "vm-0"}))
	f.RestoreEtcd(backup)
	f.waitForLeader()
	require.ErrorContains(t, f.startDomain(f.hosts[0], image), "have been used")
}

// TestSavedImagesUnderRandomFaults requires that a restored image has the disks' last write, and that such an image is restored.
func TestSavedImagesUnderRandomFaults(t *testing.T) {
	for seed := range *coretest.SeedCount {
		t.Run(fmt.Sprint("seed ", *firstImageSeed+seed), func(t *testing.T) {
			t.Parallel()
			g := &imageGenerator{domainFixture: newDomainFixture(t, *firstImageSeed+seed), random: rand.New(rand.NewPCG(*firstImageSeed+seed, 1))}
			for range 16 {
				if g.runningHost != nil {
					g.stepRunningDomain()
				} else {
					g.stepInactiveDomain()
				}
				g.injectFault()
			}
			if g.runningHost == nil {
				g.restoreImage(g.getLatestImage())
			}
		})
	}
}

type imageGenerator struct {
	*domainFixture
	random  *rand.Rand
	backups []map[string][]byte
	// interruptedImageID is that of the last image whose restore has lost power after its fences. Only that image may be refused without a write.
	interruptedImageID uint64
}

func (g *imageGenerator) chooseHost() *domainHost { return g.hosts[g.random.IntN(len(g.hosts))] }

func (g *imageGenerator) getLatestImage() (image memoryImage) {
	if len(g.images) > 0 {
		image = g.images[len(g.images)-1]
	}
	return image
}

func (g *imageGenerator) restoreImage(image memoryImage) {
	g.waitForLeader()
	h := g.chooseHost()
	g.T.Log("restore image", image.GetId(), "on", h.Name)
	err := g.startDomain(h, image)
	if err != nil && (image.SavedImage == nil || image.writeCount == g.writeCount && image.Id != g.interruptedImageID) {
		require.NotContains(g.T, err.Error(), "since this image was saved")
		g.waitUntilSettled()
		require.NoError(g.T, g.startDomain(h, image), "the first try failed with: %v", err)
	}
}

func (g *imageGenerator) stepRunningDomain() {
	switch choice, destination := g.random.IntN(8), g.chooseHost(); {
	case choice < 3 && destination != g.runningHost:
		g.waitForLeader()
		g.WaitUntil("the VM runs", func() bool {
			view := g.GetVM("vm")
			return view.State == coretest.StateRunning && view.MigrationId == 0
		})
		g.T.Log("migrate to", destination.Name, "variant", choice)
		if !g.migrateDomain(destination, []func(){func() {}, func() { g.Term = nil }, func() { g.rebootHost(destination) }}[choice]) {
			// The leader repeats the attempt, which no hook awaits.
			g.WaitUntil("the move has ended", func() bool { view := g.GetVM("vm"); return view.MigrationId == 0 && view.Reason != "" })
		}
	case choice == 3:
		g.T.Log("destroy")
		g.destroyDomain()
	default:
		g.T.Log("save image", g.saveDomain().Id)
	}
}

func (g *imageGenerator) stepInactiveDomain() {
	switch choice := g.random.IntN(12); {
	case choice < 3:
		g.restoreImage(g.getLatestImage())
	case choice == 3 && len(g.images) > 0:
		g.restoreImage(g.images[g.random.IntN(len(g.images))])
	case choice <= 4:
		g.restoreImage(memoryImage{})
	case choice == 5:
		g.waitForLeader()
		g.T.Log("import")
		g.importDisk(g.random.IntN(2))
	case choice < 8:
		g.T.Log("snapshot")
		g.takeSnapshot([]*apiv1.CreateSnapshotRequest{{VmName: "vm"}, {DiskName: "vm-0"}, {DiskName: "vm-1"}}[g.random.IntN(3)])
	default:
		g.waitForLeader()
		h, variant := g.chooseHost(), g.random.IntN(4)
		image := []memoryImage{g.getLatestImage(), g.getLatestImage(), {}}[g.random.IntN(3)]
		launchErr := []error{nil, nil, errors.New("the store does not answer")}[g.random.IntN(3)]
		timeout := time.Duration(g.random.Int64N(int64(250 * time.Millisecond)))
		g.T.Log("fail the start of image", image.GetId(), "on", h.Name, "variant", variant, launchErr, timeout)
		// A boot raises no fence before its guest runs or libvirt gives it up. A restore that stays paused does.
		h.LosesStoreAtResume = g.random.IntN(2) == 0 || image.SavedImage == nil && variant == 2
		losePower := func() {
			if h.inheritedImage != nil && !h.LosesStoreAtResume {
				g.interruptedImageID = h.inheritedImage.Id
			}
			g.rebootHost(h)
		}
		g.failStart(h, image, launchErr, timeout, []func(){func() {}, func() { h.Kill(); h.Start() }, losePower, func() { g.Term = nil }}[variant])
		h.LosesStoreAtResume = false
	}
}

func (g *imageGenerator) injectFault() {
	switch choice, h := g.random.IntN(14), g.chooseHost(); {
	case choice == 0:
		g.T.Log("stop the controller")
		g.Term = nil
	case choice == 1:
		g.T.Log("reboot", h.Name)
		g.rebootHost(h)
	case choice == 2:
		g.T.Log("restart the agent of", h.Name)
		h.Kill()
		h.Start()
	case choice < 6:
		g.T.Log("take backup", len(g.backups))
		g.backups = append(g.backups, g.TakeSnapshot())
	case choice < 8 && len(g.backups) > 0:
		index := g.random.IntN(len(g.backups))
		g.T.Log("restore backup", index)
		g.RestoreEtcd(g.backups[index])
	}
}
