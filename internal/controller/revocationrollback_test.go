package controller_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/knownissue"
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
	var violation error
	if records.GetConfirmationCode() != "" {
		require.NoError(t, err)
		violation = errors.New("the revoked operator has the confirmation code")
	}
	knownissue.ExpectFailure(t, "revoked-operator-confirms-rolled-back-records", violation)
}
