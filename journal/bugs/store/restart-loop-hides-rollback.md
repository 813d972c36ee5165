# Failed starts erased the evidence of a rollback

**Found by** a tester (a model) of the store.

**Symptom.** A node was restored from an old copy, and its service manager restarted it 70 times because its address was not
configured. It then voted with old data, although the host and the controller remembered the lost position.

**Cause.** Every start added a record to a history of 64 boots, and a position from before that history was accepted. Starts that
failed before they saved a record also moved the previous boot's end forward. The controller accepted a history that lacked the boot
that it had witnessed.

**Fix.** A full history evicts the oldest boot that stored nothing, and a boot's end excludes the records of later failed starts.
Nodes and the controller share one lookup, `wire.BootHistory.CheckPosition`. A position whose boot was evicted all the same is
*unknown*: it proves no rollback, and [verifies](short-rollback-loses-write.md) no replica.

**Cost.** None. No format changed.

**Not chosen.** Listening before the engine opens covers only one cause of a failed start, and makes a node that replays its log
look frozen instead of down.

**Tests.** `TestFailedStartsDoNotHideARollback`, `TestCheckPosition`.
