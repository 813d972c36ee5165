package storetest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/replica"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

// Both durations are virtual time.
const (
	cutTimeout       = 2 * time.Second
	deletionInterval = 300 * time.Millisecond
)

// snapshotSimulation adds snapshots to every fault of the simulation, and stands in for their controller.
type snapshotSimulation struct {
	*simulation
	lastID     vdisk.SnapshotID
	isCreating bool
	// ready has the snapshots that were reported, including deleted ones.
	ready []*modelSnapshot
	// tombstones has the deleted and the abandoned snapshots.
	tombstones []vdisk.SnapshotID
	readCount  int
}

type modelSnapshot struct {
	id vdisk.SnapshotID
	// values has what each block may contain, until the first read shows which it does.
	values [][]value
	// cuts has the segments' cuts that a listing has returned.
	cuts map[int]vdisk.Version
}

func newSnapshotSimulation(seed uint64) *snapshotSimulation {
	s := &snapshotSimulation{simulation: newSimulation(seed)}
	s.addAction(s.submitWrite, 10, 30)
	s.addAction(s.createSnapshot, 3, 10)
	s.addAction(s.deleteSnapshot, 0, 1, 3)
	s.addAction(func() { s.verifySnapshot(s.pickSnapshot(), cutTimeout) }, 10)
	s.Schedule(deletionInterval, s.repeatDeletions)
	return s
}

func (s *snapshotSimulation) pickSnapshot() *modelSnapshot {
	if len(s.ready) == 0 {
		return nil
	}
	return pick(s.Scheduler, s.ready[max(len(s.ready)-6, 0):]...)
}

// createSnapshot expects exactly the writes that the guest has submitted.
func (s *snapshotSimulation) createSnapshot() {
	if s.guest == nil || s.isCreating {
		return
	}
	s.lastID++
	taken := &modelSnapshot{id: s.lastID, cuts: map[int]vdisk.Version{}}
	pending, err := client.CutDisks(taken.id, s.guest.attachment)
	if err != nil {
		return
	}
	for block, base := range s.model.bases {
		values := slices.Clone(base.values)
		for _, r := range s.model.pending {
			switch {
			case r.isRead || !r.covers(uint64(block)):
			case r.attempt == nil:
				values = append(values, r.content) // After a recovery, a cut may precede the replay of a write.
			default:
				values = []value{r.content}
			}
		}
		taken.values = append(taken.values, values)
	}
	s.isCreating = true
	s.pollCut(taken, pending, s.Now()+cutTimeout)
}

func (s *snapshotSimulation) pollCut(taken *modelSnapshot, pending *client.PendingCut, deadline time.Duration) {
	switch isReady, err := pending.CheckProgress(); {
	case isReady:
		s.ready, s.isCreating = append(s.ready, taken), false
		s.verifySnapshot(taken, cutTimeout)
	case err != nil || s.Now() > deadline:
		s.tombstones, s.isCreating = append(s.tombstones, taken.id), false
	default:
		s.Schedule(2*time.Millisecond, func() { s.pollCut(taken, pending, deadline) })
	}
}

func (s *snapshotSimulation) deleteSnapshot() {
	if deleted := s.pickSnapshot(); deleted != nil && !slices.Contains(s.tombstones, deleted.id) {
		s.tombstones = append(s.tombstones, deleted.id)
	}
}

// repeatDeletions reaches each node at another time.
func (s *snapshotSimulation) repeatDeletions() {
	for _, node := range s.Nodes {
		if node.IsRunning() && len(s.tombstones) > 0 && s.DrawChance(0.4) {
			_ = node.Replica.DeleteSnapshots(s.disk.ID, s.tombstones...) // The next round repeats it.
			node.ScheduleTick()
		}
	}
	s.Schedule(deletionInterval, s.repeatDeletions)
}

// openSnapshot returns a reader on a new process.
func openSnapshot(cluster *storetest.Cluster, disk *storetest.Disk, id vdisk.SnapshotID, complete vdisk.Completer) (*client.SnapshotReader, *storetest.Host) {
	host := cluster.NewHost("backup")
	reader, err := host.Client.OpenSnapshot(vdisk.SignToken(storetest.Sign, vdisk.Grant{Disk: disk.ID, Host: host.Name, Snapshot: id}), disk.Tokens, complete)
	if err != nil {
		panic(err)
	}
	return reader, host
}

// verifySnapshot reads a snapshot, which may be nil or deleted, and then lists its changes since an earlier one.
// It returns the number of segments whose listing has not ended.
func (s *snapshotSimulation) verifySnapshot(taken *modelSnapshot, timeout time.Duration) (remainingCount *int) {
	if taken == nil {
		return nil
	}
	remainingCount = new(len(s.disk.Configs))
	base := pick(s.Scheduler, s.ready[:slices.Index(s.ready, taken)+1]...)
	var reader *client.SnapshotReader
	reader, host := openSnapshot(s.Cluster, s.disk, taken.id, func(finished []*vdisk.Request) {
		if s.report(finished[0].Err); finished[0].Err != nil {
			return
		}
		s.readCount++
		for block, content := range parseBlocks(finished[0]) {
			if !slices.Contains(taken.values[block], content) {
				s.report(fmt.Errorf("%w: block %d of snapshot %d read %d, expected one of %v", errWrongAnswer, block, taken.id, content, taken.values[block]))
			}
			taken.values[block] = []value{content}
		}
		for index := range s.disk.Configs {
			baseCut, hasBase := base.cuts[index]
			reader.ListChanges(index, baseCut, 0, func(changes client.Changes) {
				taken.cuts[index] = changes.Cut
				s.report(checkChanges(reader.GetLayout(), index, changes, taken, base, hasBase))
				*remainingCount--
			})
		}
	})
	reader.SubmitRead(newRead(0, len(taken.values)))
	s.Schedule(timeout, host.Crash)
	return remainingCount
}

// checkChanges requires that the changes turn base, or an empty disk, into taken.
func checkChanges(layout vdisk.Layout, segmentIndex int, changes client.Changes, taken, base *modelSnapshot, hasBase bool) error {
	for segmentBlock := range layout.GetSegmentBlocks(segmentIndex) {
		hasBlock := func(blocks wire.Range) bool { return segmentBlock-blocks.FirstBlock < blocks.BlockCount }
		block, restored := layout.GetDiskBlock(segmentIndex, segmentBlock), value(0)
		if hasBase && !slices.ContainsFunc(changes.ZeroRanges, hasBlock) {
			restored = base.values[block][0]
		}
		if expected := taken.values[block][0]; restored != expected && !slices.ContainsFunc(changes.DataRanges, hasBlock) {
			return fmt.Errorf("%w: the changes from snapshot %d to %d restore block %d as %d, expected %d", errWrongAnswer, base.id, taken.id, block, restored, expected)
		}
	}
	return nil
}

// runWithSnapshots ends by reading the snapshots through every pair of replicas, and deleting them.
func (s *snapshotSimulation) runWithSnapshots() error {
	if s.run() != nil {
		return s.violation
	}
	live := slices.DeleteFunc(slices.Clone(s.ready), func(taken *modelSnapshot) bool { return slices.Contains(s.tombstones, taken.id) })
	s.report(s.checkReplicas(live))
	for _, node := range s.Nodes {
		s.Network.Filter = func(packet *storetest.Packet) storetest.Verdict {
			if packet.To == node.Name {
				packet.Delay = 200 * time.Millisecond
			}
			return storetest.Deliver
		}
		for _, taken := range live {
			remainingCount := s.verifySnapshot(taken, cutTimeout)
			s.waitUntil(fmt.Sprintf("snapshot %d is read without %s", taken.id, node.Name), func() bool { return *remainingCount == 0 })
		}
	}
	s.Network.Filter = nil
	for _, taken := range live {
		s.tombstones = append(s.tombstones, taken.id)
	}
	s.RunFor(2 * replica.CompareDelay)
	s.report(s.checkReplicas(nil))
	return s.violation
}

// checkReplicas requires that every voter lists exactly live, has the same layers, and keeps no more than one version of a block for each.
func (s *snapshotSimulation) checkReplicas(live []*modelSnapshot) error {
	for index, config := range s.disk.Configs {
		key, first := s.disk.GetKey(index), s.GetNode(config.Members[0].Node).Engine
		for _, member := range config.Members {
			stored := s.GetNode(member.Node).Engine
			cuts := stored.ListCuts(key)
			if !slices.EqualFunc(cuts, live, func(cut vdisk.Cut, taken *modelSnapshot) bool { return cut.Snapshot == taken.id }) {
				return fmt.Errorf("%w: segment %d on %s lists %v, expected %d snapshots", errWrongAnswer, index, member.Node, cuts, len(live))
			}
			for _, cut := range cuts {
				if !slices.Equal(stored.ListLayerDigests(key, cut.Version, 0, 0, 100), first.ListLayerDigests(key, cut.Version, 0, 0, 100)) {
					return fmt.Errorf("the layer above snapshot %d of segment %d on %s differs", cut.Snapshot, index, member.Node)
				}
			}
			if liveBytes := stored.GetLiveBytes(key); liveBytes > uint64(len(live)+1)*config.SegmentBytes {
				return fmt.Errorf("segment %d on %s has %d bytes with %d snapshots", index, member.Node, liveBytes, len(live))
			}
		}
	}
	return nil
}

func TestSimulationWithSnapshotsMatchesModel(t *testing.T) {
	readCount := 0
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/5, 1); seed++ {
		s := newSnapshotSimulation(seed + seed%2*firstPagedSeed)
		require.NoError(t, s.runWithSnapshots(), "replay with -first-seed=%d -seed-count=1", seed)
		readCount += s.readCount
	}
	t.Logf("%d snapshots were read", readCount)
	require.Positive(t, readCount)
}
