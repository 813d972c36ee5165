# A stop mark on a minority killed a later boot

**Found by** a tester (a model) of upgrades and restores. During a rolling upgrade only one store node stored the marks of several stops. While it was down, a backup was restored and the VM started under a lower grant. After its return, `vm migrate` killed the VM.

**Cause.** The leader took a stop mark, or any operator's grant, on one replica as proof that every lower grant had ended. A boot can begin without knowing a grant that no quorum has. Counting the replicas would not help, since a rebuild copies the grant to others.

**Fix.** Only a fence supersedes a running copy: a quorum had its grant before. A mark raises the grant counter, and still prevents an automatic start unless the leader has seen the VM run. The answer of a store node that stored no mark also no longer counts as its exact position.

**Cost.** If a host was wrongly confirmed down, its VM was stopped, and the records are restored to before both, the guest that never ended keeps running on its intact disks, as in release 1396873.

**Tests.** `TestUnfencedGrantFromBeforeABootDoesNotEndIt`, `TestOnlyAReplicaWithTheStopMarkHasAnExactPosition`.
