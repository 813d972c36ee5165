package core_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestCopiesOfTheDisksOfOneVMAreIndependent(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	renew, release := coretest.AsQuery((*core.Core).RenewDiskGrant), coretest.AsQuery((*core.Core).ReleaseDisk)
	spec := coretest.NewSpec("vm")
	spec.Disks = []*apiv1.DiskSpec{{Name: "first", SizeBytes: coretest.Mebibyte}, {Name: "second", SizeBytes: coretest.Mebibyte}}
	coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	imported, exported := c.GrantDisk("first"), c.GrantDisk("second")
	coretest.MustCall(c, renew, coretest.NewImportRenewal(imported))
	coretest.MustCall(c, release, coretest.NewImportCompletion(imported))

	exportRenewal := &apiv1.RenewDiskGrantRequest{DiskId: exported.Disk.Id, GrantNumber: exported.GrantNumber}
	coretest.MustCall(c, renew, exportRenewal)
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
	coretest.RequireRefusal(c, renew, exportRenewal, codes.FailedPrecondition, "has taken over")
}
