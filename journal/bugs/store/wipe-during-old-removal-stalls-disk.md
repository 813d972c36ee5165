# A wipe during a removal by 58714f6 stalled a disk

**Found by** a reading of [the design of learners](../../decisions/store-learners.md) (by a model). That release replaces a voter before its successor has copied. If another voter is then wiped, the successor must copy from the replaced one.

**Cause.** Both halves of [that mechanism](../../decisions/retired-source.md) were deleted: the controller's version that names the replaced voter, and the nodes' use of it.

**Fix.** The controller signs that version again for a removal that 58714f6 began. That covers the documented upgrade, which starts with the controllers and upgrades no store node while a segment is degraded.

**Still open.** If the successor or the replaced node is upgraded first, the segment waits for `disk recover`, which loses nothing. The nodes' half was not rebuilt. A source must now be checked for a rollback by its peers and the disk's host, and neither asks a node that has left the configuration. Exempting it would trade this wait for a possible wrong read.

**Test.** `TestWipeDuringARemovalThatBeganBeforeTheUpgradeLosesNoQuorum` in `test/upgrade`. `TestWipeDuringARemovalByAnOldControllerStallsNoRead` is expected to fail.
