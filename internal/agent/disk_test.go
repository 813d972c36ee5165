package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/inflight"
)

// measureStartDeferral starts a disk with a large replay during another VM's pause.
func measureStartDeferral(t *testing.T, spec *apiv1.VmSpec) time.Duration {
	const queueSize = 2 * maxUndeferredReplay
	d := &disk{owner: &vmCopy{ctx: t.Context(), vm: &vm{agent: &agent{}}, assignment: &nodepb.Assignment{Spec: spec}}}
	logBytes := make([]byte, blk.GetLogBytes(1, queueSize))
	log, err := inflight.Open(logBytes, 1, queueSize)
	require.NoError(t, err)
	log.GetQueue(0).Initialize(inflight.Ring{Size: queueSize}, 0)
	for head := range uint16(queueSize) {
		log.GetQueue(0).Mark(head, uint64(head))
	}
	d.device, err = blk.New(blk.Config{SizeBytes: 1 << 20, QueueCount: 1, QueueSize: queueSize, Log: logBytes, Storage: d})
	require.NoError(t, err)

	defer d.owner.vm.agent.priority.beginPause()()
	startTime := time.Now()
	_, err = d.Start(vdisk.StartReplay, nil)
	require.ErrorIs(t, err, errNotRunnable)
	return time.Since(startTime)
}

// QEMU starts its disks inside its own pause.
func TestLargeReplayWaitsForPausesUnlessItsGuestIsQEMU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, maxDeferral, measureStartDeferral(t, &apiv1.VmSpec{Vmm: &apiv1.VmSpec_Standin{Standin: &apiv1.StandinSpec{}}}))
		require.Zero(t, measureStartDeferral(t, &apiv1.VmSpec{Vmm: &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{}}}))
	})
}

func TestNoDiskStartsOnceTheCopyIsKnownNeverToHaveStartedOne(t *testing.T) {
	var unstarted, started vmCopy
	require.False(t, unstarted.permitDiskStart())
	unstarted.isRunnable.Store(true)
	require.True(t, unstarted.forbidDiskStarts())
	require.False(t, unstarted.permitDiskStart())

	started.isRunnable.Store(true)
	require.True(t, started.permitDiskStart())
	require.False(t, started.forbidDiskStarts())
}
