# What became of the known issues of release e5a5bb6

These rows lost data, answered wrongly, concerned security, filled a store node or involved an old version. None is listed any more.

| Known issue | Test now |
|---|---|
| `restore-forgets-recovery`, `second-restore-applies-old-stop`, `late-nodes-hide-controller-rollback`, `host-attracts-vms`, `uefi-variable-lost-at-power-loss`, `stopped-disk-host-cut-is-healthy`, `replica-joined-after-disk-stop-stays-unverified`, `migration-replay-fills-store`, `waiting-replay-fills-nearly-full-store`, `old-source-misses-tcg-writes` | The test that expected the failure, under its name |
| `restore-forgets-unmarked-release` | `TestRecordsFromBeforeAReleaseServeNothingUntilConfirmed` |
| `removed-name-ends-patch-guard` | `TestHostIsNotRemovedWhileItsStoreNodeHasARebootAhead`, `TestHostIsNotRemovedBeforeItsPatchIsAcknowledged` |
| `tcg-runs-overwritten-code`, `tcg-comparison-exceeds-max-pause` | The refusal, in `TestTCGGuestIsAdoptedAndLeavesButIsNotBootedOrAccepted` |
| `suspend-at-stop-aborts-qemu` | The refusal, in `TestQEMUThatAbortsAtASuspendIsRefused` |
| `foreign-stores-stop-the-api-during-upgrade`, `wipe-during-old-removal-stalls-disk`, `old-agent-with-stopped-disk-blocks-rebuild`, `crashed-guest-cannot-move-to-old-host` | The refusal, in `TestNodesBeforeTheReleaseAreRefused` |
| `nic-reset-in-precopy-rolls-back` | [Unfixable](../bugs/qemu/nic-guest-cannot-leave-qemu-10-0.md). `TestNICRingsThatGrowInPrecopyCauseOneRollbackAndThenARefusal` |
