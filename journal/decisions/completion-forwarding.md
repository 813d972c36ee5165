# Completion forwarding

## Problem

With storage at 140 ms, the 126 handoffs of `brownout.yaml` took 5,764 requests past 200 ms in release 58714f6, although a pause
lasts about 1 ms. Every carried request started its wait again, while the source received and discarded its first answer.

## Design

The rules are in docs/internals/architecture.md. These choices were open:

| Question | Choice | Rejected |
|---|---|---|
| When does the source send? | After Running, on the attempt's connection. It costs an outcome at most one round trip between the hosts. A batch of over 128 KiB also yields to other VMs' pauses. | After State: read data would queue ahead of Commit. A second connection: another handshake per attempt. |
| Who checks the overlap rule? | The destination's device. It admits the whole log before it completes anything, so a write's predecessor count is the rule. | The source: it would scan the log inside the pause. |
| Where are writes hashed? | On sending and on receiving, outside every lock. | At submission: every write would pay, migrated or not. |
| What of a reply that meets a closing gate? | The device hands it back to the store client. Buffers are released after `used.idx` instead of before, and up to 64 small reads keep theirs while they wait for a write. | Dropping it. At an estimated 50 µs and 1,000 IOPS, every twentieth handoff would cause a timeout. |
| A new configuration, or a pending recovery | No outcome counts. | Reasoning about quorums of two configurations, for a rare case that only costs time. |

Forwarding keeps the source's attachment open until the hold. An idle attachment presents its positions to a restarted replica,
which then takes its owner to have checked it, although the new owner has later positions. The source therefore resigns when it starts to forward.
This came from reading the code; no run showed it.

## Gain

One run on real processes, on a busy 32-core machine: `brownout.yaml` cut to 8 VMs, 4 hosts, 3 store nodes on tmpfs and 21 handoffs.
It forwarded 1,537 of 1,558 carried requests, and none of 52,916 requests passed 200 ms. The carried p99 was 152 ms, against 149 ms for
bystanders, and the longest pause 2.0 ms. With fio in QEMU 7.2 and 11.1 and storage at 1 s, 905 of 905 were forwarded.

The other figures are virtual time, with everything simulated: 500 handoffs per cell, about one a second
(`go test -tags testhooks ./internal/testing/simulation -run ComparePolicies -compare-policies -v`). A cell has the share of all requests over 200 ms, and the
longest in ms. The alternatives are emulated by delays in the simulated network; they were not built in the client or the nodes.

| Term | Meaning |
|---|---|
| constant | Every request and fence waits 140 ms before the epoch check, as in the benchmark. |
| jitter | Each waits 90 to 190 ms, independently. |
| backlog | Requests wait 140 ms, and fences nothing. A replay joins the end of the queue. |
| commit log | One write at a time |
| distinct blocks | Four requests, 40% writes, that never overlap |
| hot blocks | Six requests, 40% writes, on four blocks |

| Storage | Workload | No handoff | Replay only | Forwarding |
|---|---|--:|--:|--:|
| constant | commit log | 0.0% / 141 | 7.3% / 280 | 0.0% / 141 |
| constant | distinct blocks | 0.0% / 141 | 7.6% / 282 | 0.0% / 142 |
| constant | hot blocks | 9.0% / 281 | 13.3% / 420 | 9.5% / 403 |
| jitter | commit log | 0.0% / 190 | 7.6% / 353 | 0.1% / 224 |
| jitter | distinct blocks | 0.0% / 190 | 7.6% / 344 | 0.4% / 257 |
| jitter | hot blocks | 11.5% / 350 | 18.3% / 621 | 11.9% / 425 |
| backlog | commit log | 0.0% / 141 | 7.9% / 281 | 7.7% / 280 |
| backlog | distinct blocks | 0.0% / 141 | 8.8% / 282 | 8.6% / 281 |
| backlog | hot blocks | 9.0% / 281 | 13.9% / 414 | 13.6% / 412 |

Hot blocks are a partial miss. A write behind another carried write of its block must wait for its replay, and so must the reads behind it. That was 6% of
their carried requests. Giving the earlier write's replay the later write's bytes might lift the rule. It needs a new
safety argument, and was not tried.

## Replay at once, or later

A later replay would spare the store most of the carried requests, and lets more of the source's pass before the fence.

| Storage | Workload | Forwarding | Replay after 70 ms | Replay after 140 ms |
|---|---|--:|--:|--:|
| constant | commit log | 0.0% / 141 | 0.0% / 141 | 0.0% / 141 |
| constant | distinct blocks | 0.0% / 142 | 0.1% / 210 | 0.1% / 281 |
| constant | hot blocks | 9.5% / 403 | 10.2% / 486 | 10.3% / 550 |
| jitter | commit log | 0.1% / 224 | 1.1% / 309 | 1.4% / 363 |
| jitter | distinct blocks | 0.4% / 257 | 1.4% / 315 | 1.8% / 370 |
| jitter | hot blocks | 11.9% / 425 | 14.0% / 546 | 15.0% / 596 |
| backlog | commit log | 7.7% / 280 | 16.4% / 350 | 17.3% / 421 |
| backlog | distinct blocks | 8.6% / 281 | 15.6% / 351 | 16.9% / 422 |
| backlog | hot blocks | 13.6% / 412 | 21.9% / 486 | 22.9% / 551 |

The destination cannot know which outcomes will come, and every miss pays the whole delay. With jitter, a delay raised the forwarded share of distinct blocks
from 74% to 86%, and the timeouts fourfold. **Replay at once.** The simulated store has no limit on throughput, so the spared load has no value in these figures.

## A fence that overtakes, or follows

| Storage | Workload | Forwarding | Fence follows for 20 ms | Fence follows for 150 ms |
|---|---|--:|--:|--:|
| constant | commit log | 0.0% / 141 | 0.0% / 141 | 0.0% / 141 |
| constant | distinct blocks | 0.0% / 142 | 0.0% / 142 | 0.0% / 142 |
| constant | hot blocks | 9.5% / 403 | 9.5% / 403 | 9.5% / 403 |
| jitter | commit log | 0.1% / 224 | 0.0% / 203 | 0.0% / 190 |
| jitter | distinct blocks | 0.4% / 257 | 0.2% / 229 | 0.0% / 234 |
| jitter | hot blocks | 11.9% / 425 | 12.5% / 454 | 12.5% / 481 |
| backlog | commit log | 7.7% / 280 | 8.3% / 281 | 6.7% / 281 |
| backlog | distinct blocks | 8.6% / 281 | 6.3% / 277 | 0.4% / 272 |
| backlog | hot blocks | 13.6% / 412 | 12.5% / 412 | 9.9% / 408 |

Following wins where the wait precedes the epoch check, but only with a bound as long as the storage latency. Any request at the new epoch raises the fence,
so all of the new owner's requests would wait too. Behind a request in a tail of seconds, they would wait for the whole bound and gain nothing, which is the drain again.
**The fence overtakes.** A node whose disk is slow has already checked the epoch of a waiting request, so its answer still counts if it arrives before the hold.
The backlog rows are the price: a store that is slow only in its intake gets almost nothing from forwarding, and depends on the node's per-disk queues instead.

Ending at the hold has a price as well: a fence that follows closely can be answered before the write ahead of it, which is the likely reason for the commit log's backlog row.

## What the simulation needed

The first directed faults caught seven of the thirteen mutations within 16 seeds. The others took 36 to 409, too close to the test's limit of 500.

- A wrong epoch, a later start, a new request and a late copy to the guest were rare because the hold ends forwarding. Those mutations now also keep it
  from ending. A calmer network, our first guess, hid three of them completely.
- For the two clauses on positions, the rolled-back node must stay behind until a read. Two writes on four blocks left a replay that held all reads, and with
  one write the reads were right as long as the intact node could reach its peers. The fault now has one write and cuts that node off. Seed 1 catches both.
- One thread cannot close the gate in the middle of a batch, so the simulation delays some completions and hands back completed outcomes itself.

The first Promela model verified, but only because the source's payloads were never set, so that nothing was forwarded. A variant that should have failed showed it.
