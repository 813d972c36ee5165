# A full log may have no room for the checkpoint after a lost commit

**Found by** a random damage test of the engine. In about one of 500 heavily loaded full logs with several damaged metadata pages, the checkpoint that records the loss did not fit. Each start then takes a new incarnation and appends a commit, until one fails with "store disk is full". No read returns wrong data.

**Cause.** A lost commit invalidates the checkpoint that was running, which has used the reserve, or hides that files were freed.

**Open.** Letting compaction move a victim that fits in its current destination changed none of nine failing logs. Their dead files are all among those that replay reads, and overwriting one would lose intact commits at a crash. The node recovers once its file system has space for a few more files, and its error says so.

Adding the size of one more checkpoint to each reserve took the failures from 13 of 3,600 damaged logs to none. It was not kept, on reasoning alone: a log that an
earlier release has filled lacks those files, so after the upgrade it could refuse the fences and discards that free its space. A fix must raise the reserves of each log only once it has had that many free files.

**Test.** `TestFullLogCompletesCheckpointAfterLostCommit` in `internal/store/engine` is expected to fail, and requires that more space ends the state.

`TestAnyDamageIsAdmittedAndYieldsNoWrongData` meets the same state in 2 of its first 3,000 seeds, 384 and 1803. In both, less than one log file is free and the loss has no checkpoint. With more space, both pass every check.
