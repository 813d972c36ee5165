# A backup of rolled-back records replaced the good one

**Found by** a tester (a model) of the controllers. A controller returned from a snapshot, and every store node was refused. `controller backup` exited with 0 and replaced the only copy of a later VM's record.

**Cause.** The export ignored the refusals, and the check of the existing file compared only disks.

**Fix.** A backup has the leader key, and the existing file is checked like a node's position, which needs no connected node. A page also names the leader's evidence of missing records, and then no file is written. `--overwrite` skips both checks.

**Test.** `TestRollbackWithinOneTermIsDetected`, `TestBackupWithLaterWritesIsNotReplaced`.
