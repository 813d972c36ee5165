# Test of the store's fixes

A model that had not written the fixes tested them on real processes, with 4 CPUs of a busy machine.

**Found.** [recover-crawls-through-trimmed-chunks](../bugs/store/recover-crawls-through-trimmed-chunks.md), fixed, and [two-slow-nodes-keep-getting-reads](../bugs/store/two-slow-nodes-keep-getting-reads.md), fixed later.

**Held.** No lost or wrong block in any of these:
- Reboots with up to tens of thousands of discards behind a write that waits on a full store, while store nodes were killed, frozen and cut off. One run had only new nodes, one a store node of 0.4.0, and one a host of 0.4.0.
- 569,000 checked guest requests in three runs with wipes, rollbacks, corruption, power losses, migrations and snapshots. Two ran on nearly full nodes, one of those mixed with 0.4.0.
- Rolling upgrades of nodes that 0.4.0 had filled: one with a large index, one at 95% inside a recovery of 0.4.0.
- `disk recover` from the retired blocks of a node at 89%.

**Earlier scripts.** The store's 28 pass. Of the 12 for overload, 4 failed beside other tests on the same CPUs. Alone, two of those passed, and one had no slow request for 40 s after its scan, when the tester's timeout ended it.
`bulk-writer-starves-precopy` failed 5 of 5 runs, and 3 of 4 before these fixes: pre-copy got 20 to 42 of 228 MiB/s. It needs a run on an idle machine.

**Changed tests.** Those of `internal/store` and `test/storage` are as strict as before, with two notes. `TestSeedReportsOnlyTheLostIndexPagesThatBlockItsGeneration` accepts a second recovery, which its predecessor counted as the bug. `TestStopMarkIsKeptAndRefusesEarlierGrants` left with the protocol of 0.3.0.

**Only read, not run.** `--from SEGMENT:NAME`, hot-plug on a full store, the estimate of `store remove`, and unreadable index pages at the upgrade.
**Leads.** A seed above 92% may have no space to take its retired blocks back. A catch-up that is repeated without a gap may keep the other peer's from starting.
