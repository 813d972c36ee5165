# A deposed leader answered from its old records

**Found by** a tester (a model) of the clients. For up to 4 s after a takeover it listed a deleted disk, and refused its name as taken.

**Cause.** Only the answers about safe hosts waited for a transaction.

**Fix.** Every answer does. Calls share transactions, so a read costs one commit of etcd in latency. A lease would avoid that, but would make answers depend on clocks.

**Test.** `TestLeaderWithoutAQuorumAnswersNoRead`.
