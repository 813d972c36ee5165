# A rolled-back node voted after one second

**Found by** a tester (a model) of the store. The documents had listed it as a limit.

**Symptom.** A node returned from a copy that lacked 50 writes, cut off from the controller, while the other node with those writes was down
and the host had lost its state. All 50 blocks read as old data, and later as new data again.

**Cause.** One second after its boot a replica accepted any one peer as its witness, even one that had been down since before the copy.

**Fix.** Such a replica is now [unverified](short-rollback-loses-write.md), so the start waits for the absent node. Passing on the controller's
position was not needed: it lags, so it could only have detected what the wait covers anyway. The cost is that of the wait.

**Tests.** `TestMembershipRules/drop-verification`, `TestOnlyAnOperatorEndsTheWaitForAnAbsentVoter`.
