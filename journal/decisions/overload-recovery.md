# Overloads that outlast their cause

## Problem

[The read budget](read-budget.md) ended three collapses, at links half full. `TestOverloadEndsAfterItsCause` asks for more: six open-loop guests on three hosts use 80% of
the nodes' links, CPUs or space, and 10 s after a drain, a scan, a freeze of 2 s or a restart, the latency must be the earlier one. It runs the real client, replica
and engine on a virtual clock. Links and CPUs are first-in, first-out queues of 16 MB/s, without the daemon's fair queues, so it is harsher than a real node.

The limit is tight. A node that was frozen for 2 s has a backlog of 1.6 s, and its spare fifth drains that in 8 s. Any extra load above 4% misses the 10 s.

## What it found

With only [the write retries](write-retries.md) changed, 12 of 30 cases with finite links or CPUs failed. No case with finite space did.

| Extra load in a backlog | Size | Change |
|---|---|---|
| The hedge delay has a cap of 80 ms, so every read was overdue | The whole budget: half of the spare capacity | A read is overdue only in comparison with the disk's other reads. The cap still applies to a silent member. |
| Reads on "slow storage" asked all members for the payload | The same budget | Completions no longer refill that allowance. |
| They also asked the third member for its versions | A third more for reads of one block, by a node's costs | Only when overdue |
| Each overdue read steered the next ones away from a member | An idle node beside two full ones | Follows from the first row |
| [The periodic catch-up](../bugs/store/catch-up-keeps-slow-node-slow.md) | A third of the writes | Postponed |

The first four were changed together, and left 2 of the 30. The last fixed those.

With 25 seeds per resource and cause, 373 of 375 cases pass. Both others recovered later, until [two more changes](../bugs/store/busy-links-recover-late.md):

| Case | Why |
|---|---|
| `links/frozen_node/24` | The node's backlog ends after 9.5 s, against a limit of 8. The mean latency is 51 ms in the tenth second. |
| `links/restart/21` | The restarted node copies at an unlimited rate, and the other two serve its reads meanwhile. One guest's own queue has 450 ms left after 10 s, and is falling by 350 ms a second. |

## What failed

- **More steering.** To help that restart, a read steered later ones away from a member that was 80 ms later than the other. 28 of 150 cases then failed instead of 2, most with a
  standing latency of 100 ms: all hosts avoided one node after another, and each ran empty in turn.
- **Checking a late read at a fixed time.** The estimate had often grown by a fraction of a millisecond by then, so the read went to the back of the queue and lost 80 ms more.
  The check now reads the current estimate.

## The slow tail

`slow-tail` has 150 ms per request, and 0.5 to 3 s more for one in twenty. Bystanders' p99 in milliseconds, on 32 vCPUs. The first two rows are from the earlier entry, with 40 rounds.
The last two alternated, with 20 rounds, in another sandbox.

| Design | Commit | p99 | Under overload |
|---|---|---|---|
| Every slow read asks all three for the payload | 49cfade5 | 287, 286, 273 | Collapses for good at links half full |
| That, within the budget | 5f23f2a4 | 385, 315, 384 | 12 of 30 cases fail |
| The same | b97f67b9 | 311, 308, 385 | |
| **One payload, and one more as soon as the read is overdue** | Chosen | 317, 318, 318 | 2 of 375 fail |

So the figure is steady, and the worst run is better, but it is not back. A hedge cannot leave before the first reply is due, so it costs two round trips, 300 ms, and one read in twenty needs it.
Only a redundant first request is faster. The chosen design also has 5.4% of the requests over 200 ms instead of 4.5%, and the p99 of all requests is 409 to 462 ms instead of 410 to 430.

`brownout` (4 rounds) has a request p99 of 147.5 ms instead of 145.5, since a read waits for two given members instead of the faster two of three. A third run, for which the hypervisor
withheld CPU time, had 162.

`storm-large-disks` keeps its figures. In five runs, the pause p99 was 23 to 34 ms and the request p99 24 to 30, against 25 to 33 and 21 to 37 in four of b97f67b9, with no request over 200 ms.
The benchmark rejected one more run of this build and two of b97f67b9, which had 19,000 to 36,000 such requests while the hypervisor withheld CPU time.

## What stands in the way

Redundancy is safe only if the latency is not a queue, and a host cannot see that. These signals were judged on paper:

| Signal | Flaw |
|---|---|
| The latency is near the lowest that the link has ever had | It would restore the benchmark's figure, whose storage is slow from the first read. Real storage has been fast before, or has a cache, and would never qualify. |
| A ping is fast | It passes a saturated device, and the backlog of the other connection. |
| The node reports that it is idle | A slow device and a saturated one both have many reads pending. |
| The host tries it, and stops if its latency rises | One host of a hundred sees no effect of its own requests. |
