# An import waits for its third replicas

Under the race detector, a test imported 6 MiB, saw no degraded segment, wiped two nodes and recovered 5 MiB from the third. The import had
exited on a quorum, and its queued writes to the third replica ended with the process. That replica knew of the gap, but gives a write 2 s to
arrive before it reports itself as behind. This cause was inferred from the logs; the test did not fail again.

| Option | Verdict |
|---|---|
| Wait until the send queues are empty | Sent is not stored, and writes beyond 32 MiB per node have been dropped already. |
| Wait for all three replies to the final fence | A fence overtakes data, in the socket and in the node. |
| Keep every write until its third reply | Memory and work on the I/O path, for one caller. |
| **The fence's reply says whether the replica has every write up to the watermark** | Chosen. The replica tracks that anyway, and a catch-up counts too. |

The import repeats the fence to a lagging member for up to 10 s. It does not wait for a member whose link is down. The others compare with their peers
as soon as they get that fence, so such a member shows as degraded within a few ticks instead of 5 s.

The first version made a lagging replica behind, and start a catch-up, at once. It would have pulled writes that were about to arrive, and with a low
`--repair-rate` stayed degraded for a minute, so it keeps the 2 s.

A VM's stop is unchanged: its session has ended when the agent learns of it. A third replica that lacks its last writes shows as degraded after the same 2 s as under a running VM.
