package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestStatusOfClosedRecordsHasNoLiveCounts(t *testing.T) {
	for state, isClosed := range map[apiv1.RecordsState]bool{
		apiv1.RecordsState_RECORDS_STATE_OPEN: false, apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES: true, apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION: true,
	} {
		var fields table
		addClusterFields(&fields, &apiv1.ClusterStatus{DiskCount: 1, Reconciliation: &apiv1.Reconciliation{State: state}})
		if isClosed {
			require.NotRegexp(t, "degraded|running|connected", fmt.Sprint(fields))
		} else {
			require.Contains(t, fmt.Sprint(fields), "0 of 0 segments degraded")
		}
	}
}
