package coretest

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

// NewImportRenewal returns the request that renews grant.
func NewImportRenewal(grant *apiv1.GrantDiskResponse) *apiv1.RenewDiskGrantRequest {
	return &apiv1.RenewDiskGrantRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, ImportDataBytes: new(grant.Disk.SizeBytes)}
}

// NewImportCompletion returns the request that ends the import under grant successfully.
func NewImportCompletion(grant *apiv1.GrantDiskResponse) *apiv1.ReleaseDiskRequest {
	return &apiv1.ReleaseDiskRequest{
		DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, IsImportComplete: true, StoreState: EncodeStoreState(grant.Disk.Id, grant.GrantNumber, 7, 7, 7),
	}
}

// EncodeStoreState returns the exported client state of a disk with one segment.
// Each member is in its first incarnation and boot, and its tag equals its log position.
func EncodeStoreState(diskID uint64, grantNumber uint32, logPositions ...uint64) (state []byte) {
	words := []uint64{2, diskID, uint64(vdisk.NewEpoch(grantNumber, 1)), 1, 0, 0, 0, 0}
	for _, logPosition := range logPositions {
		words = append(words, 1, 1, logPosition)
	}
	for _, word := range append(words, logPositions...) {
		state = binary.LittleEndian.AppendUint64(state, word)
	}
	return state
}

// GrantDisk returns an operator's grant of the disk.
func (c *Cluster) GrantDisk(name string) *apiv1.GrantDiskResponse {
	c.T.Helper()
	return MustCall(c, AsQuery(func(leader *core.Core, request *apiv1.GrantDiskRequest) (*apiv1.GrantDiskResponse, error) {
		return leader.GrantDisk(request, "operator")
	}), &apiv1.GrantDiskRequest{Name: name})
}

// ReleaseDisk ends an operator's grant with the store client's final state.
func (c *Cluster) ReleaseDisk(diskID uint64, state []byte) {
	c.T.Helper()
	MustCall(c, AsQuery((*core.Core).ReleaseDisk), &apiv1.ReleaseDiskRequest{DiskId: diskID, StoreState: state})
}

// ExitGuestWithState ends the guest of running. A simulated host has no store
// client, so the report with state is sent on its behalf.
func (c *Cluster) ExitGuestWithState(running *apiv1.Vm, state []byte) {
	c.Sleep(time.Second)
	c.World.GetHost(running.Host).ExitGuest(running.Spec.Id)
	c.Term.Apply(func(leader *core.Core) {
		leader.HandleHostMessage(running.Host, &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: &nodepb.CopyReport{
			VmId: running.Spec.Id, GrantNumber: running.GrantNumber, HasEndedHere: true, StoreStates: [][]byte{state},
		}}})
	})
	c.Sleep(time.Second)
}

// GetDisk returns the first disk whose name starts with name.
func (c *Cluster) GetDisk(name string) *apiv1.Disk {
	return Read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{NamePrefix: name}).Disks[0]
}

// GetSegment returns the committed record of a disk's first segment.
func (c *Cluster) GetSegment(diskName string) *record.Segment {
	value, err := record.Decode("disk/"+diskName, c.Etcd["disk/"+diskName])
	require.NoError(c.T, err)
	return value.(*record.Disk).Segments[0]
}

// DisconnectStore ends the node's session. It reconnects unless it is unreachable.
func (c *Cluster) DisconnectStore(s *simhost.Store) {
	c.Term.endSession(s.Name)
	c.Term.Apply(func(leader *core.Core) { leader.DisconnectStore(s.Name) })
}

// StartMove returns once store-3 is the learner that replaces store-0 in disk-0.
func (c *Cluster) StartMove() {
	MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-0"})
	c.WaitUntil("the learner has the configuration", func() bool { return c.Stores[3].GetReplicaCount() == 1 })
}

// WaitForRemoval waits until the store node is removed and empty.
func (c *Cluster) WaitForRemoval(name string) {
	c.T.Helper()
	c.WaitUntil(name+" is removed", func() bool { return c.GetStore(name).State == apiv1.StoreState_STORE_STATE_REMOVED })
}

// GetStore returns the first store node whose name starts with name.
func (c *Cluster) GetStore(name string) *apiv1.Store {
	return Read(c, (*core.Core).ListStores, &apiv1.ListStoresRequest{NamePrefix: name}).Stores[0]
}

// CreateDisk runs `disk create`.
func (c *Cluster) CreateDisk(name string, sizeBytes uint64) *apiv1.Disk {
	c.T.Helper()
	return MustCall(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: name, SizeBytes: sizeBytes})
}

// CreateDisks creates disk-0 and the following count-1 disks.
func (c *Cluster) CreateDisks(count int) {
	c.T.Helper()
	for index := range count {
		c.CreateDisk(fmt.Sprintf("disk-%d", index), 64*Mebibyte)
	}
	c.WaitForRedundancy()
}
