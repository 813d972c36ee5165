# The first steps for line rate and storms

docs/performance.md has the alternated runs of `full-host.yaml` and `storm-large-disks.yaml`. These are single runs on 32 idle cores, in milliseconds.

| Case | e5a5bb6 | b87d987 or 03cb04a |
|---|---|---|
| `storm-mixed`, invalid in both: spread of the pauses | 1,850 | 901, 787 |
| Its pause p50 and p99 | 5.8, 126 | 29, 125; 62, 195 |
| Its I/O stall p99 | 5,863 | 4,125, 4,697 |
| `store-write`, IOPS | 150,000 | 174,000 |
| `store-read`, IOPS | 437,000 | 378,000 |
| `paced`, pause p99 | | 1.8 |
| `host-full-queues`, pause p99 and stall p99 | | 6.2, 74 |
| `fast-dirty`, memory sent | | 3.2 times |

**Costs.** Pauses that start closer together are longer: `storm-large-disks` went from 13-15 to 21-26 ms at p99. `full-host` has a higher I/O stall. The store runs were disturbed (vCPU wait of up to 17%), so the loss in reads is neither shown nor excluded.

**A wrong guess.** The first round of an 8 GiB stand-in kept about three cores busy on each side, at 2.4 to 2.8 GiB/s. The pacer's window was blamed and widened (26029e7). On idle cores that gave 2.65 to 3.05 GiB/s, so another limit remained: [the pacer's mutex](../decisions/pacer.md).

**Regression scripts.** Those that restore or roll back controller records now stop at the closed records. They pass if an operator runs `cluster reconcile --confirm` when asked; [witnessed records](../decisions/witnessed-records.md) lists them.
