# How a history reaches its file

**Problem.** A guest is killed with SIGKILL in every power loss, and so is a store node. If the record of a submitted
write is lost with it, the next boot reads "data that was never written", a false alarm. If the record of a completion
is lost, the checker no longer requires that write, and misses a real loss. Recording must also fit 500,000 requests a
second and 4,020 processes.

**Options.**

| Option | Result |
|---|---|
| Buffer, and flush on a timer | Loses exactly the records that matter. Not built. |
| Buffer, and `write` before each kick and each reply | Correct, but every caller must flush in the right places, and it adds a system call to each loop iteration. Not built. |
| Append through a shared mapping | Chosen. A record is safe when the call returns. 176 ns for a submission and its completion on tmpfs, 193 ns on disk, 40 bytes, no allocation. |

The mapping needs three precautions. Space is allocated with `fallocate` first, or a full disk would be SIGBUS. Room for
one failure record is always kept, so a writer that gives up leaves a file that reads as damaged, not one that looks
like a lost guest. And a killed writer leaves unused space, so the window is an eighth of the file, from 64 KiB to 4 MiB.
What remains is that a page fault, or the move of the window, can block on a busy file system, also inside a pause.
That was not measured; the advice is to record on tmpfs.

**Torn or damaged.** The first idea was to tolerate anything within one maximal record (64 KiB) of the last good one.
That would hide a zeroed page near the end of a file, which is up to 200 records. The writer now stores the length first
and the kind last, so the reader knows the exact extent of a torn record and requires zeros after it. A test changes
every byte of a file in three ways and truncates it at every length. The only change that is not reported is a zeroed
kind in the very last record.

**The block checksum** is a multiplied CRC-32C, not a plain one. A block that ends in its own CRC has a constant CRC, so
all stamped blocks would have had the same checksum in a store that uses that polynomial, and the workload would have
disabled the protection that it was meant to exercise.

**Lineage is in the first resume record, not in the header.** The file is created at launch, to keep that out of the
pause, and the parent's step counter is not known until the last page has arrived.
