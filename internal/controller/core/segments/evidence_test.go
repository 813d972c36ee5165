package segments_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/controller/core/grants"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/testing/simhost"
)

// editReports makes a store report all its replicas again, changed by edit.
func editReports(c *coretest.Cluster, s *simhost.Store, edit func(*nodepb.SegmentReport)) {
	s.EditReport = edit
	c.DisconnectStore(s)
	c.Sleep(time.Second)
}

func TestLearnerThatTheHostDoesNotReachReplacesOnlyAVoterThatIsGone(t *testing.T) {
	for name, hideLearner := range map[string]func(*coretest.Cluster){
		"reported by the host": func(c *coretest.Cluster) { c.Stores[1].StoreWithoutHost = "store-3" },
		"not yet contacted": func(c *coretest.Cluster) {
			c.Stores[1].EditReport = func(report *nodepb.SegmentReport) { report.ActiveGrantNumber = 1 }
			c.Stores[3].EditReport = func(report *nodepb.SegmentReport) { report.IsAwaitingOwner = !report.IsVoting }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := coretest.NewCluster(t, 1, 1, 3)
			c.CreateVM("vm", "host-0")
			c.AddStores(1)
			hideLearner(c)
			c.StartMove()
			c.Sleep(10 * time.Second)
			coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-2"), codes.FailedPrecondition, "the disk's host")
			c.Sleep(2 * time.Minute)
			require.Equal(t, "store-0", c.GetSegment("vm-0").Members[0].Store)
			require.Greater(t, c.GetSegment("vm-0").Version, uint32(3), "the move is abandoned and tried again")
			c.Stores[0].Kill()
			c.WaitUntil("the learner is promoted", func() bool { return c.GetSegment("vm-0").Members[0].Store == "store-3" })
		})
	}
}

func TestTwoVotersNeverEndUpInMaintenanceThroughAMove(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		for delay := time.Duration(0); delay < 12*coretest.NetworkLatency; delay += coretest.NetworkLatency / 2 {
			c := coretest.NewCluster(t, 1, 1, 3)
			c.CreateDisks(1)
			c.AddStores(1)
			coretest.MustCall(c, (*core.Core).SetStoreMaintenance, coretest.NewMaintenanceRequest("store-0"))
			coretest.MustCall(c, (*core.Core).RemoveStore, &apiv1.RemoveStoreRequest{Name: "store-1"})
			c.Sleep(delay)
			request := coretest.NewMaintenanceRequest("store-3")
			if request.Force = isForced; !isForced {
				coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, request, codes.FailedPrecondition, "needs store node store-3")
				continue
			}
			coretest.MustCall(c, (*core.Core).SetStoreMaintenance, request)
			c.Sleep(5 * time.Second)
			require.Equal(t, []string{"store-0", "store-1", "store-2"}, c.GetDisk("disk-0").Stores, delay)
		}
	}
}

func TestMaintenanceWaitsUntilThePeersHaveHeardFromTheirHosts(t *testing.T) {
	for _, isCut := range []bool{false, true} {
		c := coretest.NewCluster(t, 1, 1, 3)
		c.CreateVM("vm", "host-0")
		c.Stores[0].Health.EvidenceAgeNs = uint64(time.Minute)
		c.Sleep(2 * time.Second)
		c.World.Schedule(7*time.Second, func() {
			if isCut {
				c.Stores[2].SendHeartbeat(&nodepb.SegmentReport{DiskId: c.GetDisk("vm-0").Id, ConfigurationVersion: 1, IsVoting: true, MembersWithoutHost: 1})
			} else {
				c.Stores[0].Health.EvidenceAgeNs = uint64(time.Second)
			}
		})
		request := coretest.NewMaintenanceRequest("store-1")
		if isCut {
			coretest.RequireRefusal(c, (*core.Core).SetStoreMaintenance, request, codes.FailedPrecondition, "store-0 is unreachable from the disk's host")
		} else {
			require.NotZero(t, coretest.MustCall(c, (*core.Core).SetStoreMaintenance, request).MaintenanceEndUnixNs)
		}
	}
}

func TestNewLeaderGrantsNoMaintenanceBeforeThePeersFirstHeartbeats(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	c.Stores[0].Health.EvidenceAgeNs = uint64(time.Minute)
	c.RestartController(0)
	for c.Term == nil || c.Term.Core == nil || c.Term.Core.GetClusterStatus().DegradedSegmentCount > 0 {
		c.Sleep(coretest.NetworkLatency)
	}
	c.Term.Apply(func(leader *core.Core) {
		query, err := leader.SetStoreMaintenance(coretest.NewMaintenanceRequest("store-1"))
		require.NoError(t, err)
		_, isReady, _ := query.Poll()
		require.False(t, isReady)
	})
}

func TestPermitWaitsUntilThePeersHaveEvidenceFromAfterTheDrain(t *testing.T) {
	for name, requestPermit := range map[string]func(*coretest.Cluster){
		"drain": func(c *coretest.Cluster) { c.DrainHosts(1, "host-1") },
		"wave": func(c *coretest.Cluster) {
			policy := coretest.NewHookPolicy(1)
			policy.StallTimeoutNs = int64(5 * time.Second)
			c.StartWave(policy, "host-1")
		},
	} {
		for _, isCut := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, is cut: %t", name, isCut), func(t *testing.T) {
				c := coretest.NewSharedCluster(t, 1, 4, 3)
				c.CreateVM("vm", "host-3")
				c.Stores[0].Health.EvidenceAgeNs = uint64(time.Minute)
				c.Sleep(2 * time.Second)
				requestPermit(c)
				c.Sleep(10 * time.Second)
				require.Empty(t, c.ListSafeHosts())
				if isCut {
					c.Stores[2].SendHeartbeat(&nodepb.SegmentReport{DiskId: c.GetDisk("vm-0").Id, ConfigurationVersion: 1, IsVoting: true, MembersWithoutHost: 1})
				}
				c.Stores[0].Health.EvidenceAgeNs = uint64(time.Second)
				c.Sleep(3 * time.Second)
				require.Equal(t, !isCut, c.GetHost("host-1").IsSafeToReboot)
			})
		}
	}
}

func TestSegmentWithAnUnreadableChunkAndOneIntactVoterCanBeRecovered(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	for damagedCount, s := range c.Stores[:2] {
		editReports(c, s, func(report *nodepb.SegmentReport) { report.IsBehind, report.HasUnreadableChunks = true, true })
		plan := coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"})
		require.Len(t, plan.Segments, damagedCount)
	}
	require.Contains(t, c.GetDisk("disk-0").Problem, "disk recover disk-0")
}

func TestPlanMakesOnlyTheSurvivorsOfALostQuorumReadTheirIndex(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 5)
	c.CreateDisks(1)
	var masks []uint64
	session := c.Term.Sessions["store-0"]
	receiveCommand := c.Term.Receivers[session]
	c.Term.Receivers[session] = func(command proto.Message) {
		if request := command.(*nodepb.StoreCommand).GetDescribe(); request != nil {
			masks = append(masks, request.CheckedSegmentMask)
		}
		receiveCommand(command)
	}
	for _, s := range c.Stores[1:3] {
		s.Kill()
		c.Sleep(time.Second)
		coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"})
	}
	require.Equal(t, []uint64{0, 1}, masks)
}

func TestRecoveryIsBlockedByASeedThatFindsAnUnreadableChunkAfterThePlan(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	for _, s := range c.Stores[1:] {
		s.Wipe()
		s.EditReport = func(report *nodepb.SegmentReport) { report.IsVoting = false }
		s.Start()
	}
	c.Sleep(5 * time.Second)
	request := &apiv1.RecoverDiskRequest{Name: "disk-0"}
	request.ConfirmationCode = coretest.MustCall(c, (*core.Core).RecoverDisk, request).ConfirmationCode
	coretest.MustCall(c, (*core.Core).RecoverDisk, request)
	c.Sleep(time.Second)
	require.False(t, c.GetDisk("disk-0").IsRecoveryBlocked)
	editReports(c, c.Stores[0], func(report *nodepb.SegmentReport) { report.HasUnreadableChunks = true })
	require.True(t, c.GetDisk("disk-0").IsRecoveryBlocked)
	require.Contains(t, coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk-0"}).Segments[0].PossibleLoss, "unreadable chunks")
}

func TestChoiceOfOneSegmentKeepsTheSurvivorsOfTheOthers(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisk("disk", 512*coretest.Mebibyte)
	c.WaitForRedundancy()
	for _, s := range c.Stores {
		editReports(c, s, func(report *nodepb.SegmentReport) { report.IsBehind, report.HasUnreadableChunks = true, true })
	}
	listSurvivors := func(choices ...string) (survivors [][]string) {
		for _, segment := range coretest.MustCall(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk", Survivors: choices}).Segments[:2] {
			survivors = append(survivors, segment.Survivors)
		}
		return survivors
	}
	require.Equal(t, [][]string{{"store-0", "store-1", "store-2"}, {"store-2"}}, listSurvivors("1:store-2"))
	require.Equal(t, [][]string{{"store-0"}, {"store-1", "store-2"}}, listSurvivors("store-0", "1:store-1", "1:store-2"))
	for _, choice := range []string{"99:store-0", "1:absent", "1:", ":store-0", "01:store-0"} {
		coretest.RequireRefusal(c, (*core.Core).RecoverDisk, &apiv1.RecoverDiskRequest{Name: "disk", Survivors: []string{choice}}, codes.FailedPrecondition, "has no data")
	}
}

func TestLostIncarnationAtAnOldAddressDoesNotMakeItsStoreUnreachable(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	for _, s := range c.Stores[:2] {
		editReports(c, s, func(report *nodepb.SegmentReport) { report.UnreachableMembers = 1 << 2 })
	}
	c.Stores[2].Wipe()
	c.Stores[2].EditReport = func(report *nodepb.SegmentReport) { report.IsCopied = false }
	c.Stores[2].Start()
	c.Sleep(10 * time.Second)
	require.Empty(t, c.GetStore("store-2").Problem)
}

func TestReplicaOfADiskThatWasNeverUsedWaitsForNoHost(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateDisks(1)
	c.Hosts[1].Kill()
	c.AddStores(1)
	c.Stores[3].EditReport = func(report *nodepb.SegmentReport) { report.IsCopied = false }
	c.StartMove()
	c.Stores[1].SendHeartbeat(&nodepb.SegmentReport{DiskId: c.GetDisk("disk-0").Id, ConfigurationVersion: 2, IsVoting: true, AwaitedGrantNumber: 1})
	c.Sleep(time.Second)
	require.NotContains(t, c.GetDisk("disk-0").Problem, "host confirm-down")
}

func TestMovesThatWaitForAHostTakeNoRebuildSlots(t *testing.T) {
	const vmCount, diskCount = 40, 20
	c := coretest.NewCluster(t, 1, 8, 3)
	c.CreateVMs(vmCount, "")
	c.CreateDisks(diskCount)
	var usedDisks []uint64
	for _, vm := range c.ListVMs() {
		usedDisks = append(usedDisks, c.GetDisk(vm.Spec.Name+"-0").Id)
	}
	c.AddStores(1)
	c.Stores[3].EditReport = func(report *nodepb.SegmentReport) {
		report.IsCopied = report.IsCopied && !slices.Contains(usedDisks, report.DiskId)
	}
	c.Stores[1].EditReport = func(report *nodepb.SegmentReport) {
		if slices.Contains(usedDisks, report.DiskId) {
			report.AwaitedGrantNumber = 1
		}
	}
	c.Stores[0].Kill()
	c.Sleep(coretest.StoreDeadAfter + time.Minute)
	require.EqualValues(t, vmCount, c.Term.Core.GetClusterStatus().DegradedSegmentCount)
}

func TestImportOverASnapshotNeedsSpaceForAllOfItsData(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	for _, s := range c.Stores {
		s.ReplicaBytes, s.Health.CapacityBytes = 64*coretest.Mebibyte, 128*coretest.Mebibyte
	}
	c.CreateDisks(1)
	for _, snapshots := range [][]*nodepb.SnapshotSpace{{{Id: 1}}, nil} {
		c.Stores[0].Health.Snapshots = []*nodepb.SnapshotReport{{DiskId: c.GetDisk("disk-0").Id, Snapshots: snapshots}}
		c.Sleep(2 * time.Second)
		renewal := coretest.NewImportRenewal(c.GrantDisk("disk-0"))
		if snapshots != nil {
			coretest.RequireRefusal(c, coretest.AsQuery((*core.Core).RenewDiskGrant), renewal, codes.ResourceExhausted, "its snapshots")
			c.Sleep(time.Minute)
		} else {
			coretest.MustCall(c, coretest.AsQuery((*core.Core).RenewDiskGrant), renewal)
		}
	}
}

func TestSegmentWhoseSnapshotsExceedItsSizeIsNotMovedBackAndForth(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	c.AddStores(1)
	for _, s := range c.Stores {
		s.ReplicaBytes, s.Health.CapacityBytes = 2000*coretest.Mebibyte, 4000*coretest.Mebibyte
		c.DisconnectStore(s)
	}
	c.Sleep(2 * time.Minute)
	require.EqualValues(t, 1, c.GetSegment("disk-0").Version)
}

func TestGrowthBeyondWhatItsSegmentsCanHoldIsRefusedIfMoreNodesWouldHelp(t *testing.T) {
	for storeCount, isRefused := range map[int]bool{3: false, 9: true} {
		c := coretest.NewCluster(t, 1, 1, storeCount)
		setSpace(32, c.Stores...)
		c.CreateDisks(1)
		c.Sleep(2 * time.Second)
		coretest.MustCall(c, (*core.Core).UpdateDisk, &apiv1.UpdateDiskRequest{Name: "disk-0", SizeBytes: new(uint64(256 * coretest.Mebibyte))})
		request := &apiv1.UpdateDiskRequest{Name: "disk-0", SizeBytes: new(uint64(2048 * coretest.Mebibyte))}
		if isRefused {
			coretest.RequireRefusal(c, (*core.Core).UpdateDisk, request, codes.FailedPrecondition, "disk import --size")
		} else {
			coretest.MustCall(c, (*core.Core).UpdateDisk, request)
		}
	}
}

func TestOnlyAMemberThatJoinsAfterAUsersStartCountsAsUnused(t *testing.T) {
	for _, hasJoinedEarlier := range []bool{false, true} {
		c := coretest.NewCluster(t, 1, 1, 3)
		c.CreateDisks(1)
		replaceVoter := func() {
			c.AddStores(1)
			c.StartMove()
			c.WaitForRemoval("store-0")
		}
		if hasJoinedEarlier {
			c.GrantDisk("disk-0") // Its holder leaves no state.
			c.Sleep(time.Hour)
			replaceVoter()
		}
		grant := c.GrantDisk("disk-0")
		diskID := vdisk.ID(grant.Disk.Id)
		_, versions, err := client.ExtractConfigVersions(diskID, 1, grant.ExactStoreState)
		require.NoError(t, err)
		// Only two of the first members have answered this user, whose report is late.
		answered := []client.StateMember{{}, {Incarnation: c.Stores[1].GetIncarnation(), IsUnused: true}, {Incarnation: c.Stores[2].GetIncarnation(), IsUnused: true}}
		state := client.SelectPositions(diskID, nil, [][]client.StateMember{answered}, versions...)
		if !hasJoinedEarlier {
			replaceVoter()
		}
		coretest.MustCall(c, coretest.AsQuery((*core.Core).ReleaseDisk), &apiv1.ReleaseDiskRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, StoreState: state})
		positions := client.ListPositions(diskID, 1, c.GrantDisk("disk-0").ExactStoreState, 0)
		require.GreaterOrEqual(t, len(positions), 2)
		require.Equal(t, !hasJoinedEarlier, len(positions) == vdisk.ReplicaCount)
	}
}

func TestExportWaitsForConnectedVotersToVerifyEachOther(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	c.Term = nil
	for _, s := range c.Stores {
		s.Kill()
		s.Address, s.EditReport = s.Name+":2", func(report *nodepb.SegmentReport) { report.IsUnverified, report.IsVoting = true, false }
		s.Start()
	}
	c.RestoreEtcd(c.TakeSnapshot())
	c.Sleep(3 * coretest.ReconnectDelay)
	c.WaitUntil("the warmup has ended", c.IsWarm)
	request := &apiv1.GrantDiskRequest{Name: "disk-0"}
	c.Term.Apply(func(leader *core.Core) {
		_, err := leader.GrantDisk(request, "operator")
		require.True(t, grants.IsPending(err), err)
	})
	coretest.RequireRefusal(c, coretest.RequestDiskGrant, request, codes.FailedPrecondition, "only a quorum")
	for _, s := range c.Stores {
		editReports(c, s, nil)
	}
	coretest.MustCall(c, coretest.RequestDiskGrant, request)
}
