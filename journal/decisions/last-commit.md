# A corrupt last commit is not a torn one

## Problem

The simulation lost an acknowledged write once in two million handoffs (seed 1000196 at `d084eb4`). The third replica
missed the write, a block of it was corrupted on the first, and that node lost power 1.5 ms later. Its engine took the
damage for a torn write and dropped the commit. The host, the only witness of that commit, lost power too. The cold start
recovered from two replicas that lacked the write.

With one sync and no redundancy, the disk holds the same bytes in both cases. Something has to be added: a question to the
other replicas, a second sync, or a second copy.

## Options

| Option | Syncs | Result |
|---|---|---|
| Treat a dropped commit as a rollback, and rebuild | 1 | A power loss of all nodes can tear two of them, and then no quorum votes. |
| Keep the commit, mark its damaged blocks, and let recovery ask all three replicas | 1 | It needs the header, which can be the corrupt page, and then a fence is lost like a write. After a real torn write, recovery waits for all three nodes. A write that is corrupt on both of its replicas is voided silently. |
| Write a marker after the sync, without syncing it | 1 | The power loss takes the marker. |
| Complete on three unconfirmed or two confirmed acknowledgements | 1 or 2 | Two replies per write, and a replica still forgets what it acknowledged. |
| A parity page in every commit | 1 | Two corrupt blocks in one commit still discard it, and a commit can have a thousand. |
| Confirm every commit in the superblock | 2 | Exact, but a lone write pays the second sync. |
| **Parity for a commit of at most one block, the superblock for the others** | 1 or 2 | Built. |

Only the last was built; the others were judged on paper. It stays inside the engine, so the protocol is unchanged, and a
real torn tail is dropped as before, with no peer. No amount of corrupt guest data and no single corrupt page discards an
acknowledged commit.

What remains is damage to two pages within the second before the next confirmation. The pages of a small commit are
adjacent, so one fault of a device can hit two. That also takes a node that stops, a replica that missed the write and
the loss of the host. `Engine.canUseParity` returning false would close it, for a second sync on every lone write.

## Evidence

A rate of one in two million makes a clean million weak evidence. So the simulation got a combined fault,
`last-commit-corruption`, beside the independent ones.

| Test | Before | After |
|---|---|---|
| Seeds 1 to 2,000 with the combined fault | 23 violations of P1 | 0 |
| Seed 1000196 at `d084eb4`, with only the engine's change applied | P1 | Passes, which alone proves little: the log's layout changes the run |
| `TestCorruptLastCommitLosesNoAcknowledgedWrite`, one and two blocks | Reads the old data | Passes |

## Cost

`BenchmarkStorePath` with three daemons on one ext4 virtual disk, and with a depth of 16 added. Two alternating runs of 0.7 s
each on a loaded machine, so small differences are noise.

| 4 KiB writes | Before | After |
|---|---|---|
| Depth 1, p50 | 1.12, 1.23 ms | 1.14, 1.31 ms |
| Depth 16 | 9,800, 9,900 IOPS; p50 1.4 ms | 5,100, 5,700 IOPS; p50 2.5 ms |
| Depth 1,024 | 39,000, 44,300 IOPS | 42,900, 47,400 IOPS |

A moderate depth pays for the second sync. Letting the next commit be the confirmation would make a write wait for three syncs
instead of four (two before), and was not built. Writes of 1 MiB were not measured. On tmpfs the difference was below the noise.

## A second bug: a full disk could not restart

The change shifted the crash test's random sequence, and one of its 20 seeds failed: `Open` had no page for the boot record.
The first guess was that parity pages used up the reserve. They no longer may, and 1 of 1,000 seeds still failed. The previous
engine failed 3 of 2,500. A crash during a checkpoint made the next process start another, and a full disk has room for one.
The log now marks a checkpoint's start, and recovery continues it: 0 of 3,000 seeds fail.

## Wrong guesses

- The regression test failed on the previous engine at once, but by a timeout. The test cluster's controller had witnessed
  the commit, so the node rebuilt. Only without any witness does it read the old data.
- A plain XOR makes the parity page of a commit without data a copy of its header, and lets guest data shape a page that
  starts with the log id. The header's halves are swapped for that reason.
