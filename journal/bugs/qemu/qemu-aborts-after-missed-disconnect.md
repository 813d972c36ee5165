# QEMU before 9.1 aborts if dirty logging ends after a missed disconnect

**Found** in QEMU's source, as point 3 of [qemu-reconnect.md](../../decisions/qemu-reconnect.md), and now provoked on 7.2.22. It takes two deaths of the agent: one while the guest is paused, and one within milliseconds of the start or the cancellation of a later migration.

**Cause.** After the first death QEMU no longer notices a disconnect. It takes the disk for started, fails to send it the change of the dirty log, and calls `abort`.

**Fix.** No command restores the handler of that socket, but the back end recognizes such a QEMU by a connection without a handshake. The agent stops that guest from before `migrate` until the first sync, and from before `migrate_cancel` until the migration has ended. QEMU sends a stopped disk no change of the log, and survives a failed start or stop of a disk.

**Cost.** For those guests only, one more stop at the start and at the cancellation of an attempt. Each replays the pending requests, and no reported pause includes it. The first includes QEMU's first sync, which takes 0.5 to 1.6 s per GiB with TCG and already held back the guest's interrupts.

**Test.** `TestQEMUSurvivesBothEndsOfAMigrationAfterAMissedDisconnect` kills the agent after each of its two commands, and requires a stopped guest at both. It replaces a test that sent `migrate_cancel` through its own monitor, as the agent no longer does to such a running guest. `TestAdoptedQEMUThatHasMissedNothingStartsAMigrationWithoutAStop`.
