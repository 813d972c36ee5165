# A restart of most controllers beside an absent controller or witness closes the records

**Found** at the design of the [witnesses](../../decisions/witnessed-records.md), as their cost.

**Fixed** for orderly restarts in turn. A controller that stops beside a dead one [resumes](../../decisions/stop-records.md) its vote and its followed position. After a confirmation, VMs [restart by themselves](confirmation-disables-auto-restart.md) once the witness returns.

**Not fixed** for a power cut. The proposal was to sync each write on a majority of the witnesses, and to open with a majority. On shared machines, A and B sync a write, A is rolled back with etcd, and B is absent: A and C then agree with the old records. The two sets must share two witnesses, so with three, either each write or each restart needs all of them. A write that needs all stops the API at each failure of a store node.

**Test.** `TestOrderlyRestartsBesideADeadControllerNeedNoOperator`. `TestRestartedControllersWaitForAnAbsentWitnessOrAConfirmation` has the wait.
