package core_test

import (
	"encoding/binary"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

func newAttachRequest(diskName string) *apiv1.CreateVmRequest {
	spec := coretest.NewSpec("vm")
	spec.Disks = []*apiv1.DiskSpec{{Name: diskName}}
	return &apiv1.CreateVmRequest{Spec: spec, Wait: true}
}

func TestDiskCannotBeUsedUntilItsImportCompletes(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	renew, release := coretest.AsQuery((*core.Core).RenewDiskGrant), coretest.AsQuery((*core.Core).ReleaseDisk)
	coretest.MustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "image", SizeBytes: coretest.Mebibyte, ImportDataBytes: new(uint64(0))})
	coretest.RequireRefusal(c, (*core.Core).CreateVM, newAttachRequest("image"), codes.FailedPrecondition, "has not completed")
	superseded, grant := c.GrantDisk("image"), c.GrantDisk("image")
	coretest.RequireRefusal(c, release, coretest.NewImportCompletion(superseded), codes.FailedPrecondition, "has taken over")
	c.RestartController(0)
	coretest.RequireRefusal(c, (*core.Core).CreateVM, newAttachRequest("image"), codes.FailedPrecondition, "has not completed")
	coretest.MustCall(c, release, coretest.NewImportCompletion(grant))
	coretest.MustCall(c, release, coretest.NewImportCompletion(grant))
	coretest.MustCall(c, (*core.Core).CreateVM, newAttachRequest("image"))

	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	grant = c.GrantDisk("image")
	require.False(t, c.GetDisk("image").IsIncomplete)
	coretest.MustCall(c, renew, coretest.NewImportRenewal(grant))
	coretest.RequireRefusal(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"}, codes.FailedPrecondition, "has not completed")
	coretest.MustCall(c, (*core.Core).DeleteVM, &apiv1.DeleteVmRequest{Name: "vm", DeleteDisks: true})
	coretest.RequireRefusal(c, renew, coretest.NewImportRenewal(grant), codes.NotFound, "deleted")
}

func TestConcurrentImportsReserveTheirSpace(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	renew := coretest.AsQuery((*core.Core).RenewDiskGrant)
	c.Stores[0].Health.CapacityBytes = 100 * coretest.Mebibyte
	c.CreateDisks(2)
	coretest.RequireRefusal(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "large", SizeBytes: 1 << 30, ImportDataBytes: new(uint64(80 * coretest.Mebibyte))}, codes.ResourceExhausted, "free space")
	coretest.MustCall(c, renew, coretest.NewImportRenewal(c.GrantDisk("disk-0")))
	coretest.RequireRefusal(c, renew, coretest.NewImportRenewal(c.GrantDisk("disk-1")), codes.ResourceExhausted, "store-0")
	c.Sleep(11 * time.Second)
	coretest.MustCall(c, renew, coretest.NewImportRenewal(c.GrantDisk("disk-1")))
}

func TestImportIsAcceptedIfEachNodeHasSpaceForItsShareOfTheIndex(t *testing.T) {
	const sizeBytes = 1 << 40
	c := coretest.NewCluster(t, 1, 1, 9)
	for _, store := range c.Stores {
		store.Health.CapacityBytes = 40 * coretest.Mebibyte
	}
	c.Sleep(3 * time.Second)
	indexBytes := vdisk.EstimateIndexBytes(sizeBytes)
	// Any node may get all of the data, but each gets only a third of the segments and of their index.
	request := &apiv1.CreateDiskRequest{Name: "image", SizeBytes: sizeBytes, ImportDataBytes: new(2 * indexBytes)}
	coretest.RequireRefusal(c, (*core.Core).CreateDisk, request, codes.ResourceExhausted, "free space")
	coretest.MustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "image", SizeBytes: sizeBytes, ImportDataBytes: &indexBytes})
	coretest.MustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "empty", SizeBytes: sizeBytes})
	importIndex := func(name string) error {
		grant := c.GrantDisk(name)
		_, err := coretest.Call(c, coretest.AsQuery((*core.Core).RenewDiskGrant), &apiv1.RenewDiskGrantRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, ImportDataBytes: &indexBytes})
		if err == nil {
			completion := coretest.NewImportCompletion(grant)
			completion.StoreState = encodeEmptyStoreState(grant)
			coretest.MustCall(c, coretest.AsQuery((*core.Core).ReleaseDisk), completion)
		}
		return err
	}
	require.NoError(t, importIndex("image"))

	for _, store := range c.Stores {
		store.Health.LiveBytes = new(uint64(25 * coretest.Mebibyte))
	}
	c.RestartController(0)
	c.Sleep(5 * time.Second)
	require.ErrorContains(t, importIndex("empty"), "would fill")
	require.NoError(t, importIndex("image"), "the nodes have its index already")
}

// encodeEmptyStoreState is coretest.EncodeStoreState without positions, for any number of segments.
func encodeEmptyStoreState(grant *apiv1.GrantDiskResponse) []byte {
	const wordBytes, headerWordCount, segmentWordCount = 8, 4, 16
	header := coretest.EncodeStoreState(grant.Disk.Id, grant.GrantNumber)[:(headerWordCount-1)*wordBytes]
	return append(binary.LittleEndian.AppendUint64(header, uint64(len(grant.Segments))), make([]byte, len(grant.Segments)*segmentWordCount*wordBytes)...)
}

// awaitOwner makes store-0 report that it waits for the holder of grantNumber, and returns a function that gives the answer so far.
func awaitOwner(c *coretest.Cluster, diskID uint64, grantNumber uint32) (getRelease func() *nodepb.OwnerRelease) {
	var release *nodepb.OwnerRelease
	c.Term.Receivers[c.Term.Sessions["store-0"]] = func(command proto.Message) {
		for _, received := range command.(*nodepb.StoreCommand).GetReleaseOwners().GetReleases() {
			release = received
		}
	}
	c.Stores[0].SendHeartbeat(&nodepb.SegmentReport{DiskId: diskID, ConfigurationVersion: 1, IsVoting: true, AwaitedGrantNumber: grantNumber})
	return func() *nodepb.OwnerRelease { return release }
}

func TestOwnerIsReleasedOnlyOnceItHasEnded(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	running := c.CreateVM("vm", "")
	c.WaitForRedundancy()
	diskID := running.Spec.Disks[0].Id
	c.SetReachable(c.Hosts[0], false)
	getRelease := awaitOwner(c, diskID, running.GrantNumber)
	c.Sleep(time.Minute)
	require.Nil(t, getRelease())
	c.SetReachable(c.Hosts[0], true)
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Wait: true})
	c.WaitUntil("the host is released", func() bool { return getRelease() != nil })

	coretest.MustCall(c, coretest.AsQuery((*core.Core).ReleaseDisk), coretest.NewImportCompletion(c.GrantDisk("vm-0")))
	interrupted := c.GrantDisk("vm-0")
	getRelease = awaitOwner(c, diskID, interrupted.GrantNumber)
	c.Sleep(9 * time.Second)
	require.Nil(t, getRelease())
	c.WaitUntil("the import is superseded", func() bool { return getRelease() != nil })
	require.EqualValues(t, 7, getRelease().Positions[0].LogPosition)
	coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).RenewDiskGrant), coretest.NewImportRenewal(interrupted), codes.FailedPrecondition, "not renewed")
}

func TestRecoveryNeedsAStoppedVMAndTheCodeOfItsPlan(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateVM("vm", "")
	c.WaitForRedundancy()
	c.Stores[0].Wipe()
	c.Stores[1].Wipe()
	c.Sleep(time.Second)
	requireRecoveryRefusal := func(request *apiv1.RecoverDiskRequest, text string) {
		request.Name = "vm-0"
		coretest.RequireRefusal(c, (*core.Core).RecoverDisk, request, codes.FailedPrecondition, text)
	}
	requireRecoveryRefusal(&apiv1.RecoverDiskRequest{}, "stop the VM")
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true})
	requireRecoveryRefusal(&apiv1.RecoverDiskRequest{}, "and there are 1")
	c.Stores[0].Start()
	c.Stores[1].Start()
	c.Sleep(3 * coretest.StoreDeadAfter)
	requireRecoveryRefusal(&apiv1.RecoverDiskRequest{Survivors: []string{"store-0"}}, "has no data")
	requireRecoveryRefusal(&apiv1.RecoverDiskRequest{ConfirmationCode: "yes"}, "read the plan")
	plan := coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0"})
	require.Equal(t, []string{"store-2"}, plan.Segments[0].Survivors)

	// Without the survivor the same code must not confirm a plan that loses everything.
	c.Stores = append(c.Stores, c.World.AddStore("added", ""))
	c.Stores[2].Kill()
	c.Sleep(time.Second)
	requireRecoveryRefusal(&apiv1.RecoverDiskRequest{ConfirmationCode: plan.ConfirmationCode}, "read the plan")
	c.Stores[2].Start()
	c.Sleep(time.Second)
	require.EqualValues(t, 1, c.GetSegment("vm-0").Version)

	require.True(t, coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "vm-0", ConfirmationCode: plan.ConfirmationCode}).IsApplied)
	c.WaitForRedundancy()
	recovered := c.GetSegment("vm-0")
	require.EqualValues(t, 1, vdisk.GetGeneration(recovered.Version))
	require.Equal(t, []any{"store-2", uint32(1)}, []any{recovered.Members[0].Store, recovered.SeedSlots})
	require.Greater(t, coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Wait: true}).GrantNumber, recovered.RecoveryGrantNumber)
}

func TestConfirmationCodeChangesOnlyWithTheSurvivorsData(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	survivor := c.Stores[2]
	image := survivor.CopyImage()
	for _, s := range c.Stores[:2] {
		s.Wipe()
		s.Start()
	}
	getCode := func(watermark vdisk.Version) string {
		survivor.Watermark = watermark
		c.Sleep(5 * time.Second)
		plan := coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"})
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
	c := coretest.NewCluster(t, 1, 1, 6)
	backup := maps.Clone(c.Etcd)
	created := c.CreateDisk("disk", 128*coretest.Mebibyte)
	c.WaitForRedundancy()
	for _, s := range c.Stores[3:] {
		s.Kill()
	}
	c.RestoreEtcd(backup)
	orphans := coretest.MustCall(c, coretest.AsQuery((*core.Core).ListOrphanDisks), &apiv1.ListOrphanDisksRequest{}).Disks
	require.Len(t, orphans, 1)
	coretest.RequireRefusal(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: 1, Name: "found"}, codes.NotFound, "no connected store node")
	adopted := coretest.MustCall(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: orphans[0].Id, Name: "found"})
	require.Equal(t, created.SizeBytes, adopted.SizeBytes)
	require.EqualValues(t, 1, adopted.WaitingSegmentCount)
	coretest.RequireRefusal(c, (*core.Core).AdoptDisk, &apiv1.AdoptDiskRequest{DiskId: created.Id, Name: "again"}, codes.AlreadyExists, `"found"`)

	c.RestartController(0)
	for _, s := range c.Stores[3:] {
		s.Start()
	}
	c.WaitForRedundancy()
	require.Equal(t, created.Stores, c.GetDisk("found").Stores)
}
