# A guest froze when its pre-copy stalled after the first round

**Found by** a tester (a model) of QEMU guests. On 10.0 and 11.1, a guest answered nothing for up to 10 s while the source's agent was stopped or the destination's was frozen, and no pause was reported.

**Cause.** From 9.2 on, auto-converge syncs the dirty bitmap every 5 s on the main thread. That waits, with the global lock held, for a mutex that the migration thread holds while its write to the FIFO blocks.

**Fix.** While the FIFO is full and unread after the first round, the agent probes QEMU's monitor. After six probes of 250 ms without an answer it discards the stream and cancels the migration. A stall that does not block QEMU ends no attempt. On SIGTERM the agent cancels every pre-copy that has not paused its guest.

**Cost.** The guest can still be frozen for about 2 s, which no reported pause includes. An agent can take 5 s longer to exit if QEMU does not answer.

**Second fix.** An agent that crashed in a later round cancelled nothing. From 9.2 on, QEMU now has only the writing end of the FIFO during pre-copy, so that crash fails the migration, which also ends the throttle. It gets a reading end while it waits before its save, so it still never resumes a guest whose pause is confirmed.

**Third fix.** A frozen agent kept the FIFO open, so its guest still froze. The [throttle](../../decisions/qemu-throttle.md) no longer uses auto-converge, so the timer does not exist, and the probes of the first fix are deleted.

**Tests.** `TestGuestRunsAfterItsAgentCrashesInALaterRound` and `TestGuestRunsWhileItsAgentIsFrozenInALaterRound`.
