# A restored controller trusted a voter that had forgotten its promise

**Found by** reading the code. [store-learners.md](../../decisions/store-learners.md) had listed it as a limit.

**Symptom.** A and B accept a successor, and the controller signs it. A is rolled back, B is down, and the controllers are restored
from an earlier backup. A and C then choose another successor of the same version.

**Cause.** Only the controller witnesses promises, and the backup lacked the position that covers A's.

**Fix.** A restore marks each store's position. If the node's next Hello is from another process than the recorded one, its promises count
only together with those of both other voters. That ends for a segment once all three have reported that they accepted nothing, or with `store abandon`.

**Cost.** After a restore, a restart of one voter and the absence of another, that segment's members do not change until the node
returns or is abandoned. Requests are not affected. Records that go back in time without a restore have no mark, and remain exposed.

**Test.** `TestRestoredControllerSignsNoSecondSuccessorAfterARollback`.
