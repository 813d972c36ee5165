package core_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
)

func TestCopiesOfTheDisksOfOneVMAreIndependent(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	renew, release := asQuery((*core.Core).RenewDiskGrant), asQuery((*core.Core).ReleaseDisk)
	spec := newSpec("vm")
	spec.Disks = []*apiv1.DiskSpec{{Name: "first", SizeBytes: mebibyte}, {Name: "second", SizeBytes: mebibyte}}
	mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	imported, exported := c.grantDisk("first"), c.grantDisk("second")
	mustCall(c, renew, newImportRenewal(imported))
	mustCall(c, release, newImportCompletion(imported))

	exportRenewal := &apiv1.RenewDiskGrantRequest{DiskId: exported.Disk.Id, GrantNumber: exported.GrantNumber}
	mustCall(c, renew, exportRenewal)
	mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true})
	requireRefusal(c, renew, exportRenewal, codes.FailedPrecondition, "has taken over")
}
