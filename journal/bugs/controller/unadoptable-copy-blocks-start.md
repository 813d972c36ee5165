# A copy that has lost its second disk blocks a start (open)

**Found** by seed 410638 of `TestRandomCallsAndRestores`, which still fails. It was not tried on real processes.

**Trigger.** A host is wrongly confirmed down while its VM has an attached disk. The VM is stopped with force, and the disk is detached and gets another user. A backup from before the copy's grant is restored, and the host returns.

**Effect.** `vm start` waits until an operator runs `vm stop --force`. No data is lost, and no second copy starts.

**Cause.** The copy cannot be adopted, since its second disk has had a later grant. Nothing supersedes it either: the restored records lack the stop, and the first disk has no later fence.

**Why it is open.** The fence of a second disk may be that of another user, so it stops no copy ([the design](../../decisions/restored-disk-lists.md)). The guest still runs on its first disk, and a start is no order to kill it. A safe rule for that did not fit the time that was left. The reason of the wait now names `vm stop --force`, which is no fix.

**Test.** `TestStartAfterARestoreEndsACopyThatHasLostItsSecondDisk` is expected to fail. It also asserts that the named command works.
