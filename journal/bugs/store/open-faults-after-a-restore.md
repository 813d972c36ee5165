# Two faults of the store after a restore remain open

**Found by** the authors and testers (models) of earlier releases, as known limits. Each design below was rejected by reading, unless it has a result.

## `tombstone-keeps-restored-disk-degraded` (K68)

A node's tombstone keeps a late request from creating an empty founding member. An order that clears it must therefore name a version from which the disk may return, and the node must store that in place of the tombstone. No data is lost meanwhile, and a fourth node ends it.

**Test.** `TestRestoredDiskGetsItsThirdReplicaOnTheNodeThatDeletedIt` is expected to fail.
