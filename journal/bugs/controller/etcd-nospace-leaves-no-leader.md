# A full external etcd left no leader

**Found by** a tester (a model) of the known faults. With a quota of 2 MiB, `disk create` filled etcd, and every command then failed with "knows no leader".

**Cause.** A term is claimed and renewed with a put, which etcd refuses under its NOSPACE alarm.

**Fix.** A controller whose claim is refused compacts etcd, defragments its members and clears the alarm, as [the embedded member does](embedded-etcd-nospace.md). It does not if etcd has a key of another program, whose history that would drop. Then, and if live records fill the quota, commands and the log name the `etcdctl` steps, which need no leader. A leader without a put was rejected, because it could not exclude a second one.

That alone failed in three of five runs: `disk create` went on until live records filled the quota, and no deletion fitted. So new disks are then refused above 90%.

A new cluster now refuses an etcd that has other keys (`TestNewClusterRefusesASharedEtcd`). One that has records still starts, since a refusal would end a working cluster at its upgrade.

**Still open,** as `full-shared-etcd-leaves-no-leader`: an etcd that gets another program's keys later. A compaction applies to the whole key space, so no controller can free only its own history, and clearing the alarm frees nothing. `TestFullExternalEtcdWithAnotherProgramsKeyHasALeader` is expected to fail.

**Test.** `TestFullExternalEtcdKeepsSpaceForADeletion`, `TestDisksAreListedWithAFullExternalEtcd`, `TestCallNamesTheRemedyForAFullExternalEtcd`.
