package core_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/image"
	"drainless/internal/testing/knownissue"
)

func newAttachRequest(diskName string) *apiv1.CreateVmRequest {
	spec := newSpec("vm")
	spec.Disks = []*apiv1.DiskSpec{{Name: diskName}}
	return &apiv1.CreateVmRequest{Spec: spec, Wait: true}
}

func newImportRenewal(grant *apiv1.GrantDiskResponse) *apiv1.RenewDiskGrantRequest {
	return &apiv1.RenewDiskGrantRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, ImportDataBytes: new(grant.Disk.SizeBytes)}
}

func newImportCompletion(grant *apiv1.GrantDiskResponse) *apiv1.ReleaseDiskRequest {
	return &apiv1.ReleaseDiskRequest{
		DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, IsImportComplete: true, StoreState: encodeStoreState(grant.Disk.Id, grant.GrantNumber, 7, 7, 7),
	}
}

func TestDiskCannotBeUsedUntilItsImportCompletes(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	renew, release := asQuery((*core.Core).RenewDiskGrant), asQuery((*core.Core).ReleaseDisk)
	mustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "image", SizeBytes: mebibyte, ImportDataBytes: new(uint64(0))})
	requireRefusal(c, (*core.Core).CreateVM, newAttachRequest("image"), codes.FailedPrecondition, "has not completed")
	superseded, grant := c.grantDisk("image"), c.grantDisk("image")
	requireRefusal(c, release, newImportCompletion(superseded), codes.FailedPrecondition, "has taken over")
	c.restartController(0)
	requireRefusal(c, (*core.Core).CreateVM, newAttachRequest("image"), codes.FailedPrecondition, "has not completed")
	mustCall(c, release, newImportCompletion(grant))
	mustCall(c, release, newImportCompletion(grant))
	mustCall(c, (*core.Core).CreateVM, newAttachRequest("image"))

	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	grant = c.grantDisk("image")
	require.False(t, c.getDisk("image").IsIncomplete)
	mustCall(c, renew, newImportRenewal(grant))
	requireRefusal(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"}, codes.FailedPrecondition, "has not completed")
	mustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", DeleteDisks: true})
	requireRefusal(c, renew, newImportRenewal(grant), codes.NotFound, "deleted")
}

func TestConcurrentImportsReserveTheirSpace(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	renew := asQuery((*core.Core).RenewDiskGrant)
	c.stores[0].Health.CapacityBytes = 100 * mebibyte
	c.createDisks(2)
	requireRefusal(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "large", SizeBytes: 1 << 30, ImportDataBytes: new(uint64(80 * mebibyte))}, codes.ResourceExhausted, "free space")
	mustCall(c, renew, newImportRenewal(c.grantDisk("disk-0")))
	requireRefusal(c, renew, newImportRenewal(c.grantDisk("disk-1")), codes.ResourceExhausted, "store-0")
	c.sleep(11 * time.Second)
	mustCall(c, renew, newImportRenewal(c.grantDisk("disk-1")))
}

func TestImportIsAcceptedIfEachNodeHasSpaceForItsShareOfTheIndex(t *testing.T) {
	const sizeBytes = 1 << 40
	c := newCluster(t, 1, 1, 9)
	for _, store := range c.stores {
		store.Health.CapacityBytes = 40 * mebibyte
	}
	c.sleep(3 * time.Second)
	indexBytes := image.EstimateIndexBytes(sizeBytes)
	_, err := call(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "image", SizeBytes: sizeBytes, ImportDataBytes: &indexBytes})
	// Each of the nine nodes gets a third of the segments.
	mustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "control", SizeBytes: sizeBytes, ImportDataBytes: new(indexBytes / 3)})
	knownissue.ExpectFailure(t, "import-that-fits-is-refused", err)
}

// awaitOwner makes store-0 report that it waits for the holder of grantNumber, and returns a function that gives the answer so far.
func (c *cluster) awaitOwner(diskID uint64, grantNumber uint32) (getRelease func() *nodepb.OwnerRelease) {
	var release *nodepb.OwnerRelease
	c.term.receivers[c.term.sessions["store-0"]] = func(command proto.Message) {
		for _, received := range command.(*nodepb.StoreCommand).GetReleaseOwners().GetReleases() {
			release = received
		}
	}
	c.stores[0].SendHeartbeat(&nodepb.SegmentReport{DiskId: diskID, ConfigurationVersion: 1, IsVoting: true, AwaitedGrantNumber: grantNumber})
	return func() *nodepb.OwnerRelease { return release }
}

func TestOwnerIsReleasedOnlyOnceItHasEnded(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	running := c.createVM("vm", "")
	c.waitForRedundancy()
	diskID := running.Spec.Disks[0].Id
	c.setReachable(c.hosts[0], false)
	getRelease := c.awaitOwner(diskID, running.GrantNumber)
	c.sleep(time.Minute)
	require.Nil(t, getRelease())
	c.setReachable(c.hosts[0], true)
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	c.waitUntil("the host is released", func() bool { return getRelease() != nil })

	mustCall(c, asQuery((*core.Core).ReleaseDisk), newImportCompletion(c.grantDisk("vm-0")))
	interrupted := c.grantDisk("vm-0")
	getRelease = c.awaitOwner(diskID, interrupted.GrantNumber)
	c.sleep(9 * time.Second)
	require.Nil(t, getRelease())
	c.waitUntil("the import is superseded", func() bool { return getRelease() != nil })
	require.EqualValues(t, 7, getRelease().Positions[0].LogPosition)
	requireRefusal(c, asQuery((*core.Core).RenewDiskGrant), newImportRenewal(interrupted), codes.FailedPrecondition, "not renewed")
}

func TestRecoveryNeedsAStoppedVMAndTheCodeOfItsPlan(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createVM("vm", "")
	c.waitForRedundancy()
	c.stores[0].Wipe()
	c.stores[1].Wipe()
	c.sleep(time.Second)
	requireRecoveryRefusal := func(request *apiv1.RecoverDiskRequest, text string) {
		request.Name = "vm-0"
		requireRefusal(c, (*core.Core).RecoverDisk, request, codes.FailedPrecondition, text)
	}
	requireRecoveryRefusal(&apiv1.RecoverDiskRequest{}, "stop the VM")
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true})
	requireRecoveryRefusal(&apiv1.RecoverDiskRequest{}, "and there are 1")
	c.stores[0].Start()
	c.stores[1].Start()
	c.sleep(3 * storeDeadAfter)
	requireRecoveryRefusal(&apiv1.RecoverDiskRequest{Survivors: []string{"store-0"}}, "has no data")
	requireRecoveryRefusal(&apiv1.RecoverDiskRequest{ConfirmationCode: "yes"}, "read the plan")
	plan := mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0"})
	require.Equal(t, []string{"store-2"}, plan.Segments[0].Survivors)

	// Without the survivor the same code must not confirm a plan that loses everything.
	c.stores = append(c.stores, c.world.AddStore("added", ""))
	c.stores[2].Kill()
	c.sleep(time.Second)
	requireRecoveryRefusal(&apiv1.RecoverDiskRequest{ConfirmationCode: plan.ConfirmationCode}, "read the plan")
	c.stores[2].Start()
	c.sleep(time.Second)
	require.EqualValues(t, 1, c.getSegment("vm-0").Version)

	require.True(t, mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0", ConfirmationCode: plan.ConfirmationCode}).IsApplied)
	c.waitForRedundancy()
	recovered := c.getSegment("vm-0")
	require.EqualValues(t, 1, vdisk.GetGeneration(recovered.Version))
	require.Equal(t, []any{"store-2", uint32(1)}, []any{recovered.Members[0].Store, recovered.SeedSlots})
	require.Greater(t, mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true}).GrantNumber, recovered.RecoveryGrantNumber)
}

func TestConfirmationCodeChangesOnlyWithTheSurvivorsData(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	survivor := c.stores[2]
	image := survivor.CopyImage()
	for _, s := range c.stores[:2] {
		s.Wipe()
		s.Start()
	}
	getCode := func(watermark vdisk.Version) string {
		survivor.Watermark = watermark
		c.sleep(5 * time.Second)
		plan := mustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"})
		require.Equal(t, []string{survivor.Name}, plan.Segments[0].Survivors)
		return plan.ConfirmationCode
	}
	watermark := vdisk.Version{Epoch: vdisk.NewEpoch(1, 0), Sequence: 100}
	code := getCode(watermark)
	require.Equal(t, code, getCode(vdisk.Version{Epoch: watermark.Epoch, Sequence: 101}), "the stopped owner's final watermark")
	require.NotEqual(t, code, getCode(vdisk.Version{Epoch: vdisk.NewEpoch(2, 0), Sequence: 100}), "writes of a later owner")
	survivor.Restore(image)
	survivor.Start()
	require.NotEqual(t, code, getCode(watermark), "a rollback of the survivor")
}

func TestAdoptedDiskGainsTheSegmentsOfNodesThatReturn(t *testing.T) {
	c := newCluster(t, 1, 1, 6)
	backup := maps.Clone(c.etcd)
	created := c.createDisk("disk", 128*mebibyte)
	c.waitForRedundancy()
	for _, s := range c.stores[3:] {
		s.Kill()
	}
	c.restoreEtcd(backup)
	orphans := mustCall(c, asQuery((*core.Core).ListOrphanDisks), &apiv1.ListOrphanDisksRequest{}).Disks
	require.Len(t, orphans, 1)
	requireRefusal(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: 1, Name: "found"}, codes.NotFound, "no connected store node")
	adopted := mustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: orphans[0].Id, Name: "found"})
	require.Equal(t, created.SizeBytes, adopted.SizeBytes)
	require.EqualValues(t, 1, adopted.WaitingSegmentCount)
	requireRefusal(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: created.Id, Name: "again"}, codes.AlreadyExists, `"found"`)

	c.restartController(0)
	for _, s := range c.stores[3:] {
		s.Start()
	}
	c.waitForRedundancy()
	require.Equal(t, created.Stores, c.getDisk("found").Stores)
}
