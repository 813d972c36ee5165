# A replica that joins between a guest's end and its report gets no exact position

**Found by** a tester of replication (a model).

**Symptom.** If that replica later restarts while another voter is down, the disk waits for that voter. No data is lost.

**Cause.** The controller takes a member for unused only if it joined after the versions at the time of the report.

**Open.** Nothing was built. The version in the host's state is that of its last new entry, and is zero after a cold start that imported all of them. A member without a position may also have answered an earlier owner that lost its state, and to call it unused would verify a replica that lacks a write. A safe fix needs the versions at the cold start, in the disk's record.

**Test.** `TestMemberThatJoinsBeforeALateEndReportGetsAnExactPosition` in `internal/controller/core/segments` is expected to fail.
