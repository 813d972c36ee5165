package core_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
)

// encodeStoreState returns the exported client state of a disk with one segment.
// Each member is in its first incarnation and boot, and its tag equals its log position.
func encodeStoreState(diskID uint64, grantNumber uint32, logPositions ...uint64) (state []byte) {
	words := []uint64{2, diskID, uint64(vdisk.NewEpoch(grantNumber, 1)), 1, 0, 0, 0, 0}
	for _, logPosition := range logPositions {
		words = append(words, 1, 1, logPosition)
	}
	for _, word := range append(words, logPositions...) {
		state = binary.LittleEndian.AppendUint64(state, word)
	}
	return state
}

func (c *cluster) grantDisk(name string) *apiv1.GrantDiskResponse {
	c.t.Helper()
	return mustCall(c, asQuery(func(leader *core.Core, request *apiv1.GrantDiskRequest) (*apiv1.GrantDiskResponse, error) {
		return leader.GrantDisk(request, "operator")
	}), &apiv1.GrantDiskRequest{Name: name})
}

func (c *cluster) releaseDisk(diskID uint64, state []byte) {
	c.t.Helper()
	mustCall(c, asQuery((*core.Core).ReleaseDisk), &apiv1.ReleaseDiskRequest{DiskId: diskID, StoreState: state})
}

// exitGuestWithState ends the guest of running. A simulated host has no store
// client, so the report with state is sent on its behalf.
func (c *cluster) exitGuestWithState(running *apiv1.Vm, state []byte) {
	c.sleep(time.Second)
	c.world.GetHost(running.Host).ExitGuest(running.Spec.Id)
	c.term.apply(func(leader *core.Core) {
		leader.HandleHostMessage(running.Host, &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: &nodepb.CopyReport{
			VmId: running.Spec.Id, GrantNumber: running.GrantNumber, HasEndedHere: true, StoreStates: [][]byte{state},
		}}})
	})
	c.sleep(time.Second)
}

func TestDelayedReleaseDoesNotReplaceALaterStoreState(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.exitGuestWithState(created, encodeStoreState(diskID, 1, 10, 10, 10))
	c.grantDisk("vm-0")
	expected := encodeStoreState(diskID, 3, 30, 30, 30)
	c.exitGuestWithState(c.startVM("vm", ""), expected)
	c.restartController(0)
	c.releaseDisk(diskID, encodeStoreState(diskID, 2, 20, 20, 20))
	require.Equal(t, expected, c.grantDisk("vm-0").MergedStoreState)
}

// The VM starts before the release arrives, and never reaches the first member.
func TestStopDoesNotReplaceALaterPositionOfAnEarlierGrant(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.exitGuestWithState(created, encodeStoreState(diskID, 1, 10, 10, 10))
	c.grantDisk("vm-0")
	running := c.startVM("vm", "")
	c.releaseDisk(diskID, encodeStoreState(diskID, 2, 20, 20, 20))
	c.exitGuestWithState(running, encodeStoreState(diskID, 3, 10, 30, 30))
	c.restartController(0)
	require.Equal(t, encodeStoreState(diskID, 3, 20, 30, 30), c.grantDisk("vm-0").MergedStoreState)
}

func TestInvalidStoreStateDoesNotReplaceAValidOne(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	expected := encodeStoreState(diskID, 1, 10, 10, 10)
	c.exitGuestWithState(created, expected)
	c.exitGuestWithState(c.startVM("vm", ""), []byte("invalid"))
	request := &apiv1.ReleaseDiskRequest{DiskId: diskID, StoreState: encodeStoreState(diskID+1, 3, 30, 30, 30)}
	requireRefusal(c, asQuery((*core.Core).ReleaseDisk), request, codes.InvalidArgument, "belongs to disk")
	require.Equal(t, expected, c.grantDisk("vm-0").MergedStoreState)
}
