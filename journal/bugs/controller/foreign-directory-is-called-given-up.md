# A data directory of another cluster was said to have given-up records

**Found by** a run of the whole test suite, before any release had it.. `TestControllerWithItsOwnEtcdIsNoSecondLeader` sometimes waited without end. The controller advised moving its directory away, although in this case either cluster may have the records.

**Cause.** The new check for given-up entries compared the logs of two different clusters, and ran before the check that tells which one to keep.

**Fix.** The request has the log's cluster id, and another cluster's entry is not compared. etcd itself refuses that member's messages.

**Cost.** None.

**Test.** `TestOnlyAnEntryOfTheSameClusterCanBeGivenUp`, and the test above.
