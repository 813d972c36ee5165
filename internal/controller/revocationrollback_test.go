package controller_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

func TestRevokedOperatorGetsNoConfirmationCodeAfterARollbackWithoutNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	testCtx := c.ctx
	nodeCtx, stopNodes := context.WithCancel(testCtx)
	c.ctx = nodeCtx
	c.startNodes(1, 1)
	single := c.controllers[0]
	former, _ := c.connectOperator("former", 0)
	c.createWitnessedDisk("first")
	restore := c.saveSnapshot(single)
	c.revokeOperator("former")
	stopNodes()
	restarted := *c
	restarted.ctx = testCtx
	single.kill()
	restore()
	single.start()
	restarted.waitUntil("the records await their witnesses", func() bool {
		return restarted.getRecords().State == apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES
	})
	records, err := former.ReconcileCluster(testCtx, &apiv1.ReconcileClusterRequest{})
	require.NoError(t, err)
	require.Empty(t, records.ConfirmationCode)
	require.Contains(t, records.Cause, "start one, even an empty one")
}
