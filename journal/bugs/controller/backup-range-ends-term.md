# A backup of millions of records ended the leader's term

**Found by** a developer (a model), in the first run at the limit of snapshots. Two terms ended during one backup of 6 million records. The first ended 5 s after its start, and the leader's audit log had three gaps of 1 to 2 s.

**Cause.** etcd visits every key of a range whatever the limit, and applies no write meanwhile. Ranges followed key prefixes, so the first had every key, and several more had all snapshots. This is inferred from the timing and from etcd's code. The machine was overloaded, and two more terms ended outside the backup, for no known cause.

**Fix.** Each controller samples one key in 16,384 of those that it loads, follows or writes. A range ends at the next sample.

**Cost.** About 30 more requests per sample. A controller's first load has no samples yet. It stalls its own member, and with an external etcd possibly the one that the leader uses.

**Tests.** `TestNoRangeOfABackupHasMostKeys`, and `TestPagesHaveEachKeyOnce` with random samples.

A later backup of 4.6 million records, with as many snapshots, ended no term.

**Rejected.** Probing for a small range, since any range that has the first key may have all. Serving backups only from followers, since only the leader knows whether the records are closed.
