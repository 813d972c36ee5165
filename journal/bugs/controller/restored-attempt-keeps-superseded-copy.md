# A restored open attempt kept a superseded copy running

**Found by** `TestRandomCallsAndRestores`, in 1 of 3,000 seeds. It needs a backup during a migration, and a false `host confirm-down` of its destination. The attempt stayed in doubt, and the VM could not start.

**Cause.** The leader kept every copy of the open attempt. A later boot's fence kept this one from becoming the owner, and a running copy gives no binding answer.

**Fix.** The leader stops a running copy of the attempt that is superseded and is not the owner.

**Test.** `TestSupersededCopyOfARestoredAttemptIsStopped`.
