package localcluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateFileIsValidated(t *testing.T) {
	directory := t.TempDir()
	_, err := ReadState(directory)
	require.ErrorIs(t, err, ErrNoCluster)

	require.NoError(t, WriteState(directory, State{Version: StateVersion, SupervisorPID: os.Getpid(), IsReady: true}))
	state, err := ReadState(directory)
	require.NoError(t, err)
	require.False(t, state.IsRunning(), "a process id without the lock is stale")

	require.NoError(t, WriteState(directory, State{Version: 2}))
	_, err = ReadState(directory)
	require.ErrorContains(t, err, "format version 2, expected 1")
	require.Error(t, DeleteCluster(directory), "a directory without the lock file is not a cluster's")
	require.DirExists(t, directory)
}
