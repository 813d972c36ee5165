# An import made a half-empty node report itself as full

**Found by** the list of admitted faults (a model). Snapshots then failed for 5 s.

**Cause.** Unsettled writes count three times, for their recovery, so a small node refuses some of an import's 32 MiB in flight until the earlier ones have settled. Each refusal set the node's flag.

**Fix.** The [limit on an import's new blocks](../store/clone-of-trimmed-disk-fills-store.md) had already ended that for a new disk. A refusal of an import's overwrites for their backlog now does not count either. It still paces the import, and a guest's refused write still sets the flag.

**Cost.** None.

**Test.** `TestBacklogOfAnImportDoesNotCountAsAFullNode`.
