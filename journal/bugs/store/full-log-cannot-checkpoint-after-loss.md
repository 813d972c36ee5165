# A full log may have no room for the checkpoint after a lost commit

**Found by** a random damage test of the engine. In about one of 500 heavily loaded full logs with several damaged metadata pages, the checkpoint that records the loss did not fit. Each start then takes a new incarnation and appends a commit, until one fails with "store disk is full". No read returns wrong data.

**Cause.** A lost commit invalidates the checkpoint that was running, which has used the reserve, or hides that files were freed.

**Fix.** Each reserve has the files of one more checkpoint. A log that an earlier release has filled lacks them, and could then refuse the fences and discards that free its space. So they count only once the running process has had that many free files, towards which compaction works.
None of 9,000 damaged logs then failed, against 13 of 3,600.

**What failed.** Letting compaction move a victim that fits in its current destination changed none of nine failing logs. Their dead files are all among those that replay reads, and overwriting one would lose intact commits at a crash.
Rounding the checkpoint down to whole files, as the other reserves do, left 6 of 4,200 failing, all with a checkpoint of 0.6 to 0.7 files.

**Cost.** The size of one checkpoint stays free. An upgraded node that is full has the old risk until compaction has freed those files. Its error then asks for space.

**Test.** `TestFullLogCompletesCheckpointAfterLostCommit` in `internal/store/engine`.
