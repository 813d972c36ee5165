# A test of the core at its limits

A tester (a model) ran the unchanged programs on 4 vCPUs of a busy machine, so the latencies only show that nothing stalled. It found three bugs, all on a full store and all in 0.4.0 too:
[a trim](../bugs/store/trim-of-full-store-blocks-recovery.md) and [scattered requests](../bugs/store/scattered-trim-makes-recovery-copy-segment.md) before a recovery, and [hot-plug](../bugs/store/full-store-refuses-hot-plug.md).

## What held

| Run | Result |
|---|---|
| 14 runs of an independent checker: 1,278 faults, 1,424 handoffs and 2,456,000 requests. Six had storms of drains during store faults, and two had 18 store nodes | No violation of P1 to P5. One run ended with closed records, after a controller's rollback, another's crash and a witness's rollback within 3 s. One ended with a wave that waited for `wave acknowledge` of an aborted one. Both are intended. One more was aborted in its export of 4 TiB disks |
| A QEMU guest that checks each read and snapshot under random faults, for 1,150,000 requests: nearly full ext4 and XFS on loop devices, 18 nodes with 64 TiB, 12 snapshots, nodes of 0.4.0 | No wrong read. One more run ended with new blocks waiting on nodes that its disk filled to 92% |
| 3.5 million discards of single blocks with the default index cache, through snapshots, a wipe and restarts | Right data, and at most 334 MiB per node |
| A trim of 15 TiB beside a dead node, then the deletion of its snapshots and of the disk | Right data, and all space returned |
| One node with a frozen file system, 0.5 or 8 Mbit/s, 20% loss, or stopped for 93% of the time, under reads and migrations | No violation. No request took over 0.5 s |
| A node that is frozen or slow during a migration | Degraded within 3.3 s, and until it had caught up |
| A drain, and a new store node, with three nodes at 95% | The waiting writes completed |

## Leads

- Each read scans its segment's unsettled zero ranges under the engine's mutex, about 0.4 ms for 130,000. Each request of a catch-up lists all unsettled writes. Only a full store keeps that many.
- A snapshot's export lists every trimmed chunk. With 15 TiB trimmed and 60 MiB of data, it had not ended after 150 s. An export without a snapshot reads every MiB.
- `disk restore` of an overlay with 3 million zero ranges had not ended after 200 s. It keeps 32 in flight.
- From reading: `isOffsetByDiscards` counts a block once per discard, so repeated discards admit writes above 95%.
- From reading: on a full node, overwrites that were refused during a restart wait behind four refused new blocks.
- Not run: a physical device, terabytes of stored data, and a second failure during a postponed catch-up, which no run showed.
