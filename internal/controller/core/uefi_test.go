package core_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/record"
)

func createUEFIVM(c *coretest.Cluster, diskCount int) *apiv1.VmSpec {
	spec := coretest.NewSpec("vm")
	spec.Vmm = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{Firmware: apiv1.Firmware_FIRMWARE_UEFI}}
	spec.UefiVariablesDisk, spec.Disks = &apiv1.DiskSpec{Id: 1, Name: "ignored"}, nil
	for range diskCount {
		spec.Disks = append(spec.Disks, &apiv1.DiskSpec{SizeBytes: 4096, QueueCount: 1})
	}
	return coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Host: "host-0", Wait: true}).Spec
}

func listDisksWithPrefix(c *coretest.Cluster, prefix string) []*apiv1.Disk {
	return coretest.Read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{NamePrefix: prefix}).Disks
}

func findOnlyVMRecord(c *coretest.Cluster) *record.Vm {
	for _, value := range c.DecodeRecords() {
		if vm, isVM := value.(*record.Vm); isVM {
			return vm
		}
	}
	return nil
}

func TestVariablesDiskIsHiddenAndEndsWithItsVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	backup := maps.Clone(c.Etcd)
	spec := createUEFIVM(c, 16)
	require.Equal(t, "vm/uefi-variables", spec.UefiVariablesDisk.Name)

	t.Log("the VM is adopted with it")
	c.RestoreEtcd(backup)
	c.WaitUntil("the VM has a record", func() bool { return findOnlyVMRecord(c) != nil })
	c.WaitForRedundancy()
	require.Equal(t, spec.String(), c.GetVM("vm").Spec.String())
	require.Len(t, listDisksWithPrefix(c, "vm"), 16)
	require.Len(t, listDisksWithPrefix(c, "vm/"), 1)
	coretest.RequireRefusal(c, (*core.Core).DeleteDisk, &apiv1.DeleteDiskRequest{Name: "vm/uefi-variables"}, codes.FailedPrecondition, "is attached")

	c.Stores[0].Kill()
	c.WaitUntil("the degraded disk is listed", func() bool { return len(listDisksWithPrefix(c, "")) == 17 })
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", Force: true})
	require.Len(t, listDisksWithPrefix(c, ""), 16)

	t.Log("a new VM is refused while its disk cannot be created")
	spec.Disks = []*apiv1.DiskSpec{{Name: "vm-0"}}
	coretest.RequireRefusal(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec}, codes.ResourceExhausted, "store")
}

func TestVariablesOfARecordMoveToADiskThatARestoreKeeps(t *testing.T) {
	for name, issueGrant := range map[string]func(*coretest.Cluster){
		"migration": func(c *coretest.Cluster) {
			coretest.MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: "vm", Wait: true})
		},
		"cold start": func(c *coretest.Cluster) {
			coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
			coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 2, 3)
			c.CreateVM("vm", "host-0")
			vm := findOnlyVMRecord(c)
			vm.Spec.Vmm, vm.UefiVariables = &apiv1.VmSpec_Qemu{Qemu: &apiv1.QemuSpec{Firmware: apiv1.Firmware_FIRMWARE_UEFI}}, []byte("variables")
			change := record.Encode(vm)
			backup := maps.Clone(c.Etcd)
			backup[change.Key] = change.Value
			c.RestoreEtcd(maps.Clone(backup))
			c.Sleep(time.Minute)
			require.NotEmpty(t, findOnlyVMRecord(c).UefiVariables, "the running copy has no disk")

			issueGrant(c)
			c.WaitUntil("the record has no variables", func() bool { return len(findOnlyVMRecord(c).UefiVariables) == 0 })
			expected := c.GetVM("vm").Spec.UefiVariablesDisk
			require.NotNil(t, expected)
			firstGrantNumber := c.GetVM("vm").GrantNumber
			require.Equal(t, firstGrantNumber, findOnlyVMRecord(c).VariablesDiskGrantNumber)

			c.RestoreEtcd(backup)
			c.Sleep(time.Minute)
			require.Equal(t, firstGrantNumber, findOnlyVMRecord(c).VariablesDiskGrantNumber)
			require.Empty(t, findOnlyVMRecord(c).UefiVariables)
			issueGrant(c)
			require.Equal(t, expected.String(), c.GetVM("vm").Spec.UefiVariablesDisk.String())
			require.Empty(t, coretest.Read(c, (*core.Core).ListOrphanDisks, &apiv1.ListOrphanDisksRequest{}).Disks)
		})
	}
}
