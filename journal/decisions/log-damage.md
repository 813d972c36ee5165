# Damaged metadata in the log

## Problem

One flipped bit in a commit header made a node set its whole log aside at the next start, and the scrub read only data pages.
Two such bits on two nodes lost a disk whose data pages were intact on three. The copy that was set aside also took the space
that the rebuild needed.

## Options

| Option | Repairs | Cost | Result |
|---|---|---|---|
| Search for the bit that makes XXH64 match | One bit | Quadratic: 640 hashes for a header, about 256 GiB of hashing for a checkpoint step of 256 KiB | Kept for headers, the superblock and logs of version 2 |
| Invert XXH64 | One bit | Its rounds are invertible, its merge of the four lanes is not | Dropped on paper |
| A Hamming syndrome in the header's spare flag bits | One bit | No I/O and no new format | Dropped on paper: devices lose sectors, and the first page of a checkpoint has the node's identity |
| A checksum per record, to resynchronize after a gap | Nothing; it narrows the loss | Bytes per record | Dropped on paper: the node must still assume that any segment was touched |
| **A parity page per batch over its header and record pages** | Any one page | One page per batch that had none | Built |

The page costs most where commits and files are small. In `TestSpaceStaysUnderTwiceLiveData` (16 blocks per commit, files of 256 KiB,
uniform overwrites) write amplification rose from 1.83 to 2.03, over the test's limit of 2. Parity pages are garbage from the start,
so compaction had less room. Moving its threshold from 1.6 to 1.65 times the live data gave 1.96, for files of 1.83 instead of 1.78 times
the data. Throughput was not measured.

A lost header page hides where its parity page is. The header starts with the secret log id, so the record pages and the parity page
are the one run of pages whose XOR has that id. Prefix sums find it in one pass.

## Beyond one page

A running node needs no reconstruction: its index is in memory, so the scrub only asks for a checkpoint.

A starting node skips to the next intact commit. The first design marked the touched segments and had them vote again after a
comparison with both peers. But a lost commit can hold a Paxos promise, a peer's witnessed position, or the only record of a whole segment,
which a late request would then found again, empty and voting. So the node takes a new incarnation instead, and its data seeds a learner. That
is the same comparison with two peers, through code that exists. Two such nodes need `disk recover`, because a write on only those two may be gone.

Three cases that skipping alone gets wrong:

- A lost Void and a later Settle would settle a void write, whose high version repair would spread. Replay drops it.
- A lost Move or overwrite leaves two entries on one page. The page's checksum decides.
- A start that crashes after it has replaced a missing file would hide the loss from the next one. A superblock bit is set first.

The random damage test also lost a last commit silently, after a clean shutdown, by hitting it and the one superblock copy that confirmed it.
An idle or stopping node now confirms in both.

At first each interrupted start after a loss began another checkpoint. On a full file system 60 such starts used up the reserve, and the
node could not start. A checkpoint that began after the lost commits is now resumed like any other, unless the start has dropped an entry
that it already has.
