# `disk recover` deleted the data of a survivor that had just begun to copy again

**Found by** the model that fixed [snapshot-empties-last-intact-copy](snapshot-empties-last-intact-copy.md), and shown by a test.

**Symptom.** A node with snapshots loses a commit, and both peers are lost during its copy. After `disk recover`, every block that it had not copied again gave an I/O error, although the node had had it intact.

**Cause.** The earlier data was under the retired key, which a replica deletes when it votes.

**Fix.** Such a seed first moves its settled, intact data back, about 4 MiB per tick, and meanwhile neither votes nor is copied. A later version stays. Each block frees its predecessor, and a restart repeats the pass.

Zero ranges are not moved back: the copy frees a retired block by zeroing it, so a zero range does not prove a discard. Discarded blocks therefore fail until they are overwritten. Retired unsettled writes are left out too, since a later seal may have voided them.

**Cost.** At most 80 MiB a second for such a segment.

**Test.** `TestGenerationHasTheRetiredBlocksOfItsSeed` in `internal/store/storetest`.
