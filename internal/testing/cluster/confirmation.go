package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
)

const reconcileInterval = 500 * time.Millisecond

// GetConfirmationCount returns how often Config.ConfirmsRecords has confirmed the controllers' records.
func (c *Cluster) GetConfirmationCount() int { return int(c.confirmationCount.Load()) }

// ConfirmRecords confirms the controllers' records as soon as the leader asks for it. A test calls
// it once it has stopped a witness for good, which Config.ConfirmsRecords cannot know.
func (c *Cluster) ConfirmRecords(ctx context.Context) error {
	return c.confirmRecordsOnce(ctx, c.Operator, func(records *apiv1.Reconciliation) bool { return records.ConfirmationCode != "" })
}

// confirmRecords acts as the operator until ctx ends. Its client is its own, so that it keeps c.Operator idle.
func (c *Cluster) confirmRecords(ctx context.Context, client *apiclient.Client) {
	defer client.Close()
	for ctx.Err() == nil {
		_ = c.confirmRecordsOnce(ctx, client, needsConfirmation) // It fails only when ctx ends.
	}
}

func (c *Cluster) confirmRecordsOnce(ctx context.Context, client *apiclient.Client, isNeeded func(*apiv1.Reconciliation) bool) error {
	for {
		if records, err := client.ReconcileCluster(ctx, &apiv1.ReconcileClusterRequest{}); err == nil && isNeeded(records) {
			if _, err := client.ReconcileCluster(ctx, &apiv1.ReconcileClusterRequest{ConfirmationCode: records.ConfirmationCode}); err == nil {
				c.confirmationCount.Add(1)
				return nil
			}
		}
		if err := clock.Sleep(ctx, reconcileInterval); err != nil {
			return fmt.Errorf("the leader has accepted no confirmation of its records: %w", err)
		}
	}
}

// needsConfirmation reports whether no start of a process can end the leader's wait.
func needsConfirmation(records *apiv1.Reconciliation) bool {
	isEmpty := func(witness *apiv1.WitnessStatus) bool {
		return witness.State == apiv1.WitnessState_WITNESS_STATE_EMPTY
	}
	switch records.State {
	case apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES:
		return slices.ContainsFunc(records.Witnesses, isEmpty)
	case apiv1.RecordsState_RECORDS_STATE_UNWITNESSED:
		// A witness that is joining agrees, but cannot release a write.
		return slices.ContainsFunc(records.Witnesses, isEmpty) && !slices.ContainsFunc(records.Witnesses, func(witness *apiv1.WitnessStatus) bool {
			return witness.State == apiv1.WitnessState_WITNESS_STATE_ABSENT || witness.State == apiv1.WitnessState_WITNESS_STATE_UNRESPONSIVE
		})
	default:
		return records.State == apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION
	}
}

// StopConfirming ends the effect of Config.ConfirmsRecords.
func (c *Cluster) StopConfirming() { c.stopConfirming() }
