# Test of the store's fixes

A model that had not written them ran the real programs as separate processes, on four shared cores.

## Found, and fixed

- [lost-chunk-over-discard-reads-zeros](../bugs/store/lost-chunk-over-discard-reads-zeros.md)
- [damaged-survivor-reads-zeros](../bugs/store/damaged-survivor-reads-zeros.md)
- [overwrite-import-stops-at-bulk-limit](../bugs/store/overwrite-import-stops-at-bulk-limit.md)
- [recover-waits-for-unnoticed-lost-chunk](../bugs/store/recover-waits-for-unnoticed-lost-chunk.md)

## What held

| Test | Result |
|---|---|
| The store's scripts, the four on the core and the three on collapsing reads, once each | All pass but `discards-grow-memory`, which is open |
| The simulation, seeds 77,000,001 to 77,010,000, before the three fixes | 413,256 handoffs, no violation |
| Random kills, pauses, cuts, wipes, rollbacks and corruption, with checked reads, snapshots, overlays and clones | 2.0 million requests in seven runs, no violation. One run was a rolling upgrade from 0.4.0, and four upgraded all store nodes at once |
| An upgrade of a paged log with a file that 0.4.0 had found truncated | No wrong read or crash |
| A lost range under writes, discards, snapshots, growth, moves, wipes, power losses and a second recovery | Every sampled read and exported block was as expected |
| `disk recover` of four segments with five connected replicas each | It kept the latest writes, and needed no choice |
| A short cut just before a migration | `store maintenance` is refused while the VM runs |
| `store remove` with idle guests, also on hosts of 0.4.0 | 0.3 s, and 12 s beside a frozen agent |
| An overwriting import on nodes that are 85% full, after its fix | It completes |
| Reads of 1 MiB with one node limited to 200 Mbit/s, one run each | 19% more reads than 0.4.0, but a slowest one of 1.06 s instead of 0.42 s |

## Changed tests

The two tests that asserted zeros, the one on an abandoned voter and the export's test are as strict as before, or stricter. `requireAccounting` skips only a load whose result had no entry to check. The search for `drop-fence-copy` must still find the same violation.

## Leads

- If a VM stops just after a short cut and a migration, the lagging replica counts as healthy for 2 s, and `store maintenance` releases a peer. Seen once. [Fixed](../bugs/store/lagging-replica-is-healthy-after-migration.md).
- A clone of a snapshot with a lost range retries instead of failing at once. By the code it gives up after two minutes.
- `--from` applies to all segments, so a choice among one segment's replicas may exclude another's survivor. [Fixed](../bugs/store/choice-of-survivors-applies-to-all-segments.md).
- Index pages that are unreadable only during the first start after the upgrade may keep the repair of a 0.4.0 log from running. [Shown and fixed](../bugs/store/unreadable-index-skips-upgrade-repair.md).
- Latency and packet loss on one node were not tested, since the kernel has no `netem`.
