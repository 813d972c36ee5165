# A running VM with a stopped disk verified no restarted replica

**Found by** a tester (a model) of the core. The guest had reset its disk, one store node was down or wiped, and another restarted. The disk had no quorum, so its migration hung, the wiped node was not rebuilt, and the advice was `store abandon`.

**Cause.** An owner without a session presents its positions in a query, and a query verified nothing.

**Fix.** A query verifies if it has `FlagCurrentOwner` and its epoch is not below the fence. The agent sets the flag only while the devices may start, which ends before a source exports its state. A released source, also after an agent restart, and an agent of an earlier release therefore verify nothing: a replica that was rolled back to before the destination's fence has all of their positions.

**Test.** `TestOwnerWithAStoppedDeviceVerifiesARestartedReplica`, `TestFormerOwnerVerifiesNoRolledBackReplica` and `TestDisksHaveACurrentOwnerOnlyWhileStartsArePermitted`.
