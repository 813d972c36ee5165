package qemu

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
)

func newHotplugInstance(t *testing.T, runState string) (*instance, *scriptedQEMU) {
	i, q := newScriptedInstance(t)
	i.machine = &apiv1.QemuMachine{HasDiskBridge: true}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runState = runState
	return i, q
}

func newSpecWithBridgeDisk(queueCount uint32) *apiv1.VmSpec {
	return &apiv1.VmSpec{Disks: []*apiv1.DiskSpec{{QueueCount: 1, QueueDepth: 1024}, {QueueCount: queueCount, QueueDepth: 128, BridgeSlot: 1}}}
}

// QEMU keeps the limit of the agent that launched it, which can be below this agent's.
func TestAddDiskIsRefusedAboveTheDescriptorLimitOfQEMU(t *testing.T) {
	process := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	require.NoError(t, unix.Prlimit(process.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 256, Max: 256}, nil))
	i, q := newHotplugInstance(t, runStateRunning)
	i.threads.pid = process.Process.Pid

	require.ErrorIs(t, i.AddDisk(t.Context(), newSpecWithBridgeDisk(64), 1, "socket"), vmm.ErrIncompatible)
	require.Empty(t, q.getChanges())
	require.NoError(t, i.AddDisk(t.Context(), newSpecWithBridgeDisk(16), 1, "socket"))
	require.Equal(t, []string{"chardev-add", "device_add"}, q.getChanges())
}

func TestAddDiskIsRefusedForASuspendedGuest(t *testing.T) {
	i, q := newHotplugInstance(t, runStateSuspended)
	require.ErrorContains(t, i.AddDisk(t.Context(), newSpecWithBridgeDisk(1), 1, "socket"), "suspended")
	require.Empty(t, q.getChanges())
}

func TestDiskThatTheGuestHasReleasedFailsOneAttemptAndIsThenOmitted(t *testing.T) {
	i, q := newHotplugInstance(t, runStateRunning)
	i.outgoing.sink = func(...[]byte) error { return nil }
	spec := newSpecWithBridgeDisk(1)
	id := getDiskID(spec, 1)
	setDiskParts := func(sockets, devices []object) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.diskSockets, q.diskDevices = sockets, devices
	}
	hasDestinationDevice := func() bool {
		machine := &apiv1.QemuMachine{}
		require.NoError(t, proto.Unmarshal(i.Describe(), machine))
		arguments := buildArguments(launchPlan{Config: vmm.Config{Spec: spec, DiskSockets: []string{"0.sock", "1.sock"}}, machine: machine})
		return strings.Contains(strings.Join(arguments, " "), "vhost-user-blk-pci,id="+id)
	}
	spec.Vmm = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{}}
	setDiskParts([]object{{"label": id}}, []object{{"name": id}})
	require.NoError(t, i.checkEjections(t.Context()))
	require.NoError(t, i.outgoing.sendGuestState(t.Context()), "a request that the guest ignores must not block a drain")
	require.True(t, hasDestinationDevice())

	setDiskParts([]object{{"label": id}}, nil)
	require.ErrorContains(t, i.outgoing.sendGuestState(t.Context()), "has released")
	require.False(t, hasDestinationDevice())
	require.NoError(t, i.checkEjections(t.Context()))

	i.ejections.forgetDisk(id) // As in the next agent.
	_, err := i.StartOutgoing(t.Context(), nil)
	require.ErrorContains(t, err, "has released")

	setDiskParts(nil, nil)
	require.NoError(t, i.RemoveDisk(t.Context(), spec, 1))
	require.Empty(t, i.ejections.listDisks())
	require.NoError(t, i.outgoing.sendGuestState(t.Context()))
}

func TestRingSizeThatNoDiskRevealsIsAssumedToBeFixed(t *testing.T) {
	deepDisk, shallowDisk := &apiv1.DiskSpec{QueueDepth: 1024}, &apiv1.DiskSpec{QueueDepth: 128}
	for name, test := range map[string]struct {
		version      version
		disks        []*apiv1.DiskSpec
		expectedSize uint32
	}{
		"only deep disks":        {version{10, 0}, []*apiv1.DiskSpec{deepDisk, {QueueDepth: 600}}, 1024},
		"attached shallow disk":  {version{10, 0}, newSpecWithBridgeDisk(1).Disks, 1024},
		"inspected shallow disk": {version{10, 0}, []*apiv1.DiskSpec{deepDisk, shallowDisk}, 0},
		"exact version":          {version{11, 1}, []*apiv1.DiskSpec{deepDisk}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			i, _ := newHotplugInstance(t, runStatePrelaunch)
			i.version = test.version
			plan := launchPlan{Config: vmm.Config{Spec: &apiv1.VmSpec{Disks: test.disks}}, machine: &apiv1.QemuMachine{}}
			require.NoError(t, i.inspectRingSizes(t.Context(), plan))
			require.Equal(t, test.expectedSize, i.machine.MinRingSize)
		})
	}
}
