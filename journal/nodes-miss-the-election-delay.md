# A rolled-back majority elected a leader just before the nodes connected

**Found by** a run of the tests, in which the nodes arrived as the wait of 2.5 s ended.

**Cause.** Inferred from the logs: the wait covered one pause between connection attempts, and a node can spend an attempt on the absent controller.

**Fix.** The wait is 5 s.

**Test.** `TestRolledBackAndLaggingControllersWaitForTheIntactOne`, which failed only now and then without it.
