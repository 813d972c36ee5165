# Snapshots as layers of the index

[The protocol](../../docs/internals/snapshots.md) says what was built.

## Problem

A running database's disk could not be backed up. A snapshot must be one cut across all disks of a VM, without a drain, without work in the pause, and without a cost for disks that have none.
The store already gives each write a version, so a cut is one sequence number per segment. The hard parts are keeping the versions beneath it through repair, and doing so in a paged index, where a write does not read the entry that it displaces.

## Roofline

A cut needs no I/O on the host, and one durable round trip for its confirmation. A first overwrite needs no more I/O than any write, since the log never overwrites in place. A read needs one index lookup.

## Options

| Option | For | Against |
|---|---|---|
| An index of displaced entries per cut (the research note) | A current read takes one lookup | Each first overwrite must read its index page, which the paged index exists to avoid |
| Freeze the segment at the cut, and start a new top | Simple | Late writes and repairs below the cut must still enter the frozen part, and the unsettled set would move at each cut |
| **A layer per cut, each an ordinary segment** | Writes stay blind. Compaction, checkpoints, digests and the scrub apply unchanged. A deletion moves no data | A read looks at up to 33 layers in memory |

Who cuts a stopped disk: a store node under a grant, since the controller has no store client, and the CLI may exit. The same worker copies clones.
A clone that shares pages with its source would be instant, but would tie both disks to the same nodes and give a page two owners.

The incremental format is qcow2 with 4 KiB clusters, which we write ourselves: with 64 KiB clusters, scattered changes of 4 KiB would export 16 times the data.

## What the tests found

- Records before the checkpoint's start, in the first replayed commit, sent writes to the wrong layer. The engine's crash property found it.
- The model left out learners and seals. A seal's watermark could settle past a cut that the replica had not heard of, and a learner could pass a cut before its source listed it. Both have a rule and a mutation now.
