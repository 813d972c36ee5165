# The CPU time of a handoff

## Problem

[The order of work](work-order.md) left `storm-mixed.yaml` at 43 to 51 s, and blamed 130 to 170 ms of CPU time per handoff. Only synchronized attempts were spaced, so an ordinary drain of many small VMs saturated the CPUs.
The targets were 40 ms, 15 s and a pause p99 of 50 ms in `storm-full.yaml`. **All three are missed.** The fourth, no request over 200 ms in `storm-large-disks.yaml` without `synchronized`, is met in the runs on undisturbed CPUs.

"6 cores" are Xeon vCPUs of a VM whose other 26 were busy, and "32 cores" an idle VM with EPYC vCPUs. † marks a run whose vCPUs waited for over 15 s in all. All processes were real, and no run had a violation. "Before" is c6eaa330.

## Where the time goes

180 of the mixed storm's guests at 1 IOPS, with 9.6 MiB on average, on 6 cores. The figures are ms per handoff from the wave's start to the pause, from `perf record -g`, less the rate of the warm-up. Each range has three alternating runs.

| Process | Before | After | Largest parts afterwards |
|---|---|---|---|
| Both agents | 40 to 43 | 37 to 38 | Sending memory 9 and receiving it 9.5, of which AES is 6.8 and the kernel 4. TLS handshakes 4.7, Go's scheduler 4.3, garbage collection 1.5 |
| Launcher and sandbox | 12 to 13 | 9 to 10.5 | Namespaces and mounts 2.5, starting Go 2.5, fork and exec 1.5 |
| New guest | 10 to 11 | 5.6 to 6.2 | Clearing memory 1.8, starting Go 1.2 |
| Store nodes | 4.8 to 5.6 | 4.5 to 4.9 | Handshakes of new destinations, echoes and registrations |
| Controllers | 1.4 | 1.4 | Other processes spoiled all but the first run's figure |
| Kernel threads | 0 to 0.3 | 0.2 to 1.5 | |
| **All** | **68 to 73** | **58 to 63** | |

On 32 cores, with all 2,010 guests at 1 IOPS, a whole handoff with its pause and teardown took 140 ms before and 120† after. That is the benchmark's CPU time less a control run's, in one run each.

| Change | Gain by itself |
|---|---|
| The sandbox's setup is a package with few imports, so Go initializes 100 packages before it instead of 200. QEMU's launch shares it. | 3 ms. The released agent links fewer packages, and gains about half of that. |
| A stand-in below 256 MiB gets huge pages, as larger guests do | 4.8 ms in the guest and 2.7 in the agents. QEMU gains nothing. |
| A keepalive every 2 s instead of 250 ms while an attempt waits for its launch | Not timed alone. Keepalives and their answers were about 3 of the agents' 30 ms when 900 attempts queued, and nothing without a queue. |
| Reading the idle time, below | Costs 0.8 ms. With package procfs's parser it was 3. |

## Attempts start with idle time

A source starts its next attempt when its mean CPU has been idle for 30 ms since the previous one ([now 10 ms](#ten-milliseconds)). The rate is then proportional to the idle share, also if many agents share a machine, so idle time remains. A limit of 250 ms keeps a saturated host draining.

| `storm-large-disks.yaml` without `synchronized` | Wave, s | Longest request, ms | Over 200 ms | Stall p99, ms |
|---|---|---|---|---|
| A quarter on 6 cores, before | 9.1 | 283 | 243 | 136 |
| Limit of 500 ms, and no other change | 10.6 | 82 | 0 | 62 |
| **Limit of 250 ms**, with all changes | 10.1, 9.6 | 114, 93 | 0, 0 | 60, 51 |
| Whole on 32 cores, before | 11.6 | 137 | 0 | 65 |
| Limit of 500 ms, with the first two changes | 11.2 | 70 | 0 | 35 |

The quarter ran again later, while the VM's load average was 100 to 170 and other work shared the 6 cores. Requests over 200 ms were 1,536, 87 and 616 before, alternating with 0, 7 and 0.
Four further pairs had 2, 0, 0 and 0 with the limit of 250 ms, and 0, 23, 0 and 499 with 500 ms. The wave took 9.2 s before, 10.8 s and 12.5 s. The final code has no run on 32 cores.

On 6 cores, in one run each, `paced.yaml` took 79 s before and 85 after, and `brownout.yaml` 33 and 32. Their pauses and stalls were shorter afterwards, but the machine was disturbed. `slow-tail.yaml` was not run.

`full-host.yaml` took 4.87 s before and 4.98 after, and its stall p99 fell from 21 to 17 ms, in one run each on 32 cores.

**Cost.** After [the first four](#a-host-saves-four-turns), attempts start at least 30 ms apart, and 250 ms apart on a host whose guests use every CPU. With the limit of 500 ms, `host-full-queues.yaml` without `synchronized` took 40 s instead of 22 on 6 saturated cores, which is why it is 250.

| Other option | Judgment |
|---|---|
| The fixed 350 ms for every drain | Slows an idle host for nothing. |
| A rest in proportion to the previous launch | A launch also waits for the store and for QEMU, which use none of this host's CPU time. Not built. |
| The agent's own wait for a CPU | At nice -10 it hardly waits while the guests do. Not built. |
| Postponed collections and teardowns for ordinary drains | Their attempts no longer coincide, and the target is met without them. Not built. |

The source does not see its destination's CPUs. There, two launches run at a time, and [handshakes are bounded](../bugs/store/handshake-burst-delays-requests.md).

## A host saves four turns

With one turn at a time, `noisy-neighbour.yaml` took half as long again. Its bulk loads leave no idle time, so each round's four attempts started up to 250 ms apart.
A host now saves up to four turns while it starts no attempt. The sustained rate is the same. Each cell has three runs on 32 cores. The builds of a row alternated, except for `noisy-neighbour` with four turns. That and both storms ran on a VM whose first two rounds were disturbed.

| | 49cfade5 | One turn, f4b481d4 | No wait | **Four turns** |
|---|---|---|---|---|
| `noisy-neighbour`, s | 5.5, 6.3, 5.3 | 9.0, 8.2, 8.7 | 6.4, 6.3, 6.1 | 6.7, 5.9, 5.5 |
| Its commit p99, ms | 11.8, 11.8, 11.3 | 10.9, 9.8, 9.7 | 11.3, 11.3, 10.3 | 13.1, 11.5, 10.8 |
| `storm-large-disks` without `synchronized`: over 200 ms | | 0, 0, 0 | | 0, 0, 0 |
| Its longest request, ms | | 118, 93, 103 | | 106, 131, 98 |
| A quarter of it on 6 of the cores: over 200 ms | | 0, 92, 0 | 314, 0, 163 | 0, 6, 0 |
| `many-to-few`: over 200 ms | 22,452; 28,030; 24,241 | 0, 0, 0 | | 0, 0, 0 |
| Its `duration_s`, with the reboot | 10.0, 10.0, 10.0 | 11.6, 10.7, 10.0 | | 10.7, 10.3, 10.0 |

The quarters ran side by side on separate cores, and one with two turns had 0, 0 and 0. The one turn of `many-to-few` is the final code with that constant changed. Without load slots, `noisy-neighbour` took 8.7 s in one run, so they were not the cause.

**Cost.** The commit p99 gives back the 1 ms that the slower wave had gained.

## Ten milliseconds

With 30 ms per turn, `paced.yaml` took 26 s against 18 to 20 on 49cfade5: a third of its CPU time is idle, so its attempts started 100 ms apart. Each cell has three alternating runs on 32 cores, of 760d18aa and of that commit with the constant changed.

| | 30 ms | **10 ms** |
|---|---|---|
| `paced`, s | 26.0, 26.7, 26.5 | 17.8, 17.7, 17.4 |
| `storm-large-disks` without `synchronized`: longest request, ms | 137, 150, 110 | 117, 107, 116 |
| Its request p99, ms | 34, 54, 37 | 48, 44, 53 |
| A quarter of it on 6 of the cores: longest request, ms | 408, 561, 219 | 234, 440, 739 |
| `many-to-few`: longest request, ms | 48, 77, 71 | 95, 79, 70 |

No request of the two whole scenarios takes over 200 ms with either value. The quarter misses that with both on this machine, unlike in the runs above.

## What stands in the way

**The load of `storm-mixed.yaml` alone takes 29 of the 32 cores**†, not the 70% that was assumed. Its control run has 14,603 requests over 200 ms in 15 s. Even 40 ms per handoff would need 30 s of the rest, so a shorter wave takes its time from the guests:

| `storm-mixed.yaml` on 32 cores, one run each, none valid | Wave, s | IOPS | Request p50, ms | Pause p99, ms |
|---|---|---|---|---|
| Control† | | 60,338 | 19 | |
| Before | 47 | 57,851 | 57 | 77 |
| Limit of 500 ms | 41 | 58,378 | 45 | 71 |
| **Limit of 250 ms**, on another VM | 47 | 57,290 | 103 | 69 |
| That, with the sandbox's setup at the agent's CPU weight† | 36 | 49,241 | 1,470 | 86 |

The last row is the commit "Set up a sandbox at the agent's CPU weight", which is reverted. Each run was invalid because a few pauses began over 100 ms late.

**One machine launches only about 110 VMMs a second.** At 1 IOPS the same 2,010 attempts needed 20.5 s before and 18.6† after to reach their pause, with a third of the cores idle. With 900 guests on 6 cores, about 20 setup processes at a time waited for the kernel's one lock of all mounts.
`pivot_root` holds it while it visits every thread of the machine: 0.25 ms with 900 threads, and 3.7 with 21,000 sleeping ones. That this lock is the limit on 32 cores too is inferred, not traced.
`chroot` would avoid the visit, but leave the host's mounts in the VMM's namespace. A real host has a twentieth of those threads, so the confinement stays as it is.

**A pause has no large part.** With 1,024 requests it costs 0.83 ms on 6 cores: the destination's stream 0.28, the source's 0.3, and the guests 0.1. The largest step, importing the disks' state, takes 8%.
A p99 of 50 ms needs 2,010 pauses in 50 ms of 32 cores, which is 0.8 ms on vCPUs that need 1.1 to 1.6 now. `storm-full.yaml` was not run at full size.

**Copying memory takes 20 of the 60 ms,** and half of that is AES and the kernel's copies. These were left, since each is worth at most 1 to 2 ms by the profile: the copy out of the stream's buffer, one standby connection per destination, resumed TLS sessions, and a larger minimum heap.
Sending the first round without the stream's buffer was tried, and saved 0.45 ms: the cache misses move to the next copy.

## Wrong guesses

- The mixed wave was thought to be short of CPU time for its handoffs. It is short of CPU time without any, and with CPU time it is bound by a kernel lock, which an earlier profile of a quarter had seemed to rule out.
- A limit of 1 s was expected to protect the mixed load. A saturated machine still reports 5 to 10% idle time, which admits attempts before any limit. A fifth of the scenario on 6 cores had 55,800 requests over 200 ms with it, and 31,699 with 500 ms, in one run each.
