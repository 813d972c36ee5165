# After a restore, about 4,000 snapshots stopped every leader

**Found by** a tester (a model) of large fleets. Each term ended with "too many operations in txn request".

**Cause.** The first heartbeat of a store node cleared `IsRestored` of all its snapshots in one write group.

**Fix.** Each report has its own group. So do each timer, each message of a gateway's batch and each survey that ends, which had the same mistake. etcd's refusal is no longer retried and reported as a timeout.

**Cost.** None: the leader batches groups as before.

**Tests.** `TestReportsAfterARestoreAreWrittenInSmallGroups`. `coretest` now fails every test, the API generator included, on a group with more records of one kind than one object needs. A check against etcd's own limit would have needed 4,000 objects to fail.
