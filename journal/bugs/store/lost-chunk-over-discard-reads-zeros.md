# After `disk recover`, a lost index chunk read as zeros if its range was once discarded

**Found by** a tester of the store's fixes (a model).

## How it showed

A guest discarded its disk, as mkfs does, and wrote 40 MiB. Two nodes were wiped, and the third lost the index pages of two chunks. After the recovery, their blocks read as zeros with a success status. Under a snapshot they had its older data.

## Cause

[The recovery](lost-index-chunk-is-unrecoverable.md) marked those blocks with the lowest version. Once it had dropped the pages, the zero range or the layer beneath them won against that mark.

## Fix

A block with such a version beneath it gets the next one, as a lost block. The unreadable version is at least that high, so a seed that has it still supplies it.

## Cost

Those blocks take an index entry each, and count as damaged until they are overwritten. A discard that repair delivered after the chunk was paged may become an I/O error too. Another seed's older version of a block still wins against the mark, as the plan states.

## Test

`TestGenerationReturnsNoOlderVersionFromBeneathAnUnreadableChunk` in `internal/store/storetest`.
