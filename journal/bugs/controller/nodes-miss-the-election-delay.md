# A rolled-back majority elected a leader just before the nodes connected

**Found by** a run of the tests, in which the nodes arrived as the wait of 2.5 s ended.

**Cause.** Inferred from the logs: the wait covered only one pause between a node's rounds of connection attempts, and the machine was overloaded.

**Fix.** The wait is 5 s.

**Test.** `TestRolledBackAndLaggingControllersWaitForTheIntactOne`, which failed only now and then without it.
