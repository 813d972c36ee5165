package cluster

import (
	"context"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/pki"
)

const (
	reconcileInterval = 500 * time.Millisecond
	// witnessReturnTimeout is how long the operator waits for a stopped witness. A confirmation aborts a wave.
	witnessReturnTimeout = 15 * time.Second
)

// GetConfirmationCount returns how often Config.ConfirmsRecords has confirmed the controllers' records.
func (c *Cluster) GetConfirmationCount() int { return int(c.confirmationCount.Load()) }

// confirmRecords acts as the operator until ctx ends. Its client is its own, so that it keeps c.Operator idle.
func (c *Cluster) confirmRecords(ctx context.Context, client *apiclient.Client) {
	defer client.Close()
	for deadline := time.Now().Add(witnessReturnTimeout); clock.Sleep(ctx, reconcileInterval) == nil; {
		records, err := client.ReconcileCluster(ctx, &apiv1.ReconcileClusterRequest{})
		if err != nil || !c.needsConfirmation(records) {
			deadline = time.Now().Add(witnessReturnTimeout)
		} else if records.State == apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION || time.Now().After(deadline) {
			if _, err := client.ReconcileCluster(ctx, &apiv1.ReconcileClusterRequest{ConfirmationCode: records.ConfirmationCode}); err == nil {
				c.confirmationCount.Add(1)
			}
			deadline = time.Now().Add(witnessReturnTimeout)
		}
	}
}

// needsConfirmation reports whether no running process can end the leader's wait.
func (c *Cluster) needsConfirmation(records *apiv1.Reconciliation) bool {
	isRunning := func(node *Node) bool { return node != nil && node.GetPID() != 0 }
	var lostCount, expectedCount int
	for _, witness := range records.Witnesses {
		switch {
		case witness.State == apiv1.WitnessState_WITNESS_STATE_AGREES:
		case witness.State != apiv1.WitnessState_WITNESS_STATE_EMPTY && isRunning(c.GetNode(witness.Name)):
			expectedCount++
		default:
			lostCount++
		}
	}
	switch records.State {
	case apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES:
		return lostCount > 0
	case apiv1.RecordsState_RECORDS_STATE_UNWITNESSED:
		return expectedCount == 0 && slices.ContainsFunc(c.GetNodes(pki.RoleStore), isRunning)
	default:
		return records.State == apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION
	}
}
