# QEMU's downtime

## Problem

At `d3c8dc0` the downtime was 29 to 51 ms against plain QEMU's idle 14 ms, and the tests ran only with a raised
`--max-pause`. The guess was QMP round trips and the exchange between the agents.

One timeline of QEMU's trace events and every QMP message and frame showed otherwise. Loaded and Commit take 0.8 ms, and
a QMP command 0.6 to 0.9 ms, because QEMU reads it a byte at a time. The large term was ours: after the agent's `stop`,
QEMU goes on iterating. It syncs its dirty bitmap, sends, syncs again to find nothing left, and syncs a third time in its
final phase. Under TCG a sync takes 2 ms plus about 15 µs for each dirty page.

## Options

`d3c8dc0` is the design that lost: `stop`, `pause-before-switchover`, and chunks that wait in the frame writer. Each change
was turned off alone in the new design, round robin within one run, 7 migrations a cell. The guest is `TestDowntime`'s,
on 4 CPUs of a machine with a load average of 30 to 60, all real processes. Median downtime in ms:

| | Idle | No latency | 500 ms |
|---|---|---|---|
| The new design | 18.0 | 35.7 | 25.8 |
| with `stop`, not a rising `downtime-limit` | 22.3 | 48.8 | 33.3 |
| with `pause-before-switchover` | 23.7 | 46.6 | 31.0 |
| without a flush for each chunk | 17.8 | 38.0 | 27.8 |
| without the pause notice to the destination | 19.6 | 39.0 | 23.9 |
| Plain QEMU | 13.4 | 28.5 | 874 |

Totals of seven samples move by several ms, so the phase that each change touches says more.

- **A rising `downtime-limit`** removes 13 ms (500 ms) to 29 ms (no latency) before the final phase, and the one remaining
  sync grows by 4 to 10 ms. The earlier objection, that QEMU reads the limit only every 100 ms, holds only inside the
  pause. Before it the guest runs. The cost is a few hundred ms more of pre-copy.
- **No `pause-before-switchover`** removes 2.7 to 3.3 ms: QEMU sleeps for 1 ms there, and then needs a command. QEMU now
  writes its last state with its global lock held and takes no command meanwhile, so a goroutine relays from `STOP` on.
  Between rounds the relay still waits for the destination, which keeps a slow link's queue short. The load can now end
  before State arrives, and then the destination asks QEMU for its status before it answers Loaded.
- **Flushing** lets the load overlap the save, and starts it 1 to 3 ms earlier. The load then takes a little longer.
- **The pause notice** gains nothing that this run could show, since the hosts had no other work. It stays, because it
  holds back a busy destination's teardowns and replays.

What remains, as medians in ms:

| | Last sync | Last pages, first devices | Destination's load | Loaded, Commit | `cont` |
|---|---|---|---|---|---|
| drainless, idle | 4.7 | 3.0 | 9.6 | 0.8 | 0.8 |
| plain QEMU, idle | 2.8 | 1.5 | 8.7 | | 0.2 |
| drainless, no latency | 13.8 | 7.5 | 10.3 | 1.1 | 1.4 |
| plain QEMU, no latency | 12.8 | 3.0 | 10.9 | | 0.2 |

A busy guest costs plain QEMU the same sync. It is slow because the 8 KiB that avoid TCG's lost dirty pages make QEMU reset
the TLBs page by page. Not built: fewer devices, which would change the migration format and help plain QEMU equally, and
sending all but the last byte of `cont` early, worth about 0.5 ms.

## A stall that the downtime hides

On a second machine the downtime was 21 ms, but `cont` took 30 ms more to return, and the guest's gap had not shrunk. QEMU
emits `RESUME` before it starts the queues. Starting 16 of them takes it from 58 to 93 descriptors, and the kernel doubles
a full table of 64 after an RCU grace period. The shell of the earlier runs had leaked descriptor 251 into every process, which
hid it. With that closed, the reported pause was 59 ms and the gap 111 ms. QEMU now inherits one high descriptor: 32 and
78 ms (5 idle migrations each, load average 170, downtime 29 ms in both).

## The default pause deadline

With `--max-pause` at 80 ms, one migration of the busy guest took 86 s and was throttled to 99%. The policy allowed the
last pages an eighth of the deadline at the best rate of any round, but QEMU's rounds are mostly bitmap syncs, so 2.4 MB
seemed not to fit. A self-pausing VMM now gets half of the deadline.

## The hang of the plain QEMU leg

With a fixed `downtime-limit` of 1 ms, plain QEMU under load never converged: a trace had 12,149 syncs. The last took 16 ms,
which gave the guest time to dirty 570 more pages. The test now doubles the limit as the agent does, and fails with
that cause at one minute.

One later run stalled in that leg before its first result, and was interrupted before its 3-minute timeout could name the
wait. Only one QEMU reported the signal, which suggests the boot. The cause is unknown, and a failure now prints the console.

## The last figures of `TestDowntime`

`make bench-database` has replaced that test. The guest has 8 vCPUs and writes 4 KiB blocks at 8 x 128, capped at 2,400
per second. Plain QEMU has the same machine, `virtio-blk` on `null-co`, a Unix socket and the same rising `downtime-limit`.

**Downtime** lasts from the source's `STOP` event to the destination's `RESUME` event. It omits the stop and the start of
the queues, about 3 ms each. The **gap** is between the last and the first byte of a heartbeat that the guest writes to a
serial port every 2 ms, timed outside the guest. A cell has the median of 7 migrations in each run, then the maximum, in
milliseconds. No attempt rolled back.

| | Storage | Requests carried | Downtime, 10 CPUs | Downtime, 4 CPUs | Guest's gap, 4 CPUs |
|---|---|---|---|---|---|
| drainless | idle disk | 0 | 21, 24, 20; 56 | 26; 29 | 72; 85 |
| drainless | no latency | 0 | 34, 45, 44; 78 | 43; 44 | 139; 167 |
| drainless | 50 ms | about 120 | 29, 28, 33; 61 | 36; 41 | 145; 168 |
| drainless | 500 ms | 1,024 | 22, 22, 21; 42 | 28; 33 | 74; 99 |
| drainless | 2 s | 1,024 | 23, 21, 19; 27 | 28; 34 | 80; 89 |
| plain QEMU | idle disk | | 18, 18; 27 | 20; 21 | 57; 85 |
| plain QEMU | no latency | drained | 24, 30; 32 | 29; 36 | 70; 108 |
| plain QEMU | 500 ms | drained | 864, 877; 902 | 879; 1,021 | 954; 1,083 |

The 4-CPU run is the one above. The 10-CPU runs are three at once on an otherwise idle 32-core AMD EPYC VM, at commit
`ab015c7`. In the first of them plain QEMU stalled before any result, for an unknown reason.

| Target | Outcome |
|---|---|
| Flat from 0 to 2 s of latency | It does not rise with latency or with the requests carried. It is 12 to 25 ms higher on the fastest storage, where the guest dirties the most memory. |
| Within 10 ms of plain QEMU's idle downtime | Met with an idle disk and at 500 ms and 2 s: 2 to 8 ms above. **Missed on fast storage:** 10 to 16 ms above at 50 ms, and 23 to 27 ms with no latency. That load costs plain QEMU itself 6 to 12 ms. |
| At least 20 times shorter than draining at 500 ms | Met: 32 to 43 times. |

Of an idle downtime of 18 ms, 10 ms is QEMU loading device state, 5 ms its last bitmap sync, and under 2 ms the exchange
between the agents with `cont`. Under TCG the sync takes about 15 µs more for each dirty page.
