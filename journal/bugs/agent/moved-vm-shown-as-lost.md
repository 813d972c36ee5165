# After a restore, a running VM was shown as lost

**Found by** a reading of the documents (by a model), which listed it as a limit. A VM had moved since the backup to a host that was disconnected. It was `lost`.

**Cause.** The state said only that the recorded copy had ended.

**Fix.** Such a VM is `unknown` while its record is stale, or the replicas have a later grant of an absent host. Programs that read the state see a new value.

**What remains.** A VM on a dead host stays `running`, with `is_host_connected` false and a reason that says so. A dead host and one that is cut off send the controllers the same silence, so no state is right for both, and the API has always defined `running` to include this. After a restore without a mark, a VM whose source has rebooted is `lost` until a quorum of its disk answers, since nothing else knows of the move. A stall that an agent's restart left unmeasured [counts against its budget](../waves/unreported-stall-escapes-budget.md).

**Test.** `TestVMThatMovedSinceTheBackupIsNotShownAsLost`. `TestStaleRecordStartsNoSecondCopy` expected `lost` of a running VM, and now expects `unknown`.
