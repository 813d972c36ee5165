package volume

import (
	"fmt"

	"drainless/internal/platform/testhook"
	"drainless/internal/store/client"
)

// needsOperator is false for a store that is only slow.
func needsOperator(stall client.Stall) bool {
	return stall.Reason != "" && stall.Reason != client.StallSlow && stall.Reason != client.StallRecovery
}

// isStalled is false for a recovery, which makes progress.
func (v *volume) isStalled() bool {
	return v.stall.Reason != "" && v.stall.Reason != client.StallRecovery
}

// recordStall is client.Config.OnStall. Callbacks may overtake each other, so each reads the latest value.
func (v *volume) recordStall(stall client.Stall) {
	v.latestStall.Store(&stall)
	v.set.postCallback(v.reportStall)
}

func (v *volume) reportStall() {
	config, previous := &v.set.config, v.stall
	switch v.stall = *v.latestStall.Load(); v.stall.Reason {
	case previous.Reason:
	case "":
		config.Logger.Info("the disk is no longer stalled", "disk", v.spec.Name)
	default:
		config.Logger.Warn("the disk is stalled", "disk", v.spec.Name, "reason", string(v.stall.Reason), "detail", v.stall.Detail)
	}
	if v.stall.NeedsRecovery && v.device != nil {
		testhook.MarkBranch("volume.recover_for_space")
		if err := v.device.RestartWithRecovery(); err != nil {
			config.Logger.Warn("cannot start the recovery of a replay that lacks space", "disk", v.spec.Name, "error", err)
		}
	}
	if v.isStalled() && v.onStall != nil {
		v.set.postCallback(v.onStall)
	}
	for _, stalled := range v.set.listVolumes() {
		if needsOperator(stalled.stall) {
			config.OnStall(fmt.Sprintf("disk %s: %s", stalled.spec.Name, stalled.stall))
			return
		}
	}
	config.OnStall("")
}

// ListStallReasons returns one reason for each disk that waits. It is for callbacks.
func (s *Set) ListStallReasons() (reasons []client.StallReason) {
	for _, v := range s.listVolumes() {
		if v.stall.Reason != "" {
			reasons = append(reasons, v.stall.Reason)
		}
	}
	return reasons
}
