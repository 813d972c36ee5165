# A replica that joins between a guest's end and its report gets no exact position

**Found by** a tester of replication (a model).

**Symptom.** If that replica later restarts while another voter is down, the disk waits for that voter. No data is lost.

**Cause.** The controller took a member for unused only if it joined after the versions at the time of the report.

**Fix.** The exact state of a cold start has each segment's version. The host already keeps that word, raises it with each new member that answers, and hands it over. The controller takes the final value instead of its own version. A member that joined later and has no position has answered neither this owner nor, since it joined after the start, an earlier one.

**Rejected.** The host's version alone is zero after a cold start that imported all positions. To call every member without a position unused would verify one that had answered an owner which lost its state.

**Cost.** The exported state has format 3, which 0.4.0 reads, and so 40 more bytes per segment in a handoff. The controller removes the versions before it stores a state. A host of 0.4.0 drops them, and the controller then uses its own.

**Test.** `TestOnlyAMemberThatJoinsAfterAUsersStartCountsAsUnused` in `internal/controller/core/segments`.
