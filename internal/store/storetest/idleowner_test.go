package storetest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
	"drainless/internal/testing/knownissue"
)

func TestOwnerWithAStoppedDeviceVerifiesARestartedReplica(t *testing.T) {
	for _, isReleasedAtRestart := range []bool{false, true} {
		f := newFixture(t)
		source := f.coldStart("a")
		f.write(source, 0, 1)
		f.RunFor(quietPeriod)
		source.session.Stop()
		source.attachment.SetCurrentOwner(!isReleasedAtRestart)
		f.Nodes[0].Crash()
		f.Nodes[1].Crash()
		f.Nodes[1].Start()
		if f.RunFor(scriptTimeout); isReleasedAtRestart {
			source.attachment.SetCurrentOwner(true)
		}
		require.Equal(t, []value{1}, f.read(f.handOff(source, "b"), 0, 1))
	}
}

// Node 0 loses the destination's write, which only node 1 also has. The source's positions are all present on node 0.
func TestFormerOwnerVerifiesNoRolledBackReplica(t *testing.T) {
	for name, isDeposed := range map[string]bool{"released, and the fence is lost": false, "deposed, and the fence remains": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			source := f.coldStart("a")
			f.write(source, 0, 1)
			destination := f.prepare("c")
			f.transferState(source, destination)
			if source.attachment.SetCurrentOwner(isDeposed); isDeposed {
				f.start(destination)
			}
			f.RunFor(20 * time.Second)
			snapshot := f.Nodes[0].FileSystem.Clone()
			f.Authority.SetIgnoresHeartbeats(true)
			resumeReports := f.hold(func(packet *storetest.Packet) bool { return packet.Message.Kind >= wire.KindWitness })
			if f.hold(f.selectRequests("c", []int{2})); !isDeposed {
				f.start(destination)
			}
			f.write(destination, 0, 2)
			destination.host.Crash()
			f.Nodes[1].Crash()
			f.Nodes[0].RollBack(snapshot)
			resumeReports()
			f.Nodes[0].Start()
			f.RunFor(5 * time.Second) // The query of the source must precede the next fence.

			o, read := f.startAndRead(nil)
			f.RunFor(scriptTimeout)
			f.requirePending(read)
			f.Nodes[1].Start()
			f.requireLastWriteSurvives(o, read)
		})
	}
}

func TestOwnerWithAStoppedDeviceVerifiesAReplicaThatJoinedAfterTheStop(t *testing.T) {
	hasQuorumAfterRestart := func(isJoinedAfterStop bool) bool {
		f := newMoveFixture(t)
		o := f.handOff(f.coldStart("a"), "b") // The owner of grant 1 verifies a replica without a position.
		replaceVoter := func() {
			f.startMove(1)
			f.waitForCopy()
			f.finishMove()
		}
		if !isJoinedAfterStop {
			replaceVoter()
		}
		f.write(o, 0, 1)
		f.RunFor(quietPeriod)
		o.session.Stop()
		if o.attachment.SetCurrentOwner(true); isJoinedAfterStop {
			replaceVoter()
		}
		f.RunFor(scriptTimeout)
		f.Nodes[0].Crash()
		f.Nodes[3].Crash()
		f.Nodes[3].Start()
		f.RunFor(scriptTimeout)
		f.start(o)
		read := f.submit(o, newRead(0, 1))
		return f.RunUntil(scriptTimeout, func() bool { return f.finished[read] })
	}
	require.True(t, hasQuorumAfterRestart(false))
	var violation error
	if !hasQuorumAfterRestart(true) {
		violation = errors.New("a read is pending although two intact voters run")
	}
	knownissue.ExpectFailure(t, "replica-joined-after-disk-stop-stays-unverified", violation)
}
