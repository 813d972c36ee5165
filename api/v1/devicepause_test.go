package apiv1

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDevicePauseRefusesOnlyLargeQEMUVMs(t *testing.T) {
	const defaultMaxPause = 80 * time.Millisecond
	for _, testCase := range []struct {
		vcpuCount                  uint32
		diskCount                  int
		queueCount                 uint32
		maxPause                   time.Duration
		isRefused, explainsTimeout bool
	}{
		{1, 1, 8, time.Nanosecond, false, false},
		{8, 8, 8, 0, false, false},
		{64, 1, 8, defaultMaxPause, false, false},
		{1, 1, 256, 0, false, true},
		{8, 16, 8, defaultMaxPause, false, true},
		{8, 16, 8, 400 * time.Millisecond, false, false},
		{32, 8, 32, defaultMaxPause, false, true},
		{128, 8, 32, defaultMaxPause, true, true},
		{224, 1, 8, defaultMaxPause, true, true},
		{224, 1, 8, 500 * time.Millisecond, false, false},
		{1, 8, 64, defaultMaxPause, true, true},
		{1, 16, 256, time.Second, true, true},
	} {
		spec := &VmSpec{VcpuCount: testCase.vcpuCount, Disks: slices.Repeat([]*DiskSpec{{QueueCount: testCase.queueCount}}, testCase.diskCount)}
		require.NoError(t, spec.CheckDevicePause(testCase.maxPause), "another VMM")
		require.NoError(t, spec.ExplainMissedDeadline(testCase.maxPause), "another VMM")
		spec.Vmm = &VmSpec_Qemu{Qemu: &QemuSpec{}}
		require.Equal(t, testCase.isRefused, spec.CheckDevicePause(testCase.maxPause) != nil, "%+v", testCase)
		require.Equal(t, testCase.explainsTimeout, spec.ExplainMissedDeadline(testCase.maxPause) != nil, "%+v", testCase)
	}
}
