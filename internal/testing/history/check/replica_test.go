package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/history"
)

// storeProcess plays one process of a node that has one replica.
type storeProcess struct {
	history.Replica
	writer *history.ReplicaWriter
}

func (p *storeProcess) raiseFence(epoch uint64) {
	p.Fence = epoch
	p.writer.RecordFence(p.Replica)
}

func (p *storeProcess) accept(epoch, sequence uint64) {
	p.writer.RecordWrite(p.Replica, history.Write{Epoch: epoch, Sequence: sequence, BlockCount: 1, IsAccepted: true})
}

func (p *storeProcess) reject(epoch, sequence uint64) {
	p.writer.RecordWrite(p.Replica, history.Write{Epoch: epoch, Sequence: sequence, BlockCount: 1})
}

type storeCluster struct {
	a, b, c *storeProcess
	// start starts a new process of node, with an empty disk.
	start func(node string) *storeProcess
}

func newStoreCluster(t *testing.T, directory string, hasSharedClock bool) storeCluster {
	var now time.Duration
	start := func(node string) *storeProcess {
		header := history.ReplicaHeader{Node: node}
		if !hasSharedClock {
			header.Clock.Domain = uint64(node[0])
		}
		writer, err := history.NewReplicaWriterWithClock(directory, header, func() time.Duration { now += time.Second; return now })
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, writer.Close()) })
		return &storeProcess{Replica: history.Replica{DiskID: 1, ConfigVersion: 1, JoinedVersion: 1, IsVoting: true}, writer: writer}
	}
	return storeCluster{a: start("a"), b: start("b"), c: start("c"), start: start}
}

func (s storeCluster) hold(epoch uint64) {
	s.a.raiseFence(epoch)
	s.b.raiseFence(epoch)
}

// replaceMember wipes node a and installs configuration 2.
func (s storeCluster) replaceMember() *storeProcess {
	wiped := s.start("a")
	wiped.JoinedVersion, wiped.ConfigVersion, s.b.ConfigVersion, s.c.ConfigVersion = 2, 2, 2, 2
	return wiped
}

func TestReplicaViolations(t *testing.T) {
	for _, testCase := range []struct {
		name             string
		play             func(storeCluster)
		expectedCount    uint64
		needsSharedClock bool
	}{
		{name: "below the recorded fence", expectedCount: 1, play: func(s storeCluster) { s.a.Fence = 2; s.a.accept(1, 1) }},
		{name: "the fence moves back", expectedCount: 1, play: func(s storeCluster) { s.a.raiseFence(2); s.a.Fence = 0; s.a.accept(1, 1) }},
		{name: "below an accepted epoch", expectedCount: 1, play: func(s storeCluster) { s.a.accept(2, 1); s.a.accept(1, 1) }},
		{name: "another segment", play: func(s storeCluster) { s.a.raiseFence(2); s.a.Segment, s.a.Fence = 1, 0; s.a.accept(1, 1) }},
		{name: "the third replica accepts late", play: func(s storeCluster) { s.a.accept(1, 1); s.hold(2); s.b.reject(1, 1); s.c.accept(1, 1) }},
		{name: "a quorum before the second fence", play: func(s storeCluster) { s.a.raiseFence(2); s.b.accept(1, 1); s.c.accept(1, 1); s.hold(2) }},
		{name: "a restart loses an unsynced fence", play: func(s storeCluster) {
			s.a.accept(2, 1)
			s.start("a").accept(1, 1)
			s.c.accept(1, 1)
			s.b.raiseFence(2)
			s.c.raiseFence(2)
		}},
		{name: "a rolled-back node accepts alone", play: func(s storeCluster) { s.hold(2); s.start("a").accept(1, 1); s.c.accept(1, 2) }},
		{name: "a rebuilding member does not vote", play: func(s storeCluster) {
			s.hold(2)
			wiped := s.replaceMember()
			wiped.IsVoting = false
			wiped.accept(1, 1)
			s.c.accept(1, 1)
		}},
		{name: "fences of two configurations hold nothing", play: func(s storeCluster) {
			s.a.raiseFence(2)
			wiped := s.replaceMember()
			s.b.raiseFence(2)
			wiped.accept(1, 1)
			s.c.accept(1, 1)
		}},
		{name: "a node rejoins without a restart", play: func(s storeCluster) {
			s.a.raiseFence(2)
			s.a.ConfigVersion, s.a.JoinedVersion, s.a.Fence = 3, 3, 1
			s.a.accept(1, 1)
		}},
		{name: "a restart loses a durable fence", expectedCount: 1, play: func(s storeCluster) {
			s.hold(2)
			s.start("a").accept(1, 1)
			s.c.accept(1, 1)
		}},
		{name: "a wiped member votes at once", expectedCount: 2, play: func(s storeCluster) {
			s.hold(2)
			wiped := s.replaceMember()
			for sequence := range uint64(2) {
				wiped.accept(1, sequence)
				s.c.accept(1, sequence)
			}
		}},
		{name: "a quorum of an old configuration", expectedCount: 1, needsSharedClock: true, play: func(s storeCluster) {
			added := s.start("d")
			added.ConfigVersion, added.JoinedVersion, s.b.ConfigVersion = 2, 2, 2
			added.raiseFence(2)
			s.b.raiseFence(2)
			s.a.accept(1, 1)
			s.c.accept(1, 1)
		}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			for _, hasSharedClock := range []bool{true, false} {
				directory := t.TempDir()
				testCase.play(newStoreCluster(t, directory, hasSharedClock))
				expected := Violations{}
				if testCase.expectedCount > 0 && (hasSharedClock || !testCase.needsSharedClock) {
					expected[StaleWriteAccepted] = testCase.expectedCount
				}
				requireViolations(t, directory, expected)
			}
		})
	}
}

func TestRejectedWritesAreCounted(t *testing.T) {
	directory := t.TempDir()
	cluster := newStoreCluster(t, directory, true)
	cluster.hold(2)
	cluster.a.reject(1, 1)
	cluster.b.reject(1, 1)
	require.EqualValues(t, 2, requireViolations(t, directory, nil).RejectedWriteCount)
}
