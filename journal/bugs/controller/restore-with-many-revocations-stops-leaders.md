# A restore that lacked about 4,000 revocations stopped every leader

**Found by** a tester (a model) of large fleets. Each term ended with "too many operations in txn request", and the nodes uploaded the list again after another restore.

**Cause.** `syncRevocations` put every missing entry into one write group.

**Fix.** A tick takes 256 entries, and each has its own group.

**Cost.** The records get 12,800 entries per second. The process enforces its whole list meanwhile.

**Test.** `TestLeaderRecordsMoreRevocationsThanOneTransactionHolds`, with a real etcd.
