package nodepb

// AgentRestartReason is the CopyReport.Reason beside IsDroppedByRestart. Release e5a5bb6
// has no such field, and stores this text instead.
const AgentRestartReason = "the agent restarted"

// UpgradeDroppedFlag returns IsDroppedByRestart for a host's record, also if release e5a5bb6 has written it.
func UpgradeDroppedFlag(isDroppedByRestart bool, reason string) bool {
	return isDroppedByRestart || reason == AgentRestartReason
}
