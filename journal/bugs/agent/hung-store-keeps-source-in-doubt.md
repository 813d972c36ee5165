# A hung store node kept a released source in doubt

**Found by** a tester (a model) of the core. A source that could not reach its destination stayed in doubt although two replicas had the new fence, because the third had a hung disk.

**Cause.** A fence query ended only when every connected replica had answered, and no other query started meanwhile.

**Fix.** A query ends as soon as any replica of any disk reports a later grant. While it is open, the replicas that have answered are asked again.

**Cost.** Those repeated queries, only while a handoff is in doubt.

**Test.** `TestQueryReportsALaterFenceWhileOneReplicaWithholdsItsReply` and `TestLaterFenceOfOneDiskEndsTheQuery`.
