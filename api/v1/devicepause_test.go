package apiv1

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDevicePauseRefusesOnlyLargeQEMUVMs(t *testing.T) {
	for _, testCase := range []struct {
		diskCount  int
		queueCount uint32
		maxPause   time.Duration
		isRefused  bool
	}{
		{1, 8, time.Nanosecond, false},
		{8, 8, 0, false},
		{1, 256, 0, false},
		{16, 8, 80 * time.Millisecond, true},
		{16, 8, 400 * time.Millisecond, false},
		{8, 32, 80 * time.Millisecond, true},
		{16, 256, time.Second, true},
	} {
		spec := &VmSpec{Disks: slices.Repeat([]*DiskSpec{{QueueCount: testCase.queueCount}}, testCase.diskCount)}
		require.NoError(t, spec.CheckDevicePause(testCase.maxPause), "another VMM")
		spec.Vmm = &VmSpec_Qemu{Qemu: &QemuSpec{}}
		require.Equal(t, testCase.isRefused, spec.CheckDevicePause(testCase.maxPause) != nil, "%+v", testCase)
	}
}
