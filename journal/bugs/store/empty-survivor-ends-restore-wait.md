# An empty store node ended the wait for a recovery after a restore

**Found by** a tester (a model) of the store. After `--restore-from`, a recovery's survivor started without its mount. The two discarded replicas then served old data, and took an import that was later dropped.

**Cause.** Any admitted Hello ended the wait for a node. So did its replacement as dead, which needs a fourth node: that is why `TestConfirmationEndsTheWaitForAStoreAfterARestore` failed with four, if it waited for longer than `--store-dead-after`.

**Fix.** A restore records the incarnation that it waits for. The wait ends when that one reports, or an unknown one that already votes, or on `store confirm-down`, `confirm-empty` or `abandon`. An absent node is not replaced automatically until then. The cost is one `store abandon` for a node that was wiped since the backup and has not been rebuilt, if both peers of one of its replicas have restarted too.

**What failed.** Waiting for every wiped node refused the disk of `TestDiskLossDuringInterruptedRemovalLosesNothing`, whose other voters never stopped. Such a node now counts as [no survivor](../controller/restore-forgets-recovery.md).

**Test.** `TestEmptySurvivorEndsNoWaitAfterARestore`, `TestDiscardedVotersReplaceNoSurvivorAfterARestore`, and the test above with three and four nodes.
