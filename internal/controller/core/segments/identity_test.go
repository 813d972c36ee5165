package segments_test

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/core/coretest"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/knownissue"
	"drainless/internal/testing/simhost"
)

// captureHello returns a Hello of s that the controller has not received. s then connects again.
func captureHello(c *coretest.Cluster, s *simhost.Store) (hello *nodepb.StoreHello) {
	s.Connect(&simhost.Link[nodepb.StoreMessage]{OnClose: func() {}, Send: func(message *nodepb.StoreMessage) {
		if message.GetHello() != nil {
			hello = message.GetHello()
		}
	}})
	c.DisconnectStore(s)
	return hello
}

func TestLateHelloChangesNoMember(t *testing.T) {
	for name, intervene := range map[string]func(*coretest.Cluster, *simhost.Store){
		"same process":    func(*coretest.Cluster, *simhost.Store) {},
		"earlier process": func(_ *coretest.Cluster, s *simhost.Store) { s.Kill(); s.Start() },
		"new leader":      func(c *coretest.Cluster, _ *simhost.Store) { c.Sleep(3 * time.Second); c.RestartController(0) },
	} {
		for _, hasBootIDs := range []bool{true, false} {
			c := coretest.NewCluster(t, 1, 1, 3)
			c.CreateDisks(1)
			for _, s := range c.Stores[:2] {
				hello, incarnation := captureHello(c, s), s.GetIncarnation()
				if !hasBootIDs {
					hello.Boots = nil
				}
				intervene(c, s)
				c.Sleep(4 * time.Second)
				c.DisconnectStore(s)
				c.LastSession++
				c.Term.Apply(func(leader *core.Core) { leader.ConnectStore(s.Name, c.LastSession, hello) })
				c.DisconnectStore(s)
				c.WaitForRedundancy()
				require.Equal(t, incarnation, s.GetIncarnation(), name)
			}
			require.EqualValues(t, 1, c.GetSegment("disk-0").Version, name)
		}
	}
}

func TestDataThatReturnsAfterEmptyDirectoriesVotesAgain(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	images := []simhost.StoreImage{c.Stores[0].CopyImage(), c.Stores[1].CopyImage()}
	c.Stores[1].Kill()
	// More incarnations than the controller keeps must not displace the one that is a member.
	for range 20 {
		for _, s := range c.Stores[:2] {
			s.Wipe()
			s.Start()
		}
		c.Sleep(300 * time.Millisecond)
	}
	require.Contains(t, c.GetDisk("disk-0").Problem, "no quorum")
	for index, image := range images {
		c.Stores[index].Restore(image)
		c.Stores[index].Start()
	}
	c.WaitForRedundancy()
	require.EqualValues(t, 1, c.GetSegment("disk-0").Version)
}

func TestRebuildInPlaceIsAbandonedWhenTheDataReturns(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	s := c.Stores[0]
	image, expected := s.CopyImage(), c.GetSegment("disk-0").Members[0].String()
	s.Wipe()
	s.Start()
	c.WaitUntil("the empty node is a learner", func() bool { return c.GetSegment("disk-0").Learner != nil })
	s.Restore(image)
	s.Start()
	c.WaitForRedundancy()
	require.Equal(t, expected, c.GetSegment("disk-0").Members[0].String())
	require.Nil(t, c.GetSegment("disk-0").Learner)
}

func TestReturnedDirectoryKeepsItsIncarnationOnlyWhileASegmentNeedsIt(t *testing.T) {
	for damagedBlockCount := range uint64(2) {
		c := coretest.NewCluster(t, 1, 1, 3)
		c.CreateDisks(1)
		s := c.Stores[0]
		image, incarnation := s.CopyImage(), s.GetIncarnation()
		s.Wipe()
		s.DamagedBlockCount = damagedBlockCount
		s.Start()
		c.WaitUntil("the learner is promoted", func() bool { return c.GetSegment("disk-0").Members[0].Incarnation == s.GetIncarnation() })
		c.Sleep(time.Second)
		s.Restore(image)
		s.DamagedBlockCount = 0
		s.Start()
		c.Sleep(time.Minute)
		require.Zero(t, c.GetDisk("disk-0").DegradedSegmentCount)
		require.Equal(t, s.GetIncarnation(), c.GetSegment("disk-0").Members[0].Incarnation)
		require.Equal(t, damagedBlockCount > 0, s.GetIncarnation() == incarnation)
	}
}

func TestReturnedDirectoryKeepsAVoteThatRestoredRecordsLack(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	s := c.Stores[0]
	image, incarnation := s.CopyImage(), s.GetIncarnation()
	s.Wipe()
	s.DamagedBlockCount = 1
	s.Start()
	c.WaitUntil("the learner is promoted", func() bool { return c.GetSegment("disk-0").Members[0].Incarnation == s.GetIncarnation() })
	c.Sleep(time.Second)
	backup := c.EditRecords(func(value record.Record) {
		if disk, isDisk := value.(*record.Disk); isDisk {
			disk.Segments[0].ReplacedVoters = nil
		}
	})
	s.Restore(image)
	s.DamagedBlockCount = 0
	s.Start()
	c.Sleep(time.Minute)
	c.SwitchStores(c.Stores[:1], nil)
	c.RestoreEtcd(backup)
	c.SwitchStores(nil, c.Stores[:1])
	c.Sleep(time.Minute)
	require.Equal(t, incarnation, c.GetSegment("disk-0").Members[0].Incarnation)
}

func TestRollbackIsDetectedAfterUnreportedBoots(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	c.CreateDisks(1)
	s := c.Stores[0]
	image, incarnation := s.CopyImage(), s.GetIncarnation()
	c.Sleep(5 * time.Second)
	s.Restore(image)
	s.Start()
	s.Connect(&simhost.Link[nodepb.StoreMessage]{OnClose: func() {}, Send: func(*nodepb.StoreMessage) {}})
	for range 100 {
		s.SendHeartbeat()
	}
	s.Kill()
	s.Start()
	c.WaitForRedundancy()
	require.NotEqual(t, incarnation, s.GetIncarnation())
}

func TestMissingMountNeedsAConfirmation(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	s, request := c.Stores[0], &apiv1.ConfirmStoreEmptyRequest{Name: "store-0"}
	s.Kill()
	s.MountPoint = "/data"
	s.Start()
	c.Sleep(time.Second)
	c.CreateDisks(1)
	coretest.RequireRefusal(c, (*core.Core).ConfirmStoreEmpty, request, codes.FailedPrecondition, "needs a confirmation")

	s.Wipe()
	s.MountPoint = "/"
	s.Start()
	c.Sleep(time.Second)
	c.RestartController(0)
	c.Sleep(2 * coretest.StoreDeadAfter)
	require.Zero(t, s.GetReplicaCount())
	require.Contains(t, c.GetStore(s.Name).Problem, "/data is not mounted")
	coretest.RequireRefusal(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "new", SizeBytes: 4096}, codes.ResourceExhausted, "there are 2")

	coretest.MustCall(c, (*core.Core).ConfirmStoreEmpty, request)
	c.WaitForRedundancy()
}

func TestCopyOfAStoreNodeIsRefused(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 3)
	original := c.Stores[0]
	original.Origin = &nodepb.Origin{MachineId: "first"}
	c.DisconnectStore(original)
	c.Sleep(time.Second)
	c.CreateDisks(1)

	renamed := c.World.AddStore("renamed", "")
	renamed.Restore(original.CopyImage())
	renamed.Start()
	c.Stores = append(c.Stores, renamed)
	outdated := original.CopyImage()
	c.Sleep(3 * time.Second)
	require.Contains(t, renamed.Refusal, "belongs to store-0")
	require.Equal(t, 1, renamed.GetReplicaCount())
	require.EqualValues(t, 3, c.Term.Core.GetClusterStatus().StoreCount)

	current := original.CopyImage()
	original.Restore(outdated)
	original.Origin = &nodepb.Origin{MachineId: "second"}
	original.Start()
	c.Sleep(coretest.StoreDeadAfter - 2*time.Second)
	require.Contains(t, original.Refusal, `on machine "second" instead of "first", on an outdated copy`)
	require.Contains(t, c.GetStore("store-0").Problem, original.Refusal)

	// The directory itself may move to another machine.
	original.Restore(current)
	original.Start()
	c.WaitForRedundancy()
	require.EqualValues(t, 1, c.GetSegment("disk-0").Version)
}

func TestAdmissionListsTheSegmentsWhoseVersionTheNodeLacks(t *testing.T) {
	c := coretest.NewCluster(t, 1, 1, 4)
	c.CreateDisks(1)
	c.StartMove()
	c.WaitForRemoval("store-0")
	c.CreateDisk("unchanged", 4096)
	c.WaitForRedundancy()
	s, diskID, version := c.Stores[1], c.GetDisk("disk-0").Id, c.GetSegment("disk-0").Version
	// Version 0 stands for a replica that the Hello lacks.
	for reportedVersion := range version + 1 {
		hello := captureHello(c, s)
		if hello.Segments = nil; reportedVersion > 0 {
			hello.Segments = []*nodepb.SegmentReport{{DiskId: diskID, ConfigurationVersion: reportedVersion, IsVoting: true}}
		}
		var admission *nodepb.AdmitStore
		c.LastSession++
		c.Term.Receivers[c.LastSession] = func(command proto.Message) { admission = cmp.Or(admission, command.(*nodepb.StoreCommand).GetAdmit()) }
		c.Term.Apply(func(leader *core.Core) { leader.ConnectStore(s.Name, c.LastSession, hello) })
		c.WaitUntil("the node is admitted", func() bool { return admission != nil })
		if reportedVersion == version {
			require.Empty(t, admission.OutdatedSegments)
			continue
		}
		require.Len(t, admission.OutdatedSegments, 1)
		require.True(t, proto.Equal(&nodepb.SegmentVersion{DiskId: diskID, ConfigurationVersion: version}, admission.OutdatedSegments[0]))
	}
}

// admitUnverifiedReplica connects the first store node with an unverified replica.
func admitUnverifiedReplica(c *coretest.Cluster) (admission *nodepb.AdmitStore) {
	hello := captureHello(c, c.Stores[0])
	c.Stores[0].Kill() // Its own Hello would replace the session.
	hello.Segments[0].IsUnverified = true
	c.LastSession++
	c.Term.Receivers[c.LastSession] = func(command proto.Message) { admission = cmp.Or(admission, command.(*nodepb.StoreCommand).GetAdmit()) }
	c.Term.Apply(func(leader *core.Core) { leader.ConnectStore(c.Stores[0].Name, c.LastSession, hello) })
	c.WaitUntil("the node is admitted", func() bool { return admission != nil })
	return admission
}

func TestAdmissionNamesTheSupersededGrantsOfUnverifiedReplicas(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.WaitForRedundancy()
	c.ConfirmRunningHostDown(c.Hosts[0])
	c.StartVM("vm", "host-1")
	admission := admitUnverifiedReplica(c)
	require.Len(t, admission.SupersededGrants, 1)
	require.True(t, proto.Equal(&nodepb.SupersededGrants{DiskId: c.GetFirstDisk().Id, GrantNumber: c.GetVM("vm").GrantNumber - 1}, admission.SupersededGrants[0]))
}

func TestAdmissionAfterARestoreIsCorrectedOnceTheRunningCopyReports(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	created := c.CreateVM("vm", "host-0")
	c.WaitForRedundancy()
	backup := c.TakeSnapshot()
	c.MigrateVM("vm", "host-1")
	runningGrantNumber := c.GetVM("vm").GrantNumber
	c.SetTransferTime(time.Hour)
	c.StartMigration("vm", "host-0")
	c.Sleep(time.Second)
	c.SetReachable(c.Hosts[1], false)
	c.RestoreEtcd(backup)
	c.WaitForVMState("vm", apiv1.VmState_VM_STATE_UNKNOWN)
	c.Stores[1].Kill()
	admission := admitUnverifiedReplica(c)
	c.RequireRunningHosts(created, "host-1")
	require.Len(t, admission.SupersededGrants, 1)
	require.True(t, admission.SupersededGrants[0].IsProvisional)
	require.Equal(t, runningGrantNumber, admission.SupersededGrants[0].GrantNumber)

	var correction *nodepb.SupersededGrants
	c.Term.Receivers[c.LastSession] = func(command proto.Message) {
		for _, release := range command.(*nodepb.StoreCommand).GetReleaseOwners().GetReleases() {
			correction = cmp.Or(release.SupersededGrants, correction)
		}
	}
	c.SetReachable(c.Hosts[1], true)
	c.WaitUntil("the node gets a correction", func() bool { return correction != nil })
	require.True(t, proto.Equal(&nodepb.SupersededGrants{DiskId: c.GetFirstDisk().Id, GrantNumber: runningGrantNumber - 1}, correction))
}

func TestAdmissionCanBeCorrectedIfAWronglyConfirmedHostKeepsItsVM(t *testing.T) {
	c := coretest.NewCluster(t, 1, 2, 3)
	c.CreateVM("vm", "host-0")
	c.WaitForRedundancy()
	runningGrantNumber, backup := c.GetVM("vm").GrantNumber, c.TakeSnapshot()
	c.ConfirmRunningHostDown(c.Hosts[0])
	c.Hosts[1].Kill()
	coretest.MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: "vm", Host: "host-1"})
	c.Sleep(100 * time.Millisecond)
	admission := admitUnverifiedReplica(c)
	c.RestoreEtcd(backup)
	c.ReconnectHost(c.Hosts[0])
	require.Equal(t, runningGrantNumber, c.WaitForVMState("vm", apiv1.VmState_VM_STATE_RUNNING).GrantNumber)
	var violation error
	for _, superseded := range admission.SupersededGrants {
		if superseded.GrantNumber >= runningGrantNumber && !superseded.IsProvisional {
			violation = errors.New("the node refuses the owner's position until it restarts")
		}
	}
	knownissue.ExpectFailure(t, "forgotten-start-supersedes-running-owner", violation)
}
