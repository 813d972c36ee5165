# Three faults of the store after a restore remain open

**Found by** the authors and testers (models) of earlier releases, as known limits. Each design below was rejected by reading, unless it has a result.

## `second-restore-reuses-generation` (K21)

Two recoveries from two restores of one backup get one generation, if the operator has given up every node of the first.

| Design | Why not |
|---|---|
| Order equal generations by a random id | The discarded recovery wins half of the time. |
| Take the step from the clock | A version has 12 bits for the generation. |
| Ignore a higher version in a generation that these records have started | Built, with a bit per segment, and run in `coretest`. The first recovery had one more version, from a growth. Without the bit, it replaced the second as soon as its nodes returned. With it, the second stayed until the next confirmation, which must clear the bit, and was then replaced. A returned node would also keep its blocks as a learner or a former replica, under versions that the other recovery has used too. |
| Count the confirmations in the nodes' positions | It helps only if a node that followed the lost records is present, and needs a new field in every position. |
| With that bit, skip past the rival's version, and then drop its replicas | It closes that case only if the nodes return before the next confirmation, and not if the first records have recovered the disk twice. |

A fix needs a wider generation, which is in every token and request. With today's tokens none exists: after a third restore of the same backup, the leader meets two signed chains with one generation and one recovery grant, and has no record of either. Swapping the order of the two recoveries gives it the same inputs.
The operator's confirmation has stated that the first recovery's nodes were up, and [the limits](../../../docs/guarantees.md#limits) say what follows if that is false.

**Test.** `TestRecoveriesFromTwoRestoresOfOneBackupGetDifferentGenerations` is expected to fail.

## `tombstone-keeps-restored-disk-degraded` (K68)

A node's tombstone keeps a late request from creating an empty founding member. An order that clears it must therefore name a version from which the disk may return, and the node must store that in place of the tombstone. No data is lost meanwhile, and a fourth node ends it.

**Test.** `TestRestoredDiskGetsItsThirdReplicaOnTheNodeThatDeletedIt` is expected to fail.

## `unknown-snapshot-keeps-disk-degraded` (K69)

A replica reports only a count of damaged blocks, so the leader cannot leave out those of one cut. It could delete a cut that only one replica has, but a node sends no report for a replica without cuts, so a late report looks the same. Manifests make such cuts rarer: a snapshot that was ready is no longer unknown.
