package core_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

// encodeMemberState is encodeStoreState with the incarnations of the three stores, all at logPosition.
func (c *cluster) encodeMemberState(diskID uint64, grantNumber uint32, logPosition uint64) []byte {
	state := encodeStoreState(diskID, grantNumber, logPosition, logPosition, logPosition)
	for index, s := range c.stores[:vdisk.ReplicaCount] {
		binary.LittleEndian.PutUint64(state[8*(8+3*index):], s.GetIncarnation())
	}
	return state
}

func listLogPositions(diskID uint64, state []byte) (logPositions []uint64) {
	for _, position := range client.ListPositions(vdisk.ID(diskID), 1, state, 0) {
		logPositions = append(logPositions, position.Log)
	}
	return logPositions
}

func (c *cluster) releaseGrant(grant *apiv1.GrantDiskResponse, logPosition uint64) {
	c.t.Helper()
	state := c.encodeMemberState(grant.Disk.Id, grant.GrantNumber, logPosition)
	mustCall(c, asQuery((*core.Core).ReleaseDisk), &apiv1.ReleaseDiskRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, StoreState: state})
}

func TestPositionsAreExactOnlyIfTheLastUserHasLeftThem(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.exitGuestWithState(created, c.encodeMemberState(diskID, created.GrantNumber, 10))
	first := c.grantDisk("vm-0")
	require.Equal(t, []uint64{10, 10, 10}, listLogPositions(diskID, first.ExactStoreState))

	// The first import has not left its state when the next one starts.
	second := c.grantDisk("vm-0")
	require.Empty(t, listLogPositions(diskID, second.ExactStoreState))
	require.Equal(t, []uint64{10, 10, 10}, listLogPositions(diskID, second.MergedStoreState))

	c.releaseGrant(first, 20)
	third := c.grantDisk("vm-0")
	require.Empty(t, listLogPositions(diskID, third.ExactStoreState))

	c.releaseGrant(third, 40)
	c.releaseGrant(second, 30)
	require.Equal(t, []uint64{40, 40, 40}, listLogPositions(diskID, c.grantDisk("vm-0").ExactStoreState))
}

func TestMergeKeepsThePositionOfTheCurrentIncarnation(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.exitGuestWithState(created, c.encodeMemberState(diskID, 1, 10))
	// A later user has reached none of the current members.
	c.releaseDisk(diskID, encodeStoreState(diskID, 2, 5, 5, 5))
	require.Equal(t, []uint64{10, 10, 10}, listLogPositions(diskID, c.grantDisk("vm-0").MergedStoreState))
}

func TestPositionsOfADiscardedCopyAreKept(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.exitGuestWithState(created, c.encodeMemberState(diskID, created.GrantNumber, 10))
	report := &nodepb.CopyReport{VmId: created.Spec.Id, GrantNumber: created.GrantNumber, StoreStates: [][]byte{c.encodeMemberState(diskID, created.GrantNumber, 20)}}
	c.term.apply(func(leader *core.Core) {
		leader.HandleHostMessage(created.Host, &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
	})
	c.sleep(time.Second)
	require.Equal(t, []uint64{20, 20, 20}, listLogPositions(diskID, c.grantDisk("vm-0").MergedStoreState))
}

func TestPositionsStayExactAcrossGrantsThatDoNotUseTheDisk(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	spec := newSpec("vm")
	spec.Disks = append(spec.Disks, proto.CloneOf(spec.Disks[0]))
	created := mustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	diskID := created.Spec.Disks[0].Id
	c.exitGuestWithState(created, c.encodeMemberState(diskID, created.GrantNumber, 10))
	c.grantDisk("vm-1")
	require.Equal(t, []uint64{10, 10, 10}, listLogPositions(diskID, c.grantDisk("vm-0").ExactStoreState))
}

// startAndDropCommand leaves a start of "vm" whose StartCopy does not reach the host, and returns its assignment.
func (c *cluster) startAndDropCommand(hostName string) (assignment *nodepb.Assignment) {
	session := c.term.sessions[hostName]
	receive := c.term.receivers[session]
	c.term.receivers[session] = func(command proto.Message) {
		if start := command.(*nodepb.HostCommand).GetStart(); start != nil {
			assignment = start.Assignment
		} else {
			receive(command)
		}
	}
	mustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.waitUntil("the start is sent", func() bool { return assignment != nil })
	return assignment
}

func TestPositionsStayExactAcrossAStoppedStart(t *testing.T) {
	for _, hasLostHost := range []bool{false, true} {
		c := newCluster(t, 1, 1, 3)
		created := c.createVM("vm", "")
		diskID := created.Spec.Disks[0].Id
		c.exitGuestWithState(created, c.encodeMemberState(diskID, created.GrantNumber, 10))
		c.startAndDropCommand(created.Host)
		expected := []uint64{10, 10, 10}
		if hasLostHost {
			c.confirmRunningHostDown(c.hosts[0])
			expected = nil
		}
		mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true})
		require.Equal(t, expected, listLogPositions(diskID, c.grantDisk("vm-0").ExactStoreState))
	}
}

func TestPositionsOfACopyThatEndsBeforeItsFirstReportAreKept(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	created := c.createVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.exitGuestWithState(created, c.encodeMemberState(diskID, created.GrantNumber, 10))
	assignment := c.startAndDropCommand(created.Host)
	report := &nodepb.CopyReport{
		VmId: created.Spec.Id, GrantNumber: assignment.GrantNumber, AttemptId: assignment.AttemptId, HasEndedHere: true,
		StoreStates: [][]byte{c.encodeMemberState(diskID, assignment.GrantNumber, 20)},
	}
	c.term.apply(func(leader *core.Core) {
		leader.HandleHostMessage(created.Host, &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
	})
	mustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true})
	require.Equal(t, []uint64{20, 20, 20}, listLogPositions(diskID, c.grantDisk("vm-0").ExactStoreState))
}
