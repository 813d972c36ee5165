# Test of the overload fixes

A model tester ran [the write retries](../decisions/write-retries.md), [the read hedges](../decisions/overload-recovery.md), [the load slots](../decisions/load-slots.md)
and [the fan-in windows](../decisions/fan-in.md) as separate processes, on four CPUs that other work saturated. So only stalls and answers count, not latencies.

| What ran | Result |
|---|---|
| One store node at 500 ms, with five read loads, beside 0.4.0 | Equal, until another node froze: [a regression](../bugs/store/stall-ends-hedging-of-slow-replica.md), fixed |
| A verifying QEMU guest with discards on 3 or 4 nearly full nodes: resets, migrations, snapshots, kills, partitions, wipes and removals. Six runs of 100 s, three with 0.4.0 nodes | No wrong answer in over 500,000 requests. One run ended stalled with all nodes at 92%, where new blocks must wait. |
| 42 rounds of up to five migrations to one host: frozen, killed and slow sources, frozen stand-in VMMs, cancellations and reloads. 13 rounds had two 0.4.0 agents | No VM was lost, and no attempt hung |
| 15 such rounds of QEMU guests with one load slot, and frozen, stuttering or killed destination VMMs | Memory samples and disk reads were right |
| 512 MiB beside four sources at 2 MiB/s | 0.7 to 0.8 s, against 0.7 to 1.0 s alone |
| The simulation, seeds 71,000,000 to 71,003,749, before the fix | 155,007 handoffs, no violation |
| The cases of two read collapses after a drain, with the fix | No collapse. One of three runs missed its limit of 1% over 200 ms in its last interval, with 9 of 446. Without the fix, one interval had 5 of 440. |

**Changed tests.** The two store tests lost only their `ExpectFailure`. The pacer's share test leaves out the first 1.1 s, in which pre-copy yields by design, and is stricter after it.
The load bound's test is stricter.

**Leads.**

- On saturated CPUs, the step "stop the vCPUs and queues" of a QEMU guest of 320 MiB took up to 1.1 s, and much less for guests of 160 MiB. 0.4.0 has equally long pauses. It was not traced.
- One run of eight plain migrations of 512 MiB had not ended after 100 s, at a load average of 150. It kept no logs, and did not repeat.
- A second failure during a postponed catch-up was only read in the code, and not aimed at. Long round trips and libvirt were not tried.
