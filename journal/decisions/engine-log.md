# A log with checkpoints inside it

## Problem

A replica stores several versions of a block, and later drops some of them: by a watermark, a seal, a zero range or a deleted
disk. It has to acknowledge with one `fdatasync`, restart quickly, notice every loss of acknowledged data, and be cheap enough to
create that a simulation can build millions.

## Options

Only the third was built. The others were rejected by reasoning, so they have no numbers.

1. **Self-describing files, replayed in full.** Compaction removes files in any order, so every record that drops something (Void,
   Settle, a zero range, Delete) must be kept until all older records that it affects are gone. Void also depends on order: it
   drops what is unsettled at that moment. A missing file looks like a compacted one.
2. **Free allocation of pages, with a separate log of the index.** No compaction, but a commit becomes many scattered writes,
   which need asynchronous I/O to be fast on a disk.
3. **One chain of commits, with the index checkpointed into it.** Dropping records are simply state in the checkpoint. A missing
   file is noticed, because the index or the chain points at it.

[storage-engine.md](storage-engine.md) compares it with Pebble.

## Decisions within it

- **Checkpoints do not stop writers.** An image record replaces the state of its chunk or segment at its position in the log.
  Replay computes nonsense for a chunk until it reaches the image, and is exact from there.
- **A commit is atomic across files.** Records are a byte stream over the commit's batches, so the 64 KiB files of the simulation
  take a 4 MiB write or a 1 MiB blob, and run the same code as the 8 MiB files.
- **Torn or corrupt.** Commit n+1 is written only after n is durable, so any header of n+1 proves that damage to n is corruption.
  For the last commit of an idle node the first plan was an empty marker commit. Writing the commit number into the superblock
  needs no log space, and also catches a tail that was zeroed as a whole.
- **A corrupt header costs the whole node.** Only headers since the latest checkpoint matter, and they have one copy. A second
  copy in the next batch would turn a rebuild into a local repair. It was left out, since the rebuild is needed anyway.
- **Recovery rewrites the last commit.** After a failed `fdatasync`, Linux may keep pages readable that it will never write. The
  in-memory file system models this.
- **Digests are linear:** the sum of weight(block) × hash(version). A sum of hash(block, version) would have cost 262,144 hashes
  for a 1 GiB zero range. This costs 256 multiplications, and does not depend on how the range was split.

## Results

512 MiB of live data on a shared 32-vCPU EPYC machine: 38.4 bytes of heap per block, a restart in 49 ms on ext4, and 17 µs to
create an in-memory engine. The crash test ran 200 seeds of 1,500 steps, about 13 crashes each, with no difference from the model.
