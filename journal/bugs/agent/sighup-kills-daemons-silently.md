# SIGHUP killed a daemon without a log line

**Found by** model testers, whose daemons ended with their shell. Nothing said which signal had stopped a daemon either.

**Cause.** Only SIGINT and SIGTERM had a handler, and it logged nothing.

**Fix.** Every daemon logs those two before it stops, and logs and ignores SIGHUP. Stopping at SIGHUP was rejected, because tools send it to ask for a reload, and an agent's end stalls its guests' disks.

**Cost.** A daemon that was started in a terminal outlives it.

**Test.** `TestDaemonsSurviveSIGHUPAndLogTheSignalThatEndsThem`.
