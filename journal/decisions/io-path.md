# CPU time and throughput of the I/O path

All figures are from a 32-vCPU AMD EPYC VM that ran other work at a load average of 20 to 130, with the store on tmpfs,
`--control` cut to 6 s, real processes, and no violation. The same build varies by 30% or more between runs, and costs
*less* per request on a busier machine, because fewer wake-ups start from an idle vCPU. Context switches and `write`
calls per request are the steadier measure. "Old" is the tree shortly before the `baseline` tag.

## Problem

`paced.yaml` spent 300 to 400 µs of CPU per request, and a storm's load about 700. 2,010 VMs with full queues complete
100,000 requests per second, which would take 70 cores. The work itself is small; the rest was wake-ups.

## Roofline

| Load | Limit | Reached |
|---|---|---|
| One request per packet | A hop between processes costs about 35 µs here, from the `write` to the receiver's next sleep, with cold caches. A read has 6 hops (kick, two requests, two replies, interrupt) and the guest's timer: about 245 µs. | 210 to 260 µs on `paced.yaml`, whose bursts share some packets |
| Writes in full batches | A replica makes 8 passes over the 4 KiB (2 kernel copies, 4 of ours, AES, CRC), each 0.3 to 1.3 µs in the profile, and compaction adds more: about 8 µs, or 24 for three. | 52 to 88 µs |
| Writes per node | The engine's mutex is held for a fifth of a node's time per write, 4.4 to 6 µs, and the one maintenance goroutine needs about as long. That allows 170,000 to 230,000 per second with no queueing. | 70,000 to 104,000 |

## Changes

CPU is µs per request, as guest / host / store.

| Change | Load | Before | After | Runs |
|---|---|---|---|---|
| `GOMAXPROCS=1` alone, at load average 330 | paced | 87 / 86 / 80 | 54 / 52 / 53 | 1 |
| `processors` and raw system calls | paced | 85 / 116 / 113 | 79 / 74 / 85 | 1 |
| The same | slow storage | 98 / 403 / 239 | 94 / 274 / 208 | 1 |
| The guest's page writes share wake-ups | paced | 1.89 guest switches per request | 1.32 | 1 |
| Two-replica reads | see [read-quorum.md](read-quorum.md) | | | 3 |
| Prefetching index entries | store-read | lookups are 9.7% of the store | 6.4% | 1 |
| The same | store-write | 4.8% | 1.8% | 1 |
| **All** | paced | 83 / 115 / 113, 72 / 110 / 109, 73 / 112 / 109 | 69 / 89 / 97, 56 / 77 / 85, 59 / 73 / 85 | 3 |
| **All** | storm-like | 76 / 311 / 290, 16.6 switches | 53 / 60 / 118, 2.3 switches | 1 |
| **All** | one write at a time | 50 / 405 / 674, 44 / 387 / 618; p50 0.42, 0.33 ms | 40 / 164 / 275, 32 / 139 / 223; p50 0.26, 0.22 ms | 2 |
| **All** | store-write | 7 / 56 / 95; 95,000 IOPS | 6 / 40 / 89; 104,000 IOPS | 1 |
| **All** | store-read | 4 / 27 / 37; 238,000 IOPS | 4 / 18 / 25; 266,000 IOPS | 1 |

The storm-like load is 240 VMs on 16 hosts and 12 store nodes, with half of `storm-full.yaml`'s depth and latency, so each link
has the same rate. Raw system calls, coalescing and the prefetch of page owners were not measured alone.

### One processor while it is enough

With an idle processor, the Go runtime answers each network event and each channel send by waking a second thread, which finds
nothing. The plan was to write inline and to commit without hops. That needs a TLS write that cannot block, and leaves the
wake-up per network event. With `GOMAXPROCS=1` all hops are function calls and batches form by themselves, so
`internal/processors` keeps a daemon there until its CPU time or its run queue asks for more. Inline writes were not built.

- A host keeps all processors while a handoff stream is open, and a store on a disk always, since its calls block. Those do not
  get this gain.
- CPU time alone is the wrong signal on an overloaded machine, where a saturated process gets half a core or less.
- The first thresholds, 0.65 and 0.28, trapped a host at two processors: it needed 0.4 CPUs with one and 0.56 with two. With 0.75
  and 0.37 it has 1.1 switches per request, where the trapped run had 2.3.

### Coalescing over slow storage

With seconds of latency, each of three replies was its own packet and wake-up. A read or write now carries a slack of 1/64 of
the session's recent lowest latency, up to 64 ms, for which a link may hold it and its reply. A reply's slack also follows the
injected latency that its request met. A host's links flush on one grid, so it wakes once for all nodes and interrupts a guest
once for several completions. The cost is at most 1/32 more latency, and none below 64 ms. The first measurement showed almost
no gain, because every reply in its window answered a request from before the first latency sample.

Rounding the injector's deadlines would have been less code, but only the benchmark would have become cheaper.

### Link timeouts

A storm refused 260 migrations for an unreachable quorum, with one node down and a load average of 240. A link now ends after
6 s of silence instead of 2, and a connection attempt after 12 s instead of 5. No request waits for either limit.

## What did not help

| Attempt | Result |
|---|---|
| Transparent huge pages for the Go heap | Store CPU 70 to 64 µs for writes, 26 to 28 for reads: noise |
| One mutex around each batch of writes, to stop the convoy on the engine's | 103,000 against 83,000 IOPS, then 94,000 against 104,000 |
| Groups of 128 KiB instead of 1 MiB, and socket buffers of 64 KiB | Reads 212,000 and 223,000 against 226,000 IOPS, with 6% and 11% less store CPU; writes 79,000 against 85,000 |
| All processors at peak load | Writes 102,000 against 104,000 IOPS, with 16% more host CPU |

## Peak throughput

A later pass profiled `store-write.yaml` and `store-read.yaml` for CPU time, blocking and mutex delay. "Idle" is the number of the
machine's 32 CPUs that were idle during the run. It decides IOPS more than any change below does: one build read 184,000 per
second with 1 idle and 486,000 with 17.

| Change | Reason | Gain by itself |
|---|---|---|
| tmpfs pages go through a mapping once they have been written | `pread` was 25% of a store's time for reads, and compaction 23% for writes | Engine overwrites: 3.7, 5.5, 4.7 to 3.0, 3.8, 3.6 µs. Reads, side by side: 184,000 to 235,000 IOPS, store 14.9 to 11.5 µs. Nothing on a disk. |
| A chunk's extent list is sized first | Under random writes every comparison of replicas lists every chunk, and `growslice` was all of that hold | At most 1.3% of the store by the profile; too small to time |
| The engine's mutex is polled for about 20 µs | It was held a quarter of the time, yet 2.4 goroutines per node waited on mutexes on average: `sync.Mutex` sleeps almost at once | With 8 processors: 137,000 (profiled) to 195,000 IOPS, store 61 to 55 µs. Governed: 161,000 at 19 idle to 174,000 at 8. One run each. |
| A write's last page is copied after the unlock | The copy misses the cache | 174,000 to 183,000 IOPS, store 49 to 46 µs. One run, so within the noise. |

All four, old and new alternately, at 3 to 10 idle:

| Load | Old IOPS | New IOPS | Store µs, old | New | Host µs, old | New |
|---|---|---|---|---|---|---|
| Writes | 145,000, 126,000, 81,000 | 165,000, 190,000, 93,000 | 36, 35, 39 | 32, 30, 35 | 20, 18, 20 | 22, 18, 23 |
| Reads | 287,000, 341,000, 321,000 | 387,000, 448,000, 291,000 | 14, 12, 14 | 11, 11, 11 | 8, 7, 9 | 10, 10, 9 |

The last new read had 5 idle, and its old one 9. `paced.yaml`, side by side, is unchanged: the store used 13.9 and 14.6 s before,
13.8 and 14.8 s after.

The governor was a wrong guess. It does keep daemons at 1 to 4 processors at peak load, but a minimum of 6 or 8 gave no gain at equal
idle (reads 187,000 to 182,000 and 216,000 to 203,000, writes 80,000 to 81,000) and cost 20 to 50% more CPU time.

### What remained after that pass

The target of 20,000 writes per store core is met in those three runs, with 28,000 to 33,000. Those of 200,000 writes and 500,000
reads per second are missed, and no run had the machine to itself.

- Reads saturate no goroutine or mutex. With 1,024 pending, 500,000 per second needs a round trip of 2 ms, and a batch passes through
  guest, host, store and host in turn, each a wake-up that waits for a CPU. The rest of the profile is sockets, AES and copies.
- Writes still share one mutex per node. Its holds are the map of unsettled blocks and settling, and the next step is to shard it.
  Maintenance is down to 8% of a node's time.
- While a log grows, `fallocate` is up to 27% of a node's time. If maintenance is starved, writers call it under the engine's mutex.
- Replicas under random writes differ in nearly every chunk, since their watermarks differ, so each comparison lists them all.
- A host computes a write's checksums once per replica, which is 8% of its time.
- A replay was not measured by itself; it takes the batched path, and has no slack on its way to the replicas.

On an idle machine the same code gave 151,000 to 185,000 writes a second at 15,800 to 18,800 per store core, so the per-core target is
missed there. The higher figure above came from a busy machine, probably because starved nodes take larger batches.

## Fewer cache transfers

These runs are from an otherwise idle VM with 32 vCPUs of an AMD EPYC (family 25), 3 to 5 s each. Its host had other tenants: one build
varied by up to 25% between minutes, so only neighboring runs are compared. CPU is µs per request, as host / store.

The same build cost twice as much with 32 CPUs as with 10: 33 / 69 against 21 / 32. Capped at two processors it reached 189,000 writes
a second for 22 / 29, more than with all of them. So the work had not grown. Every goroutine that wakes lands on another core, and its
buffers and the index follow it from cache to cache. `memmove` was 30 to 36% of both roles, and waking other threads up to 24% of a host.

| Change | Commit | Before | After | Runs |
|---|---|---|---|---|
| Runs of up to 64 requests share one admission and one hold of each mutex, with checksums before it and copies after it | 1d06413 | 151,000 to 185,000 writes, store 53 to 63 (another day) | 183,000 and 184,000, store 58 and 57 | 2 |
| The same | | 500,000 reads, 16 / 15 | 543,000, 16 / 15 | 1 |
| A write is stored from the receive buffer | 24e7361 | The row above (ten minutes earlier) | 207,000 writes, 34 / 52 | 1 |
| Frames leave in batches of 64 KiB, not 256 | b2d6b45 | 207,000 writes, 34 / 52 | 219,000, 32 / 51 | 1 |
| The governor keeps processors 85% busy, not 37 to 75% | c925206 | 194,000, 206,000, 226,000 writes; 31.5 / 49 | 223,000, 223,000, 237,000; 25.5 / 46 | 3, alternating |
| The same | | 455,000, 488,000, 563,000 reads; 15.3 / 14 | 594,000, 592,000, 615,000; 13 / 12.5 | 3, alternating |

Only the governor's gain is clearly above the noise by itself. The first two "before" runs of it waited for the hypervisor for 15 to 18% of
their CPU time, the others for 3 to 8%. All four together, alternating with d3c8dc0, whose first two runs were disturbed:

| Load | Old IOPS | New IOPS | Old CPU | New CPU |
|---|---|---|---|---|
| Writes | 175,000, 191,000, 182,000 | 211,000, 232,000, 235,000 | 31 / 55, 34 / 59, 34 / 61 | 25 / 43, 27 / 46, 24 / 44 |
| Reads | 383,000, 562,000, 487,000 | 654,000, 621,000, 638,000 | 12 / 15, 16 / 15, 15 / 14 | 12 / 12, 11 / 12, 13 / 13 |

| Wrong guess | Result |
|---|---|
| The engine's mutex bounds the rate, and needs sharding | Taking it once per run cut its share from 8.7% to 6.6% and left the rate where it was. The loop is closed: 128 requests per disk pass through guest, host and store in turn, and the rate follows the sum of those stages. |
| `memmove` takes a slow `REP MOVS` path | Go uses that only on Intel CPUs. |
| Read buffers of 64 KiB stay cached too | 193,000 against 219,000 writes, and 211,000 against 216,000: each read ends in a commit and a reply packet. |
| The reader commits, while the batch is in its cache (314e568, reverted) | 200,000 against 219,000 writes, and 216,000 against 221,000. |

A write now costs a replica about 15 µs against the roofline's 8. Fixed at three processors it costs 12, for 221,000 writes; the governor
gives a node four or five. Still open: `crypto/tls` copies each byte once more in each direction, AES-GCM in Go does not use VAES, and a
commit on tmpfs could be built in the file's mapping, which would help no real disk. Nothing here changes the cost of sparse requests.

## Light load, and the limit of peak throughput

Runs are on 8 idle vCPUs of an Intel Xeon VM whose other 24 were busy, so one build varies by 10%. "Light" is a quarter of `storm-mixed.yaml`'s load, as a control run
on 34 hosts and 3 store nodes: 15,400 requests a second. CPU is µs per request, as guest / host / store.

At light load a request caused 5.6 packets, 16 calls of `read` and `write` in the daemons, and 6.3 voluntary context switches there. No function has 8% of the profile, since every
wake-up starts with cold caches. The protocol needs 5.0 packets, fewer in a burst. At about 15 µs to send one and 15 to receive it, with the guest's three wake-ups and the
commits, the roofline is about 250 µs.

| Change | Load | Before | After | Runs |
|---|---|---|---|---|
| A request's goroutine submits its reads and takes the ready completions | store-read | 284,000 IOPS, store 13.6 | 309,000, 13.0 | 1 |
| Compaction reads only live pages (with the next row's change) | store-write | 102,000 IOPS, store 51 | 139,000, 36 | 1 |
| Idle maintenance runs every 5 ms, not after each commit (with the first row's) | Light | 55 / 121 / 194, 54 / 121 / 183 | 50 / 118 / 179 | 1 |
| The store has the governor too | Light | 50 / 118 / 179 | 44 / 118 / 148 | 1 |
| The host's tick sorts nothing | Light | 1.5% of a host in the profile | | |
| One idle watermark a second (measured as a fixed delay of 1 s) | Light | 84,400 packets a second; 58 / 129 / 160 | 72,500; 57 / 122 / 152 | 1 |
| **All** | Light | 55 / 122 / 190; 6.3 switches | 57 / 122 / 152; 4.2 switches | 1, of 10 s |

So the light load costs 331 µs instead of 367: the store gained a fifth, and the host nothing that exceeds the noise.

The single runs at peak load overstate their gains, probably because the machine's other vCPUs were busier during the "before" runs. Alternating with e5a5bb6 on those 8 vCPUs, all changes gave 142,000, 137,000 and
134,000 writes against 133,000, 142,000 and 136,000, and 330,000, 314,000 and 304,000 reads against 303,000, 312,000 and 299,000. So **the compaction change has no established gain in throughput.** On 32 vCPUs, all changes gain 7% for
writes and 11% for reads (docs/performance.md), and the governor is probably most of that.

- **The governor slowed small writes beside large ones**, as it once did on hosts: in `noisy-neighbour.yaml` the commit logs' p50 went from 8.8, 10.2 and 8.2 ms to 13.5, 11.4 and 10.8. A connection with a stream of large
  requests now reserves every processor: 9.1, 9.6 and 9.1 ms, against 9.5, 9.0 and 9.1 without a governor. One write at a time on the shared disk took 0.59, 0.47 and 0.44 ms with it, and 0.61, 0.53 and 0.49 without.
- **A fixed watermark delay of 1 s** failed 11 scripts of `storetest`, which expect an idle disk to settle in 100 ms. So does an operator. A burst of four keeps that, and only a disk that is often idle waits up to 1 s. Its
  unsettled writes, which a recovery rewrites, are then those of up to a second.
- **The governor** would give a replay one processor for up to 100 ms, so 48 requests in one read of a socket raise the count at once. It starts after the log has been opened, which uses every processor.
- **On the shared disk**, all changes together took writes from 37,200 to 41,400 IOPS, and reads from 116,000 to 109,000 with 37 µs instead of 30 in the store. One run each.

| Not built | Reason |
|---|---|
| The third replica gets a write late, with the link's next packet | It saves a fifth of the light load by arithmetic, but an acknowledged write would have two copies for up to 64 ms, and a handoff would drop the third. |
| A batch delay at light load | A storm's link carries 90 messages a second, so nothing would share a packet. |
| A device leaves kicks unanswered while 8 requests are pending | About 15% by arithmetic, all in bursts, for up to 1 ms more latency. A saturated machine batches by itself. |
| A store's reader writes its replies | At most 7% by the profile, and it puts 92% of a read's work on one goroutine per connection. |
| A write's checksums are computed once | Under 1% of the total. The first pass also loads the data for the copy that follows. |
| No `read` that returns EAGAIN | 3%. Go's poller clears its readiness before each read, so the call cannot be skipped. |

**400,000 writes and 900,000 reads a second are out of this design's reach on 32 vCPUs.** They allow 80 and 35 µs with every vCPU busy, and a closed loop of 1,024 requests keeps about 20 busy.
There (AMD EPYC) a write cost 86 µs and a read 39, at 215,000 and 528,000 a second; without either governor, 107 and 46, at 185,000 and 415,000. On 8 vCPUs of the Xeon they cost 53 and 23, so the rest is probably
memory that moves between caches. Of those 53, AES-GCM is 9, the sockets' copies about 9, tmpfs about 8, and checksums 3. Kernel TLS has VAES and saves two copies, and is the largest step left.

A first run on a new VM measures its hypervisor: commits that touched new memory gave 81,000 writes a second. Write the memory once beforehand.

## A later profile on 32 vCPUs

Rates of 224,000 writes and 512,000 reads were once measured for e5a5bb6, and 193,000 and 467,000 later for this code. That is no regression, but two machines: e5a5bb6 itself
reached 186,000 to 203,000 and 432,000 to 458,000 when the two alternated.

A profile of the whole machine (AMD EPYC, family 25), at 216,000 writes and 533,000 reads a second:

| | Writes | Reads |
|---|---|---|
| CPU time per request, guest / host / store, µs | 4 / 28 / 62 | 3 / 15 / 21 |
| Idle | 40% | 39% |
| Rate with no idle vCPU, at that cost | 340,000 | 820,000 |
| Store: receiving or sending, with TLS | 20% receiving | 37% sending |
| Store: engine | 29% storing, a third of it waiting for the mutex; 10% commits; 12% compaction | 31% asynchronous reads, 11% index |

No stage is saturated: a connection's reader is busy for half of the time, and so are the goroutines that commit and compact. Both targets are above the rate of a machine with no idle time, so a request must get cheaper.
For reads, copies are 15% of all CPU time, AES-GCM 8%, wake-ups of other CPUs 10% and checksums 3%. This kernel has no TLS module, so kernel TLS could not be tried.

| Attempt, one run each | Before | After |
|---|---|---|
| Reno instead of BBR, whose pacing timers were in the profile (shipped for [another reason](pacer.md)) | 218,000 writes at 100 µs; 536,000 reads at 39 | 216,000 at 94; 533,000 at 39 |
| Compaction never waits between steps, on a disturbed machine | 188,000 writes | 169,000 |
| A node that is short of CPU time does not queue bulk requests, on that machine | 188,000 writes | 169,000 |
| At light load, a host scans its rings every 16 ms ([work-order.md](work-order.md)), on 4 vCPUs | 3.97 packets and 155 / 175 µs of host and store | 1.84 packets and 134 / 144 µs, on vCPUs that were 15% slower |
