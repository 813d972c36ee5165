package core_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
)

// encodeMemberState is encodeStoreState with the incarnations of the three stores, all at logPosition.
func encodeMemberState(c *coretest.Cluster, diskID uint64, grantNumber uint32, logPosition uint64) []byte {
	state := coretest.EncodeStoreState(diskID, grantNumber, logPosition, logPosition, logPosition)
	for index, s := range c.Stores[:vdisk.ReplicaCount] {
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

func releaseGrant(c *coretest.Cluster, grant *apiv1.GrantDiskResponse, logPosition uint64) {
	c.T.Helper()
	state := encodeMemberState(c, grant.Disk.Id, grant.GrantNumber, logPosition)
	coretest.MustCall(c, coretest.AsQuery((*core.Core).ReleaseDisk), &apiv1.ReleaseDiskRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, StoreState: state})
}

func TestPositionsAreExactOnlyIfTheLastUserHasLeftThem(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	created := c.CreateVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.ExitGuestWithState(created, encodeMemberState(c, diskID, created.GrantNumber, 10))
	first := c.GrantDisk("vm-0")
	require.Equal(t, []uint64{10, 10, 10}, listLogPositions(diskID, first.ExactStoreState))

	// The first import has not left its state when the next one starts.
	second := c.GrantDisk("vm-0")
	require.Empty(t, listLogPositions(diskID, second.ExactStoreState))
	require.Equal(t, []uint64{10, 10, 10}, listLogPositions(diskID, second.MergedStoreState))

	releaseGrant(c, first, 20)
	third := c.GrantDisk("vm-0")
	require.Empty(t, listLogPositions(diskID, third.ExactStoreState))

	releaseGrant(c, third, 40)
	releaseGrant(c, second, 30)
	require.Equal(t, []uint64{40, 40, 40}, listLogPositions(diskID, c.GrantDisk("vm-0").ExactStoreState))
}

func TestMergedPositionsOfAnEarlyReleaseAreNotExact(t *testing.T) {
	for _, wasLoadedByRelease4 := range []bool{false, true} {
		c := coretest.NewCluster(t, 1, 1, 3)
		created := c.CreateVM("vm", "")
		diskID := created.Spec.Disks[0].Id
		c.ExitGuestWithState(created, encodeMemberState(c, diskID, created.GrantNumber, 10))
		coretest.RestartWithEditedRecords(c, func(stored *record.Disk) {
			stored.ExactStoreState, stored.IsStoreStateExact, stored.ExactGrantNumber, stored.ExactVersions = nil, false, 0, nil
			if wasLoadedByRelease4 {
				stored.ExactStoreState, stored.ExactGrantNumber = stored.StoreState, created.GrantNumber
			}
		})
		grant := c.GrantDisk("vm-0")
		require.Empty(t, listLogPositions(diskID, grant.ExactStoreState))
		require.Equal(t, []uint64{10, 10, 10}, listLogPositions(diskID, grant.MergedStoreState))
	}
}

func TestMergeKeepsThePositionOfTheCurrentIncarnation(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	created := c.CreateVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.ExitGuestWithState(created, encodeMemberState(c, diskID, 1, 10))
	// A later user has reached none of the current members.
	c.ReleaseDisk(diskID, coretest.EncodeStoreState(diskID, 2, 5, 5, 5))
	require.Equal(t, []uint64{10, 10, 10}, listLogPositions(diskID, c.GrantDisk("vm-0").MergedStoreState))
}

func TestPositionsOfADiscardedCopyAreKept(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	created := c.CreateVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.ExitGuestWithState(created, encodeMemberState(c, diskID, created.GrantNumber, 10))
	report := &nodepb.CopyReport{VmId: created.Spec.Id, GrantNumber: created.GrantNumber, StoreStates: [][]byte{encodeMemberState(c, diskID, created.GrantNumber, 20)}}
	c.Term.Apply(func(leader *core.Core) {
		leader.HandleHostMessage(created.Host, &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
	})
	c.Sleep(time.Second)
	require.Equal(t, []uint64{20, 20, 20}, listLogPositions(diskID, c.GrantDisk("vm-0").MergedStoreState))
}

func TestPositionsStayExactAcrossGrantsThatDoNotUseTheDisk(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	spec := coretest.NewSpec("vm")
	spec.Disks = append(spec.Disks, proto.CloneOf(spec.Disks[0]))
	created := coretest.MustCall(c, (*core.Core).CreateVM, &apiv1.CreateVmRequest{Spec: spec, Wait: true})
	diskID := created.Spec.Disks[0].Id
	c.ExitGuestWithState(created, encodeMemberState(c, diskID, created.GrantNumber, 10))
	c.GrantDisk("vm-1")
	require.Equal(t, []uint64{10, 10, 10}, listLogPositions(diskID, c.GrantDisk("vm-0").ExactStoreState))
}

// startAndDropCommand leaves a start of "vm" whose StartCopy does not reach the host, and returns its assignment.
func startAndDropCommand(c *coretest.Cluster, hostName string) (assignment *nodepb.Assignment) {
	session := c.Term.Sessions[hostName]
	receive := c.Term.Receivers[session]
	c.Term.Receivers[session] = func(command proto.Message) {
		if start := command.(*nodepb.HostCommand).GetStart(); start != nil {
			assignment = start.Assignment
		} else {
			receive(command)
		}
	}
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm"})
	c.WaitUntil("the start is sent", func() bool { return assignment != nil })
	return assignment
}

func TestPositionsStayExactAcrossAStoppedStart(t *testing.T) {
	for _, hasLostHost := range []bool{false, true} {
		c := coretest.NewCluster(t, 1, 1, 3)
		created := c.CreateVM("vm", "")
		diskID := created.Spec.Disks[0].Id
		c.ExitGuestWithState(created, encodeMemberState(c, diskID, created.GrantNumber, 10))
		startAndDropCommand(c, created.Host)
		expected := []uint64{10, 10, 10}
		if hasLostHost {
			c.ConfirmRunningHostDown(c.Hosts[0])
			expected = nil
		}
		coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true})
		require.Equal(t, expected, listLogPositions(diskID, c.GrantDisk("vm-0").ExactStoreState))
	}
}

func TestPositionsOfACopyThatEndsBeforeItsFirstReportAreKept(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	created := c.CreateVM("vm", "")
	diskID := created.Spec.Disks[0].Id
	c.ExitGuestWithState(created, encodeMemberState(c, diskID, created.GrantNumber, 10))
	assignment := startAndDropCommand(c, created.Host)
	report := &nodepb.CopyReport{
		VmId: created.Spec.Id, GrantNumber: assignment.GrantNumber, AttemptId: assignment.AttemptId, HasEndedHere: true,
		StoreStates: [][]byte{encodeMemberState(c, diskID, assignment.GrantNumber, 20)},
	}
	c.Term.Apply(func(leader *core.Core) {
		leader.HandleHostMessage(created.Host, &nodepb.HostMessage{Body: &nodepb.HostMessage_Copy{Copy: report}})
	})
	coretest.MustCall(c, (*core.Core).StopVM, &apiv1.StopVmRequest{Name: "vm", Force: true, Wait: true})
	require.Equal(t, []uint64{20, 20, 20}, listLogPositions(diskID, c.GrantDisk("vm-0").ExactStoreState))
}
