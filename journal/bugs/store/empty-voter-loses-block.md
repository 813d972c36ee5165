# A rebuild on the same node gave up that node's previous directory

**Found by** a tester (a model) of the store.

**Symptom.** The only voter with an intact copy of a completed, unsettled write started on an empty file system. A cold start stored the
block as lost, and it stayed an I/O error after the old file system returned.

**Cause.** A node that is a member was never a former replica, whatever its incarnation, so no search was pending.

**Fix.** The previous incarnation is a former replica from the start of the rebuild, as in `empty-former-replica-loses-block`. A read or a
recovery that finds no intact copy waits until it returns, or until `store abandon`.

**Test.** `TestOnlyDamagedBlocksWaitForADirectoryThatWasRebuiltInPlace`.
