# Index pages that failed at the first start skipped the repair of a 0.4.0 log

**Found by** a tester of the store's fixes (a model), as a lead, and shown by a test.

**Symptom.** Once the pages were readable again, they referred to a file that counted as free.

**Cause.** The [repair](short-file-frees-live-file.md) runs only while the last commit has format 5, and finds the missing files in the index pages.

**Fix.** If any index pages fail then, every file counts as paged, and that is logged. A scan later frees the empty ones. Repeating the repair at a later start would be too late, since the file can be reused in between.

**Cost.** In that case the node needs space for its reserve of files again. Without it, the start fails before it has changed anything, and 0.4.0 can still repair the chunk.

**Test.** `TestFormat5IsRepairedAlthoughIndexPagesFailAtTheFirstStart` in `internal/store/engine`.
