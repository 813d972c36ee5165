# A stall of etcd deposed the leader, and a few left a large fleet without one

**Found by** a developer (a model) with the fleet benchmark at 40,000 hosts, on 20 CPUs of a shared machine at a load average of 125 to 190. Six terms ended within two minutes. All five controllers then read the records again and again, and logged `leader changed`.

**Cause.** A follower that saw no renewal for 1.5 s sent its claim even if etcd could commit nothing, and four claims then raced with one renewal. A deposed leader reads 1.8 million records again, and one failed page restarted that. The nodes' reconnects meanwhile took the CPUs that etcd needed.
What began each stall was not found. The machine was short of CPUs, and all five members shared one disk with the backup.

**Fix.** A follower reads the leader key before its claim. If that takes over 300 ms, the leader gets another 1.5 s, once. A page of the load is repeated for 30 s.

**Cost.** One read in each failover, and 1.5 s more if etcd has no leader at that time.

**Still open.** A stall that ends just before the follower's read can still end a term, and so does one of over 6 s.

**Tests.** `TestLeaderGetsTimeToRenewAfterAStallOfEtcd` and `TestLoadSurvivesElectionsOfEtcd`.
