# A copy that had lost its second disk blocked a start

**Found** by seed 410638 of `TestRandomCallsAndRestores`. It was not tried on real processes.

**How it showed.** A host was wrongly confirmed down while its VM had an attached disk. The VM was stopped with force, and the disk was detached and got another user. A backup from before the copy's grant was restored, and the host returned. `vm start` then waited until an operator ran `vm stop --force`.

**Cause.** The copy could not be adopted, since its second disk had had a later grant. Nothing superseded it either: the restored records lacked the stop, and the first disk had no later fence.

**Fix.** The leader surveys the disks for which an unadoptable copy has shown signed grants, and stops the copy if one has a later fence (`ensureLaterFence`). Its host would do the same at the guest's next request to that disk.
The fence of a second disk otherwise stops no copy, since [the disk may have left it](../../decisions/restored-disk-lists.md). Here the copy's own assignment shows that it has not.

**Rejected.** A later grant in the records is not enough: it may be unused, or from a timeline that an earlier restore gave up.

**Cost.** One survey for each disk of such a copy every 5 s, until it is adopted or ends.

**Test.** `TestStartAfterARestoreEndsACopyThatHasLostItsSecondDisk`.
