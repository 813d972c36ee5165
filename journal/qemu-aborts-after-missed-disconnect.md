# QEMU before 9.1 aborts if dirty logging ends after a missed disconnect

**Found** in QEMU's source, as point 3 of [qemu-reconnect.md](qemu-reconnect.md), and now provoked on 7.2.22. It takes two deaths of the agent: one while the guest is paused, and one within milliseconds of the start or the cancellation of a later migration.

**Cause.** After the first death QEMU no longer notices a disconnect. It takes the disk for started, fails to send it the change of the dirty log, and calls `abort`.

**Still open.** No command restores the handler of that socket: the device does not support `chardev-change`. Stopping the guest around a cancellation would postpone the end of the log to a safe time, but pauses every such guest and leaves the start exposed. QEMU 9.1 has the fix, and a migration or a cold start gives the guest a QEMU that has missed nothing.

**Test.** `TestQEMUSurvivesTheEndOfAMigrationAfterAMissedDisconnect` is an expected failure.
