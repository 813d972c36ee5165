# With one voter down, a backlog on the second filled the third

**Found** in an earlier round as a limit: after a replay, reads wait if one voter is down and the others are nearly full. A model then ran 16 such handoffs in `storetest`, on nodes of 45 MiB that were 87% full.

| Second voter | Pending overwrites | Result |
|---|---|---|
| As full as the third | 5% or 40% of the capacity | Reads and writes finish, in 8 of 8 |
| Has space | 5% | The same, in 4 of 4 |
| Has space | 40% | The disk waits, and the full node reaches 100%, in 4 of 4 |

**Fixed: the other disks.** The full node refused the backlog from its host, but pulled it from its peer 5 s later, since a repair's overwrites had no limit. Unsettled ones free nothing, so compaction stopped and the overwrites of every disk on that node waited. They now stop at 95%, except for the oldest few and the repair of a corrupt block.
`TestCatchUpOfUnsettledOverwritesLeavesSpaceForOtherDisks` fails without that.

**Not fixed: the disk itself.** The proposal was to reserve space for the host's pending writes. The node already keeps 3% of its capacity and twice its own backlog for a recovery, which is why the first twelve cases pass. No reserve covers the last four: the backlog is bounded only by the guest's queues, which here hold more than the node's free space.
A recovery cannot drop those writes, since the absent voter may have acknowledged any of them. Nor can it return one from a single node, since the other two would later return the older data. So it needs them on the full node, and the reads of those blocks must wait.

Two changes of the client were then built, and run with 4 MiB of pending writes and a full node of 16 MiB:

| Change | Result |
|---|---|
| Ignore the estimate, and send the rewrites | The full node refuses them at its limit, and the disk still waits after a minute. |
| Serve reads while the recovery waits for space: a block with a pending write | The read returns that write. After the next cold start, on the other two voters, the block is empty. |
| The same for a block without one on the two reachable voters | The read returns the old data. After the next cold start the block has a write that only the absent voter had. |

`TestReadDuringAWaitForSpaceAgreesWithTheNextRecovery` keeps the last two. The third case cannot occur if the recovery replaces a replay, whose log names every pending block. That was not built: the guest's writes wait in any case.

**Way on.** The stall names the full node. Space on it, or the third voter, ends the wait, which `TestRecoveryWithoutThirdNodeContinuesOnceFullNodeHasSpace` checks.
