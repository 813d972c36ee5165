package etcd

import (
	"crypto/tls"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

func TestPeerDialerKeepsTheLastValidCertificate(t *testing.T) {
	config := MemberConfig{
		Credentials: pkitest.NewAuthority(t).Issue(pki.RoleController, "first"), Logger: slog.New(slog.DiscardHandler), DataDirectory: t.TempDir(),
	}
	require.NoError(t, os.WriteFile(config.Credentials.CertificatePath(), []byte("invalid"), 0o600))
	require.NoError(t, savePeerCredentials(config))
	files := newEtcdConfig(config, map[string]string{"first": "127.0.0.1:1"}).PeerTLSInfo
	_, err := tls.LoadX509KeyPair(files.CertFile, files.KeyFile)
	require.NoError(t, err)
}

func TestLogIsFlushedBeforeEtcdEndsTheProcess(t *testing.T) {
	isFlushed := false
	logger := newEtcdLogger(MemberConfig{Logger: slog.New(slog.DiscardHandler), FlushLog: func() { isFlushed = true }})
	require.Panics(t, func() { logger.Panic("failed to commit") })
	require.True(t, isFlushed)
}

func TestMembersThatLackCommittedEntriesFormNoQuorum(t *testing.T) {
	newState := func(index uint64, isRunning bool) memberState {
		return memberState{LogEnd: &logEntry{Term: 2, Index: index}, IsRunning: isRunning}
	}
	for name, test := range map[string]struct {
		states        map[string]memberState
		expectedNames []string
	}{
		"the candidate has not started": {map[string]memberState{"a": newState(5, false), "b": newState(10, false), "c": newState(5, false)}, []string{"b"}},
		"two agree, one is absent":      {map[string]memberState{"a": newState(10, false), "b": newState(10, false)}, nil},
		"one lags, one is absent":       {map[string]memberState{"a": newState(5, false), "b": newState(10, true)}, nil},
		"two lag, one is absent":        {map[string]memberState{"a": newState(5, false), "b": newState(9, false)}, nil},
		"two lag":                       {map[string]memberState{"a": newState(5, false), "b": newState(9, false), "c": newState(10, true)}, []string{"a"}},
		"one that lags is running":      {map[string]memberState{"a": newState(5, false), "b": newState(9, true), "c": newState(10, true)}, nil},
		"all have lost the entries":     {map[string]memberState{"a": newState(5, false), "b": newState(6, false), "c": newState(7, false)}, []string{"c"}},
		"one is empty":                  {map[string]memberState{"a": {}, "b": newState(9, false), "c": newState(10, true)}, []string{"a", "b"}},
		"all answer":                    {map[string]memberState{"a": newState(11, false), "b": newState(12, false), "c": newState(12, false)}, []string{"b", "c"}},
	} {
		var actualNames []string
		for ownName, state := range test.states {
			if !state.IsRunning && checkVote(ownName, []string{"a", "b", "c"}, test.states) == nil {
				actualNames = append(actualNames, ownName)
			}
		}
		require.ElementsMatch(t, test.expectedNames, actualNames, name)
	}
}

func startSingleMember(t *testing.T) *Member {
	credentials := pkitest.NewAuthority(t).Issue(pki.RoleController, "first")
	member, err := StartMember(t.Context(), MemberConfig{
		Credentials: credentials, Logger: slog.New(slog.DiscardHandler), ControllerAddress: "127.0.0.1:1", DataDirectory: t.TempDir(), PeerListen: "127.0.0.1:0",
	})
	require.NoError(t, err)
	t.Cleanup(member.Close)
	return member
}

func TestQuorumIsCountedFromTheStoredMembers(t *testing.T) {
	member := startSingleMember(t)
	_, err := member.Client.MemberAddAsLearner(t.Context(), []string{"https://127.0.0.1:2"})
	require.NoError(t, err)
	require.Equal(t, []string{"first"}, member.ListNames())
	_, err = member.Client.MemberAdd(t.Context(), []string{"https://127.0.0.1:3"})
	require.NoError(t, err)
	require.Len(t, member.ListNames(), 2)
}

func TestMemberWithoutAQuorumConfirmsNoLeader(t *testing.T) {
	member := startSingleMember(t)
	require.True(t, member.etcd.confirmLeader(t.Context()))
	_, err := member.Client.MemberAdd(t.Context(), []string{"https://127.0.0.1:3"})
	require.NoError(t, err)
	require.False(t, member.etcd.confirmLeader(t.Context()), "it still names itself as the leader")
}
