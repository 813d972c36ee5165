package qemu

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestThatQEMUHandlesAfterCompletionFailsTheAttempt(t *testing.T) {
	for event, expectedErr := range map[string]error{"SHUTDOWN": errGuestEnded, "RESET": errGuestReset} {
		t.Run(event, func(t *testing.T) {
			i, q := newScriptedInstance(t)
			q.mutex.Lock()
			q.events = []object{nil, {"event": event, "data": object{"guest": true}}}
			q.mutex.Unlock()
			require.ErrorIs(t, i.outgoing.sendGuestState(t.Context()), expectedErr)
		})
	}
}

func TestSelfPauseIsUndoneAfterAReset(t *testing.T) {
	i, q := newScriptedInstance(t)
	q.mutex.Lock()
	q.runState = runStatePrelaunch
	q.mutex.Unlock()
	require.NoError(t, i.EndMigration(t.Context()))
	require.Equal(t, []string{"cont"}, q.getChanges())
}

// A suspended guest can wake between a read and a write of its port.
func TestSuspendRequestIsNotRepeatedForASuspendedGuest(t *testing.T) {
	i, q := newScriptedInstance(t)
	q.mutex.Lock()
	q.runState = runStateSuspended
	q.mutex.Unlock()
	require.NoError(t, i.finishSuspend(t.Context()))
	require.Empty(t, q.getChanges())
}
