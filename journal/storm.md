# The storm without benchmark-only code

## Problem

After the [deletions](benchmark-honesty.md), the wave of `storm-mixed.yaml` took 38 to 66 s instead of 10, no run was valid, and one seemed to hang.
Times are in milliseconds. Unless a cell has several, a figure is one run. Every node and guest was a real process.

## Why the wave became slow

It was no hang. No VM moves until all 2,010 are prepared, and a profiled run on a shared machine emptied its first host after 84 s.

1. **The load alone fills the machine.** At 30 requests per second and guest nothing forms a batch, and a request costs about 600 µs of CPU time
   in wake-ups and small TLS records. That is 36 CPUs, so only batching behind a backlog lets a control run keep up.
   The old wave was short because its launches starved the store. Since the daemons have [more weight](fairness.md), the requests win and the launches wait.
   With a quarter of the VMs, on a shared machine:

   | Commit | Wave | Store CPU time | Request p50 | Requests over 200 ms |
   |---|---|---|---|---|
   | c69839b | 4.8 s | 15 s | 202 | 36,428 |
   | 1396873 | 6.9 s, 6.2 s | 33 s, 31 s | 8.2, 6.9 | 5,372, 3,161 |

2. **Confinement serialized the launches.** The first guess was the creation of namespaces, which was 0.2% of the profile. The whole setup process was 5.8%. But each mount
   takes one lock of the whole kernel, and `pivot_root` holds it while it visits every thread of the machine, about 8 ms here. Its holder had one guest's weight.
   The setup now stays in the agent's session until it executes the VMM. Waves took 34 to 38 s afterwards; that commit was not measured alone.

Mounting the new root over the old one would avoid `pivot_root`. It leaves the host's mounts in the VMM's namespace, so it was not built. A real host has
a tenth of the threads, and 15 launches instead of 2,010.

## The spread of the starts on one machine

An agent needs a CPU at normal priority to announce a pause, and its destination needs one to answer. Both wait behind the pauses that have real-time priority already,
so the spread is at least the CPU time of all pauses over the number of CPUs. The profile of that window is flat, at 3 to 4 ms per pause on a shared machine.
The exit of the old VMM cost as much again.

| `storm-mixed.yaml`, idle machine | Spread | Pause p50, p99 |
|---|---|---|
| Setup in the agent's session | 918 | 8.5, 30 |
| The old VMM exits 200 ms later, and a long replay waits for pauses | 744 | 6.3, 22 |
| The agent has a time slice of 0.5 ms | 498 | 7.8, 27 |
| The same with 1,005 VMs | 125 | 4.9, 14 |
| The same with 660 VMs, valid | 71 | 2.1, 4.1 |

Priority ahead of the barrier's time would make the full size valid, and is what was deleted. It was not brought back.

## Full queues on separate machines

`storm-full.yaml` on the 150 machines of [the manual](../docs/development/separate-machines.md#storm). The release's storms there had nearly empty queues.

| A long replay waits for the host's pauses | Pause p50, p99, max | Rolled back | Spread |
|---|---|---|---|
| For at most 25 ms | 20, **160**, 403 | 47 | 544 |
| For at most 100 ms | 16, 42, 59 | 0 | 48 |
| | 16, 69, 214 | 2 | 503 |
| | 16, 86, 191 | 13 | about 1,800 |
| The same without the 12 slowest machines | 21, 78, 313 | 10 | 429 |
| | 18, 61, 130 | 0 | 321 |

The fourth run was stopped during its retries, so its figures are from the sources' logs and its history was not checked.

A destination's 15 replays send about 18 MB, which takes 0.4 s on the median link. After 25 ms they ran beside the remaining pauses, at real-time priority,
and the p99 of Commit was 122 ms. It is 18 ms in the second run.

What remains is a cliff. A pause that a starved machine delays by about 40 ms is announced when its destination has finished its other pauses and begun to replay.
The answer then takes too long, and the source waits until the link is clear. That protects the pause and makes the run invalid. In the second and third run of
the fix, one or two machines took part in most long pauses, and they were different ones. Leaving out the slowest machines did not help, perhaps because
12 others then had two sources. Pacing a replay by the link's queueing delay, as pre-copy is paced, should remove the cliff. It is not built.

## The late guest

The last round before a barrier ended up to 160 ms early, so a whole burst could be dirty at its time. A waiting attempt now checks
more often as that time nears, sends rounds for as long as over 128 KiB are dirty, and ends a round at that time. In a test with a burst of 40 MiB/s and a link of 80,
at most 1 MiB is left. The first version slept after each round, and left 1.2 MiB.

It gave no valid run of `machines/storm.yaml`. A burst dirties up to 45 MB/s, and the median link carried about 50.

| Machines | Wave | Pause p99 | Spread | I/O stall p99 of the databases |
|---|---|---|---|---|
| All; the two latest guests were on one | 58 s | 61 | 1,951 | 141 |
| Without the 12 slowest | 15 s | 34 | 152 | 685 |
| The same, control run | | | | 149 |

In the second run the databases' carried requests were seconds old. That backlog was not traced. A third run took 52 s and had 13 failed attempts, and was stopped
before its report. Only that one ended its rounds at the barrier's time.

## The paced pause

Its median rose from 0.63 to about 0.95 ms. In alternating runs on a shared machine, the stop (0.26 and 0.28) and the load (0.53 and 0.55) had not changed, and Commit had (0.65 and 1.13).
An execution trace of the destination shows 0.30 ms from Commit to the device's start, 0.07 in the start and 0.22 until Running. These are the two more
wake-ups of a guest that starts its disks before its first step, which the release left out of the pause. The guest takes no page fault there.

Three alternating runs on an idle machine:

| Commit | Pause p50 | Pause p99 | Commit p50 | I/O stall p99 | Store CPU time (s) |
|---|---|---|---|---|---|
| 58714f6 | 0.64, 0.63, 0.60 | 1.50, 1.36, 1.29 | 0.41, 0.41, 0.40 | 9.5, 8.5, 11 | 98, 98, 95 |
| 9060c68 | 0.99, 0.98, 0.90 | 2.06, 2.07, 1.65 | 0.77, 0.76, 0.70 | 16, 19, 7.8 | 195, 194, 182 |

The stop and the load together are 0.06 to 0.09 ms longer there, which was not traced.

The agent could start the devices itself at Commit, and save both. That raises the fence before it knows that the VMM is alive, and so gives up the
[rollback from a dead or frozen VMM](undo-commit.md). It was not built.

## Four busy loops per CPU

`paced.yaml` beside 128 loops had 21,057 requests over 200 ms, and the longest took 692. The pause p99 was 4.3 and the longest carried request 135, so the pauses are not the cause.
A cut of 21 VMs on 10 shared CPUs did not reproduce it, and showed no remedy:

| Variant | Databases' p99, max | Quiet VMs' p99 |
|---|---|---|
| Default | 96, 135 | 57 |
| The kernel's time slice | 83, 162 | 37 |
| Agents at nice -15 | 81, 173 | 24 |
| All daemons at nice -20 | 115, 252 | 18 |

The cut has none of the three guests of 5,000 IOPS. A guest gets a fifth of a CPU beside the loops, so the suspect is the guests' own wait for a CPU. That was not confirmed.
