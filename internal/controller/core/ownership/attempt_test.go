package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/record"
)

func TestVMOfAnUnresolvableAttemptRunsOnlyOnItsDestination(t *testing.T) {
	for name, test := range map[string]struct {
		owner         *record.Holder
		isActive      bool
		expectedState apiv1.VmState
	}{
		"the destination runs it":            {&record.Holder{Host: "destination", GrantNumber: 2}, true, apiv1.VmState_VM_STATE_RUNNING},
		"the destination's copy has ended":   {&record.Holder{Host: "destination", GrantNumber: 2}, false, apiv1.VmState_VM_STATE_PAUSED},
		"the released source is owner again": {&record.Holder{Host: "source", GrantNumber: 1}, true, apiv1.VmState_VM_STATE_PAUSED},
	} {
		t.Run(name, func(t *testing.T) {
			vm := &record.Vm{Owner: test.owner, IsActive: test.isActive}
			attempt := &record.Attempt{HasArrived: true, Migration: &apiv1.Migration{Id: 1, GrantNumber: 2, Phase: apiv1.HandoffPhase_HANDOFF_PHASE_UNRESOLVABLE}}
			attempt.Migration.State = ownership.GetOpenState(vm, attempt, ownership.Host{}, false)
			require.Equal(t, test.expectedState, ownership.GetVMState(vm, attempt))
		})
	}
}
