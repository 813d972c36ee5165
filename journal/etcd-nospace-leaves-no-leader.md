# A full external etcd leaves no leader

**Found by** a tester (a model) of the known faults. With a quota of 2 MiB, `disk create` filled etcd, and every command then failed with "knows no leader".

**Cause.** A term is claimed and renewed with a put, which etcd refuses under its NOSPACE alarm.

**Fix.** In part. `GetLeader` has a new field `problem`, so commands and the log name the quota and the `etcdctl` commands. A leader returns by itself once the alarm is cleared.

**Open.** Lists, deletions and backups still fail until then. [The embedded member's recovery](embedded-etcd-nospace.md) was not extended: a compaction drops the history of every user of that etcd, a defragmentation blocks them, and neither helps if live keys fill it. A leader without a put could not exclude a second one.

**Test.** `TestCallNamesTheRemedyForAFullExternalEtcd`. `TestDisksAreListedWithAFullExternalEtcd` is expected to fail.
