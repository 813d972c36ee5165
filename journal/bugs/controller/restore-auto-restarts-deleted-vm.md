# A deleted VM booted by itself after a restore

**Found by** a tester (a model) of the operator's tools. A VM with `--auto-restart` was deleted after the backup, and its disk got a new image. After the restore it booted and overwrote that image.

**Cause.** The restart waited only until every host had reported. A stop left no evidence outside the records.

**Fix.** A restored record, and any grant that the record lacks, set `needs_manual_start`, which only a running copy or `vm start` clears. It also cancels a pending start. A stop, a deletion and a power-off register a grant that nobody holds, so records from before them lack a grant even if they have no mark. Such a VM is shown as stopped, so `vm start-lost` leaves it alone.

**Cost.** A stop takes one durable write on the replicas, and one grant number. After `--restore-from`, a VM that was lost meanwhile needs `vm start`.

**What failed.** A mark under the last used number would have saved that number, but two stops with no start between them could then not be told apart. At first a mark that reached no quorum was not repeated for 2 s, in which stops returned without one. The simulation found that in 7 of 11,000 seeds, and `TestStopRepeatsAMarkThatReachedNoQuorum` shows it.

**Test.** `TestStoppedVMDoesNotStartByItselfAfterARestore`, `TestRestoredStartDoesNotBootAVMThatWasStoppedSince`, `TestVMThatWasDeletedSinceTheBackupIsNotListedAsLost`, `TestStopMarkIsKeptAndRefusesEarlierGrants`, and the simulation's restores across a stop.
