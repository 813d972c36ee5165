# Without a leader, stalled disks raised no alert

**Found by** a tester (a model) of plain use. Two store nodes and the controller were killed, and the only critical alert said "Guests run".

**Cause.** Both rules for stalls used the leader's gauges.

**Fix.** `DrainlessDisksStalled` uses the agents' gauge. The two alerts of the controllers no longer say that guests run, and link the section on closed records.

**Test.** `TestStalledDisksRaiseAnAlertWithoutALeader`. The deployment test checks that an agent exports the series.
