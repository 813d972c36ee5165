package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestNoticeHooksKeepTheirGroupsBudget(t *testing.T) {
	running := runningNotices{}
	replica := &apiv1.WaveNotice{Id: 2, VmName: "replica", Group: "database"}
	require.True(t, running.addWithinBudget(&apiv1.WaveNotice{Id: 1, VmName: "primary", Group: "database"}, 1))
	require.False(t, running.addWithinBudget(replica, 1))
	require.False(t, running.addWithinBudget(&apiv1.WaveNotice{Id: 3, VmName: "primary", Group: "database"}, 2), "a new leader has repeated the notice")
	require.True(t, running.addWithinBudget(&apiv1.WaveNotice{Id: 4, VmName: "web-0"}, 1))
	require.True(t, running.addWithinBudget(&apiv1.WaveNotice{Id: 5, VmName: "web-1"}, 1))
	delete(running, 1)
	require.True(t, running.addWithinBudget(replica, 1))
}
