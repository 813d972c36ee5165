package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/coretest"
	"drainless/internal/rpc/nodepb"
)

func TestAttemptTimeoutFollowsProgress(t *testing.T) {
	for name, test := range map[string]struct {
		progress    *apiv1.PrecopyProgress
		isCancelled bool
	}{
		"advancing":      {&apiv1.PrecopyProgress{RoundNumber: 2, BytesPerSecond: 1 << 20}, false},
		"stalled":        {&apiv1.PrecopyProgress{RoundNumber: 1}, true},
		"endless rounds": {&apiv1.PrecopyProgress{RoundNumber: 1000, BytesPerSecond: 1 << 20}, true},
		"no report":      {nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			leader := coretest.LoadOpenAttempt(t)
			leader.SetAttemptTimeout(time.Millisecond) // The attempt is one second old.
			leader.ConnectAndDescribe("source", 1, &nodepb.HostHello{BootId: 1, Copies: []*nodepb.CopyReport{{
				VmId: coretest.StaleVMID, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: 4, AttemptId: 40,
				OutgoingAttemptId: coretest.StaleAttemptID, OutgoingPhase: apiv1.HandoffPhase_HANDOFF_PHASE_PRECOPY, OutgoingProgress: test.progress,
			}}})
			require.Equal(t, test.isCancelled, slices.ContainsFunc(leader.Sink.Commands[1], func(command *nodepb.HostCommand) bool { return command.GetCancel() != nil }))
		})
	}
}
