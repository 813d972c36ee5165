package etcd

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfAStopMarkerHasAnotherID(t *testing.T) {
	config := MemberConfig{DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir()}
	savedID, err := saveStopMarker(config, "token")
	require.NoError(t, err)
	copied := config
	copied.RuntimeDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(copied.RuntimeDirectory, os.DirFS(config.RuntimeDirectory)))
	takenID, err := takeStopMarker(config)
	require.NoError(t, err)
	require.Equal(t, savedID, takenID)
	copiedID, err := takeStopMarker(copied)
	require.NoError(t, err)
	require.NotContains(t, []string{"", savedID}, copiedID)
}

func TestLearnerIsNoVoter(t *testing.T) {
	members := []peerMember{{Name: "voter"}, {Name: "learner", IsLearner: true}}
	require.Equal(t, []bool{true, false, false}, []bool{isVoter(members, "voter"), isVoter(members, "learner"), isVoter(members, "removed")})
}
