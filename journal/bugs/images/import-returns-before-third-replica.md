# An import returned before its third replicas had the data

**Found by** a run of the tests under the race detector. A test imported 6 MiB, saw no degraded segment, wiped two nodes and recovered 5 MiB from the third.

**Cause.** The import exited on a quorum, and its queued writes to the third replica ended with the process. Until that replica noticed the gap, the disk showed as not degraded.

**Fix.** The reply to the import's last fence says whether the replica has every write up to the watermark, and the import repeats it to a lagging member for up to 10 s. By then that member has reported itself as behind. It does not wait for a member whose link is down; the others compare with it at once. Waiting for three replies to the fence would not do, since a fence overtakes data. The cost is up to 10 s per import while a member is slow or a learner copies.

**Test.** `TestSettleTellsWhetherTheThirdReplicaHasEveryWrite` in `internal/store/storetest`.
