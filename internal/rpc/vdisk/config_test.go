package vdisk

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func signWithZeros([]byte) []byte      { return make([]byte, ed25519.SignatureSize) }
func acceptSignature(_, _ []byte) bool { return true }

func TestTokenHasTheLowestFormatVersionWithItsFields(t *testing.T) {
	const member = `{"node":"a","address":"b","incarnation":6,"joined_version":7}`
	const message = "\x01S" + `{"disk":1,"disk_bytes":2,"segment_bytes":3,"index":4,"version":5,"members":[` + member + "," + member + "," + member + "]}"
	token := message + string(signWithZeros(nil))
	config, err := VerifyToken[SegmentConfig](acceptSignature, []byte(token))
	require.NoError(t, err)
	require.Equal(t, token, string(SignToken(signWithZeros, config)))

	joint, recovered := config, config
	joint.Learner, recovered.RecoveryGrant = Member{Node: "d"}, 1
	require.Equal(t, []byte{2, 2}, []byte{SignToken(signWithZeros, joint)[0], SignToken(signWithZeros, recovered)[0]})

	_, err = VerifyToken[SegmentConfig](acceptSignature, []byte(strings.Replace(token, `"index"`, `"stripe":1,"index"`, 1)))
	require.ErrorContains(t, err, `unknown field "stripe"`)
}

func TestJointQuorumsIntersectThoseBeforeAndAfterThePromotion(t *testing.T) {
	for slot := range uint8(ReplicaCount) {
		config := SegmentConfig{Learner: Member{Node: "d"}, LearnerSlot: slot}
		quorumCount := 0
		for joint := range uint8(16) {
			if !IsQuorum(joint, config.GetSharedMask()) {
				continue
			}
			quorumCount++
			promoted := joint&^config.GetSharedMask() | joint>>LearnerIndex<<slot
			for plain := range uint8(8) {
				require.False(t, IsQuorum(plain, 0) && (plain&joint == 0 || plain&promoted == 0), "%04b and %03b", joint, plain)
			}
		}
		require.Equal(t, 6, quorumCount)
	}
}

func TestLearnerSharesANodeOnlyWithTheVoterOfItsSlot(t *testing.T) {
	config := SegmentConfig{Members: [ReplicaCount]Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}, Learner: Member{Node: "b", Incarnation: 1}}
	require.ErrorContains(t, config.ValidateMembers(), "is also the voter of slot 1")
	config.LearnerSlot = 1
	require.NoError(t, config.ValidateMembers())
	config.Learner.Incarnation = 0
	require.Error(t, config.ValidateMembers())
}

func TestMergeSegmentsKeepsTheNewestTokenOfEachIndex(t *testing.T) {
	acceptAll := func(_, _ []byte) bool { return true }
	sign := func(disk ID, index, version uint32) []byte {
		return SignToken(func([]byte) []byte { return make([]byte, ed25519.SignatureSize) }, SegmentConfig{Disk: disk, Index: index, Version: version})
	}
	saved := [][]byte{sign(1, 0, 2), sign(1, 1, 2), sign(1, 2, 2)}
	require.NoError(t, MergeSegments(acceptAll, saved, [][]byte{sign(1, 2, 3), sign(1, 0, 1), sign(2, 1, 9), sign(1, 3, 1)}))
	require.Equal(t, [][]byte{sign(1, 0, 2), sign(1, 1, 2), sign(1, 2, 3)}, saved)
}
