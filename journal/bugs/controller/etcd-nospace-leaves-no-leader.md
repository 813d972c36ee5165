# A full external etcd left no leader

**Found by** a tester (a model) of the known faults. With a quota of 2 MiB, `disk create` filled etcd, and every command then failed with "knows no leader".

**Cause.** A term is claimed and renewed with a put, which etcd refuses under its NOSPACE alarm.

**Fix.** A controller whose claim is refused compacts etcd, defragments its members and clears the alarm, as [the embedded member does](embedded-etcd-nospace.md). It does not if etcd has a key of another program, whose history that would drop. Then, and if live records fill the quota, commands and the log name the `etcdctl` steps, which need no leader. A leader without a put was rejected, because it could not exclude a second one.

That alone failed in three of five runs: `disk create` went on until live records filled the quota, and no deletion fitted. So new disks are then refused above 90%.

A new cluster now refuses an etcd that has other keys (`TestNewClusterRefusesASharedEtcd`). One that has records still starts, since a refusal would end a working cluster at its upgrade.

**An etcd that gets another program's keys later** kept its alarm even after its own compaction had freed the space. The controllers now defragment it and clear the alarm once a tenth of its quota is unused, and still never compact it.
With the documented `--auto-compaction-retention`, a shared etcd that history has filled so recovers without an operator.
The first build failed one run of its test on two busy cores: etcd's figure for the used space changes only with a transaction, and under the alarm none follows the compaction. So the controllers also clear the alarm while etcd seems full, and their next claim raises it again.

**Still open,** as `full-shared-etcd-leaves-no-leader`: it has no such compaction, or live keys fill it. Compacting it anyway was built, and failed both tests. A compaction applies to the whole key space, so it dropped the other program's history.
With live keys it freed nothing, and etcd raised its alarm again at the next claim. No fix exists for that case: above its quota etcd accepts only deletions, a term needs a put, and the only keys to delete are the records and the other program's.
`TestFullExternalEtcdWithAnotherProgramsKeyHasALeader` is expected to fail.

**Test.** `TestFullExternalEtcdKeepsSpaceForADeletion`, `TestDisksAreListedWithAFullExternalEtcd`, `TestFullSharedEtcdHasALeaderAfterItsOwnCompaction`.
