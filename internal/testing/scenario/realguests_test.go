package scenario

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRealGuestsGetAddressesAndDisks(t *testing.T) {
	planned := parseText(t, "cluster: {hosts: 2}\nvms: [{}, {vmm: QEMU}, {vmm: qemu, queues: 4, client: {pgbench: select-1}}]")
	vms := planned.BuildVMs()
	require.False(t, vms[0].IsReal())
	require.Equal(t, &Client{ConnectionCount: 32, RequestRate: 1000, DatagramRate: 1000, Heartbeat: time.Millisecond}, planned.Groups[1].Client)
	require.Contains(t, vms[1].Spec.GetQemu().KernelCommandLine, "address="+vms[1].Address.String())
	require.NotEqual(t, vms[1].Spec.Nics[0].MacAddress, vms[2].Spec.Nics[0].MacAddress)
	require.EqualValues(t, 4, vms[2].Spec.VcpuCount)
	require.Equal(t, "vm-2-root", vms[2].Spec.Disks[0].Name)
}

func TestKeysThatDoNotApplyAreErrors(t *testing.T) {
	for text, expected := range map[string]string{
		"[{client: {}}]":                                       "vms[0].client: this key does not apply without `vmm: qemu`",
		"[{vmm: qemu, prefill: true}]":                         "vms[0].prefill: this key does not apply to `vmm: qemu`",
		"[{vmm: qemu, memory: 64MiB}]":                         "vms[0].memory: this group needs at least 192 MiB",
		"[{vmm: qemu, disk_size: 4KiB}]":                       "vms[0].disk_size: this group needs at least 1.0 MiB",
		"[{vmm: qemu, queue_depth: 1}]":                        "queue_depth is 1",
		"[{vmm: qemu, iops: 5, client: {pgbench: tpcb-like}}]": "vms[0].iops: this key does not apply to a database",
		"[{vmm: qemu}]\nfaults: [{at: 1s, action: power_off, target: host/0, duration: 1s}]": "faults[0]: power_off of a host cannot",
	} {
		_, err := Parse([]byte("cluster: {hosts: 2}\nvms: " + text))
		require.ErrorContains(t, err, expected)
	}
}

func TestScenariosInSubdirectoriesLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}
