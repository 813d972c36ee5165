# A change of leader cancelled a start that followed a restore

**Found by** a reading of the code (by a model). `vm start` waited for a host whose grant the records lacked, and the next leader cancelled it.

**Cause.** Only the first leader knew that the start was newer than that grant. The next took it for a restored start.

**Fix.** The start records the highest grant that the replicas had in its term. It stands as long as they have no higher one, and `--restore-from` clears that number.

**Test.** `TestStartAfterARestoreSurvivesAChangeOfLeader`, `TestStartBetweenTwoRestoresDoesNotUndoALaterStop` in `internal/controller/core`.
