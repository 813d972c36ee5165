package core_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/testing/simhost"
)

func (c *cluster) getDisk(name string) *apiv1.Disk {
	return read(c, (*core.Core).ListDisks, &apiv1.ListDisksRequest{NamePrefix: name}).Disks[0]
}

// getSegment returns the committed record of a disk's first segment.
func (c *cluster) getSegment(diskName string) *record.Segment {
	value, err := record.Decode("disk/"+diskName, c.etcd["disk/"+diskName])
	require.NoError(c.t, err)
	return value.(*record.Disk).Segments[0]
}

// captureHello returns a Hello of s that the controller has not received. s then connects again.
func (c *cluster) captureHello(s *simhost.Store) (hello *nodepb.StoreHello) {
	s.Connect(&simhost.Link[nodepb.StoreMessage]{OnClose: func() {}, Send: func(message *nodepb.StoreMessage) {
		if message.GetHello() != nil {
			hello = message.GetHello()
		}
	}})
	c.disconnectStore(s)
	return hello
}

func (c *cluster) disconnectStore(s *simhost.Store) {
	c.term.endSession(s.Name)
	c.term.apply(func(leader *core.Core) { leader.DisconnectStore(s.Name) })
}

func TestLateHelloChangesNoMember(t *testing.T) {
	for name, intervene := range map[string]func(*cluster, *simhost.Store){
		"same process":    func(*cluster, *simhost.Store) {},
		"earlier process": func(_ *cluster, s *simhost.Store) { s.Kill(); s.Start() },
		"new leader":      func(c *cluster, _ *simhost.Store) { c.sleep(3 * time.Second); c.restartController(0) },
	} {
		for _, hasBootIDs := range []bool{true, false} {
			c := newCluster(t, 1, 1, 3)
			c.createDisks(1)
			for _, s := range c.stores[:2] {
				hello, incarnation := c.captureHello(s), s.GetIncarnation()
				if !hasBootIDs {
					hello.Boots = nil
				}
				intervene(c, s)
				c.sleep(4 * time.Second)
				c.disconnectStore(s)
				c.lastSession++
				c.term.apply(func(leader *core.Core) { leader.ConnectStore(s.Name, c.lastSession, hello) })
				c.disconnectStore(s)
				c.waitForRedundancy()
				require.Equal(t, incarnation, s.GetIncarnation(), name)
			}
			require.EqualValues(t, 1, c.getSegment("disk-0").Version, name)
		}
	}
}

func TestDataThatReturnsAfterEmptyDirectoriesVotesAgain(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	images := []simhost.StoreImage{c.stores[0].CopyImage(), c.stores[1].CopyImage()}
	c.stores[1].Kill()
	// More incarnations than the controller keeps must not displace the one that is a member.
	for range 20 {
		for _, s := range c.stores[:2] {
			s.Wipe()
			s.Start()
		}
		c.sleep(300 * time.Millisecond)
	}
	require.Contains(t, c.getDisk("disk-0").Problem, "no quorum")
	for index, image := range images {
		c.stores[index].Restore(image)
		c.stores[index].Start()
	}
	c.waitForRedundancy()
	require.EqualValues(t, 1, c.getSegment("disk-0").Version)
}

func TestRebuildInPlaceIsAbandonedWhenTheDataReturns(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	s := c.stores[0]
	image, expected := s.CopyImage(), c.getSegment("disk-0").Members[0].String()
	s.Wipe()
	s.Start()
	c.waitUntil("the empty node is a learner", func() bool { return c.getSegment("disk-0").Learner != nil })
	s.Restore(image)
	s.Start()
	c.waitForRedundancy()
	require.Equal(t, expected, c.getSegment("disk-0").Members[0].String())
	require.Nil(t, c.getSegment("disk-0").Learner)
}

func TestRollbackIsDetectedAfterUnreportedBoots(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	c.createDisks(1)
	s := c.stores[0]
	image, incarnation := s.CopyImage(), s.GetIncarnation()
	c.sleep(5 * time.Second)
	s.Restore(image)
	s.Start()
	s.Connect(&simhost.Link[nodepb.StoreMessage]{OnClose: func() {}, Send: func(*nodepb.StoreMessage) {}})
	for range 100 {
		s.SendHeartbeat()
	}
	s.Kill()
	s.Start()
	c.waitForRedundancy()
	require.NotEqual(t, incarnation, s.GetIncarnation())
}

func TestMissingMountNeedsAConfirmation(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	s, request := c.stores[0], &apiv1.ConfirmStoreEmptyRequest{Name: "store-0"}
	s.Kill()
	s.MountPoint = "/data"
	s.Start()
	c.sleep(time.Second)
	c.createDisks(1)
	requireRefusal(c, (*core.Core).ConfirmStoreEmpty, request, codes.FailedPrecondition, "needs a confirmation")

	s.Wipe()
	s.MountPoint = "/"
	s.Start()
	c.sleep(time.Second)
	c.restartController(0)
	c.sleep(2 * storeDeadAfter)
	require.Zero(t, s.GetReplicaCount())
	require.Contains(t, c.getStore(s.Name).Problem, "/data is not mounted")
	requireRefusal(c, (*core.Core).CreateDisk, &apiv1.CreateDiskRequest{Name: "new", SizeBytes: 4096}, codes.ResourceExhausted, "there are 2")

	mustCall(c, (*core.Core).ConfirmStoreEmpty, request)
	c.waitForRedundancy()
}

func TestCopyOfAStoreNodeIsRefused(t *testing.T) {
	c := newCluster(t, 1, 1, 3)
	original := c.stores[0]
	original.Origin = &nodepb.Origin{MachineId: "first"}
	c.disconnectStore(original)
	c.sleep(time.Second)
	c.createDisks(1)

	renamed := c.world.AddStore("renamed", "")
	renamed.Restore(original.CopyImage())
	renamed.Start()
	c.stores = append(c.stores, renamed)
	outdated := original.CopyImage()
	c.sleep(3 * time.Second)
	require.Contains(t, renamed.Refusal, "belongs to store-0")
	require.Equal(t, 1, renamed.GetReplicaCount())
	require.EqualValues(t, 3, c.term.core.GetClusterStatus().StoreCount)

	current := original.CopyImage()
	original.Restore(outdated)
	original.Origin = &nodepb.Origin{MachineId: "second"}
	original.Start()
	c.sleep(storeDeadAfter - 2*time.Second)
	require.Contains(t, original.Refusal, `on machine "second" instead of "first", on an outdated copy`)
	require.Contains(t, c.getStore("store-0").Problem, original.Refusal)

	// The directory itself may move to another machine.
	original.Restore(current)
	original.Start()
	c.waitForRedundancy()
	require.EqualValues(t, 1, c.getSegment("disk-0").Version)
}

func TestAdmissionListsTheSegmentsWhoseVersionTheNodeLacks(t *testing.T) {
	c := newCluster(t, 1, 1, 4)
	c.createDisks(1)
	c.startMove()
	c.waitForRemoval("store-0")
	c.createDisk("unchanged", 4096)
	c.waitForRedundancy()
	s, diskID, version := c.stores[1], c.getDisk("disk-0").Id, c.getSegment("disk-0").Version
	// Version 0 stands for a replica that the Hello lacks.
	for reportedVersion := range version + 1 {
		hello := c.captureHello(s)
		if hello.Segments = nil; reportedVersion > 0 {
			hello.Segments = []*nodepb.SegmentReport{{DiskId: diskID, ConfigurationVersion: reportedVersion, IsVoting: true}}
		}
		var admission *nodepb.AdmitStore
		c.lastSession++
		c.term.receivers[c.lastSession] = func(command proto.Message) { admission = cmp.Or(admission, command.(*nodepb.StoreCommand).GetAdmit()) }
		c.term.apply(func(leader *core.Core) { leader.ConnectStore(s.Name, c.lastSession, hello) })
		c.waitUntil("the node is admitted", func() bool { return admission != nil })
		if reportedVersion == version {
			require.Empty(t, admission.OutdatedSegments)
			continue
		}
		require.Len(t, admission.OutdatedSegments, 1)
		require.True(t, proto.Equal(&nodepb.SegmentVersion{DiskId: diskID, ConfigurationVersion: version}, admission.OutdatedSegments[0]))
	}
}
