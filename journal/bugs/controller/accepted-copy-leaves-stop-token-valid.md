# An override apart from the peer leaves a stop token valid

**Open.** Predicted in [stop records](../../decisions/stop-records.md), and shown on real processes by the model tester of that change. 0.4.0 waits in this case.

**How it showed.** Machine 3 is dead, and machine 1 stops in order and is snapshotted. Machine 2 is cut off. Machines 1 and 3 start with `--accept-old-records`, the records are confirmed, and a disk is deleted. Machine 3 dies again, machine 1 returns to its snapshot, and the partition heals. Machines 1 and 2 then list the deleted disk, with no operator.

**Cause.** The override is the one start that need not reach the peer, so the peer keeps its token.

**Why no fix is possible.** Machine 2 has received nothing since the stop, and machine 1 has the directory of that stop. Both have exactly the state of an orderly restart beside a dead machine, so any rule that refuses one refuses the other. The change stays: without it, one restart beside a dead machine stalls every disk, while this needs a partition, a rollback, two failures and an override against the runbook, which says to stop a controller that is given up.

**Test.** `TestOverrideApartFromThePeerEndsAStopRecord`, expected to fail.
