# Three faults of the store after a restore remain open

**Found by** the authors and testers (models) of earlier releases, as known limits. Each design below was rejected by reading, and none was built.

## `second-restore-reuses-generation` (K21)

Two recoveries from two restores of one backup get one generation, if the operator has given up every node of the first.

| Design | Why not |
|---|---|
| Order equal generations by a random id | The discarded recovery wins half of the time. |
| Take the step from the clock | A version has 12 bits for the generation. |
| Ignore a higher version in a generation that these records have started | A returned node would still keep its blocks as a learner or a former replica, under versions that the other recovery has used too. |
| Count the confirmations in the nodes' positions | It helps only if a node that followed the lost records is present, and needs a new field in every position. |

A fix needs a wider generation, which is in every token and request.

**Test.** `TestRecoveriesFromTwoRestoresOfOneBackupGetDifferentGenerations` is expected to fail.

## `tombstone-keeps-restored-disk-degraded` (K68)

A node's tombstone keeps a late request from creating an empty founding member. An order that clears it must therefore name a version from which the disk may return, and the node must store that in place of the tombstone. No data is lost meanwhile, and a fourth node ends it.

**Test.** `TestRestoredDiskGetsItsThirdReplicaOnTheNodeThatDeletedIt` is expected to fail.

## `unknown-snapshot-keeps-disk-degraded` (K69)

A replica reports only a count of damaged blocks, so the leader cannot leave out those of one cut. It could delete a cut that only one replica has, but a node sends no report for a replica without cuts, so a late report looks the same. Manifests make such cuts rarer: a snapshot that was ready is no longer unknown.
