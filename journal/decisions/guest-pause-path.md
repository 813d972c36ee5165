# The stand-in's share of the pause

## Problem

One pause should take about 0.4 ms. The first working stand-in took 1.2 to 1.4 ms
for `Pause`, the last pages and `Resume` with no network at all
(`BenchmarkPause/full-queues`: real guests and back ends, 1,024 requests carried,
one dirty page).

## Roofline

The data is negligible, so the cost is wake-ups. The protocol has six: agent to
guest, guest to back end and back, guest to agent, agent to the new guest and
back. A C ping-pong over a socket pair on this virtual machine gives a round trip
of 81 µs back to back, 132 µs after 1 ms of sleep and 275 µs after 10 ms. Three
round trips are then 0.4 to 0.8 ms before any work. The expectation of about 10 µs
per wake-up, from bare metal, was wrong by a factor of ten.

## Options

Medians in µs, lowest to highest of three alternating runs, on a machine shared
with other builds. "Guest" is from its last step to its first. On one CPU the
total approximates the CPU time, which is what a storm is limited by.

| Variant | Total | Guest | Total on one CPU |
|---|---|---|---|
| a. Package net's socket calls | 1174 to 1195 | 776 to 870 | 681 to 901 |
| b. a, with raw system calls in vhost-user | 1020 to 1146 | 679 to 801 | 604 to 639 |
| c. b, and on the agent's control socket | 977 to 1006 | 699 to 727 | 572 to 665 |
| d. c, and the guest spins for the stop reply | 970 to 1006 | 702 to 713 | 1013 to 1157 |
| e. c, and `Pause` returns without stopping the queues | 719 to 786 | 435 to 463 | 382 to 561 |

**b and c.** strace showed that the first ordinary system call after an idle
period wakes the Go runtime's monitor thread with a futex, and that it then runs
several 20 µs sleeps, in all three processes. `internal/rawsocket` avoids that.
The guest's own loop already did, with raw calls and a timerfd instead of Go timers.

**d** was expected to save a wake-up. It saved nothing measurable, and nearly
doubled the cost on a busy CPU, although it yielded on each iteration.

**e** saves 0.25 ms. The agent suspends the devices itself right afterwards, so it
can be made safe. It was first rejected, because `vmm.Instance.Pause` would no
longer mean that nothing modifies memory, and because the ring bases could not travel.

The storm needed its CPU time, so it is shipped on top of c with the order reversed:
the agent suspends the devices, and then tells the guest. Nothing modifies memory
after the reply, and the guest counts its carried requests after the completion
gate has closed, so a hidden drain would still show. The destination starts from
`used.idx`, as after a lost back end; it cannot lack the log, because Loaded follows
its import. A rollback and the drain baseline still use the vhost-user stop.
[pause-priority.md](pause-priority.md) has the gain in whole runs.

## Decided by reasoning, not measured

- **Dirty logging is always on.** It costs a few atomic ORs per request, and in
  return starting and ending a migration need no message and cannot race with a
  reconnect.
- **The first step precedes the device start.** The start wakes the agent into a
  replay of 1,024 requests, which could take the guest's CPU. The delay before
  the disks run counts as I/O stall.
- **A caller reads its own reply**, which saves a reader goroutine's wake-up.
  Sequence numbers let it skip the replies to cancelled calls.
- **The loaded flag is in shared memory**, so `FinishIncoming` wakes nobody.

## Page faults

The destination guest takes no page fault in the median pause. Keeping faults
out moves their cost to `Launch`. Per GiB:

| Operation | Time |
|---|---|
| Allocate, one thread | 1.1 s on a quiet machine; 1.8, 2.5 and 4.0 s under load |
| Allocate, three threads | 0.6, 0.7 and 2.2 s, alternating with those three |
| `fallocate` first | 10% slower |
| Map existing pages with `MADV_POPULATE_READ` | 0.15 to 0.20 s |
| The same with `MADV_POPULATE_WRITE` | 0.27 to 0.36 s |
| Free | 0.46 s |

A read fault is enough, since it maps a memfd's page writable. Large pages would
shrink every row, but `shmem_enabled` is `never` here and `MADV_COLLAPSE` on the
memfd failed, so they are untested and unused. Destroying an 8 MiB guest takes
3 ms, several times its pause, so it should not run beside other VMs' pauses.
