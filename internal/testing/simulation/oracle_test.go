//go:build testhooks

package simulation

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/storetest"
)

// Every subset of a joint configuration's members accepts a write after a higher epoch's hold.
func TestOracleReportsEveryLateQuorumOfAJointConfiguration(t *testing.T) {
	joint := vdisk.SegmentConfig{
		Disk: 1, DiskBytes: segmentBytes, SegmentBytes: segmentBytes, Version: 2,
		Learner: vdisk.Member{Node: "d", Address: "d", Incarnation: 1, JoinedVersion: 2}, LearnerSlot: 2,
	}
	for slot, node := range []string{"a", "b", "c"} {
		joint.Members[slot] = vdisk.Member{Node: node, Address: node, Incarnation: 1, JoinedVersion: 1}
	}
	abandoned := joint
	abandoned.Version, abandoned.Learner, abandoned.LearnerSlot = 3, vdisk.Member{}, 0
	promoted := abandoned
	promoted.Members[joint.LearnerSlot] = joint.Learner

	const writeEpoch, oldVoterMask, newVoterMask = 1, 0b0111, 0b1011
	for name, testCase := range map[string]struct {
		configBeforeHold, configAfterHold vdisk.SegmentConfig
		expectedVoterMask                 uint8
	}{
		"no successor":                {joint, joint, oldVoterMask},
		"abandonment before the hold": {abandoned, abandoned, oldVoterMask},
		"promotion after the hold":    {joint, promoted, oldVoterMask},
		"promotion before the hold":   {promoted, promoted, newVoterMask},
	} {
		t.Run(name, func(t *testing.T) {
			for acceptanceMask := range uint8(1 << len(joint.ListMembers())) {
				w := &world{Cluster: &storetest.Cluster{Scheduler: storetest.NewScheduler(1)}, result: Result{Counts: map[string]uint64{}}}
				w.members.world, w.faults.isSettling = w, true
				w.oracle.initialize(w)
				w.oracle.heldEpoch = writeEpoch
				w.members.recordToken(vdisk.SignToken(storetest.Sign, joint))
				w.members.recordToken(vdisk.SignToken(storetest.Sign, testCase.configBeforeHold))
				w.oracle.heldEpoch++
				w.members.recordToken(vdisk.SignToken(storetest.Sign, testCase.configAfterHold))
				for index, member := range joint.ListMembers() {
					observer := replicaObserver{oracle: &w.oracle, node: member.Node}
					observer.RecordWrite(vdisk.RecordedReplica{ConfigVersion: joint.Version, IsVoting: index != vdisk.LearnerIndex},
						vdisk.RecordedWrite{Epoch: writeEpoch, Sequence: 1, BlockCount: 1, IsAccepted: acceptanceMask&(1<<index) != 0})
				}
				if bits.OnesCount8(acceptanceMask&testCase.expectedVoterMask) >= vdisk.Quorum {
					require.NotNil(t, w.result.Violation, "acceptanceMask %04b", acceptanceMask)
					require.Equal(t, Fencing, w.result.Violation.Property)
				} else {
					require.Nil(t, w.result.Violation, "acceptanceMask %04b", acceptanceMask)
					require.False(t, vdisk.IsQuorum(acceptanceMask, joint.GetSharedMask()), "acceptanceMask %04b", acceptanceMask)
				}
			}
		})
	}
}
