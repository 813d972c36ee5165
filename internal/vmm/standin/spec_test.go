package standin

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestValidateSpecNamesTheField(t *testing.T) {
	require.NoError(t, ValidateSpec(newTestSpec()))
	require.NoError(t, ValidateSpec(newStormSpec()))
	require.Error(t, ValidateSpec(nil))
	for _, test := range []struct {
		field string
		edit  func(*apiv1.VmSpec)
	}{
		{"vmm", func(s *apiv1.VmSpec) { s.Vmm = nil }},
		{"memory", func(s *apiv1.VmSpec) { s.MemoryBytes++ }},
		{"memory", func(s *apiv1.VmSpec) { s.MemoryBytes = 256 * kibibyte }},
		{"memory", func(s *apiv1.VmSpec) { s.MemoryBytes, s.GetStandin().BlockSizes[0].SizeBytes = mebibyte, mebibyte }},
		{"disks", func(s *apiv1.VmSpec) { s.Disks = nil }},
		{"disk_size", func(s *apiv1.VmSpec) { s.Disks[1].SizeBytes += 512 }},
		{"disk_size", func(s *apiv1.VmSpec) { s.Disks[1].SizeBytes = 8 * kibibyte }},
		{"queues", func(s *apiv1.VmSpec) { s.Disks[1].QueueCount = 0 }},
		{"queue_depth", func(s *apiv1.VmSpec) { s.Disks[0].QueueDepth = 1025 }},
		{"dirty_rate", func(s *apiv1.VmSpec) { s.GetStandin().DirtyBytesPerSecond = math.MaxUint64 }},
		{"iops", func(s *apiv1.VmSpec) { s.GetStandin().Iops = math.NaN() }},
		{"flush_ratio", func(s *apiv1.VmSpec) { s.GetStandin().FlushRatio = -0.1 }},
		{"read_ratio", func(s *apiv1.VmSpec) { s.GetStandin().ReadRatio = 1.1 }},
		{"access", func(s *apiv1.VmSpec) { s.GetStandin().ZipfSkew = 0 }},
		{"access", func(s *apiv1.VmSpec) { s.GetStandin().AccessPattern = 99 }},
		{"block_sizes", func(s *apiv1.VmSpec) { s.GetStandin().BlockSizes[0].SizeBytes = 512 }},
		{"block_sizes", func(s *apiv1.VmSpec) { s.GetStandin().BlockSizes[0].Weight = math.Inf(1) }},
		{"block_sizes", func(s *apiv1.VmSpec) { s.GetStandin().BlockSizes = []*apiv1.BlockSizeWeight{{SizeBytes: 4096}} }},
		{"burst", func(s *apiv1.VmSpec) { s.GetStandin().Burst = &apiv1.Burst{EveryNs: 1, LengthNs: 2, Factor: 2} }},
		{"burst", func(s *apiv1.VmSpec) { s.GetStandin().Burst = &apiv1.Burst{EveryNs: 2, LengthNs: 1} }},
	} {
		vmSpec := newTestSpec()
		test.edit(vmSpec)
		var specErr *SpecError
		require.ErrorAs(t, ValidateSpec(vmSpec), &specErr, test.field)
		require.Equal(t, test.field, specErr.Field, specErr.Reason)
	}
}
