package storetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/storetest"
	"drainless/internal/store/wire"
)

func TestOwnerWithAStoppedDeviceVerifiesARestartedReplica(t *testing.T) {
	for _, isReleasedAtRestart := range []bool{false, true} {
		f := newFixture(t)
		source := f.coldStart("a")
		f.write(source, 0, 1)
		f.RunFor(quietPeriod)
		source.session.Stop()
		if !isReleasedAtRestart {
			f.startHold(source)
		}
		f.Nodes[0].Crash()
		f.Nodes[1].Crash()
		f.Nodes[1].Start()
		if f.RunFor(scriptTimeout); isReleasedAtRestart {
			f.startHold(source)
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
			if isDeposed {
				// The source keeps presenting its positions, since no rejection reaches it.
				f.startHold(source)
				f.hold(func(packet *storetest.Packet) bool {
					return packet.To == "a" && packet.Message.Status == wire.StatusFenced
				})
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
			f.RunFor(5 * time.Second) // The request of the source must precede the next fence.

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
		if f.startHold(o); isJoinedAfterStop {
			f.RunFor(quietPeriod)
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
	require.True(t, hasQuorumAfterRestart(true), "a read is pending although two intact voters run")
}

func TestIdleSessionIsDeposedByALaterOwner(t *testing.T) {
	f := newFixture(t)
	o := f.coldStart("a")
	f.RunFor(quietPeriod)
	f.coldStart("b")
	f.RunFor(client.FenceRefreshInterval)
	_, err := o.attachment.Start(vdisk.StartReplay, nil)
	require.ErrorContains(t, err, "rejected epoch")
}

// startHold starts the session that an agent gives a disk whose device is stopped.
func (f *fixture) startHold(o *owner) { f.startWithoutEndingReplay(o, vdisk.StartReplay) }
