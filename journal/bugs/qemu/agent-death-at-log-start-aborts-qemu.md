# An agent that died at the start of the dirty log aborted QEMU

**Found by** a reading of QEMU's source (by a model), and provoked on 7.2.22. A tester (a model) also lost 1 VM in 36 random kills on a busy machine. It takes one death of the agent, within one round trip per disk at the start of any migration.

**Cause.** The kernel resets a connection whose owner dies with a request unread. QEMU takes only an end of file for a disconnect. Before 10.0.4 it aborts after any other error in the start of the log.

**Fix.** Until the log has started, a separate process has duplicates of the disks' connections. If the agent dies, it shuts them down and empties them, so QEMU reads an end of file.

**Cost.** One short process for each migration from a QEMU before 10.1. If it cannot start, the migration proceeds without it.

**Test.** `TestQEMUSurvivesAnAgentThatDiesWithTheStartOfTheDirtyLogUnread`.
