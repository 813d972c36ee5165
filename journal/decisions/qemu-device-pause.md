# QEMU's pause with many disks, queues and vCPUs

## Problem

An idle Linux guest with 16 disks of 8 queues paused for 80 to 90 ms on idle cores and was refused. One with 224 vCPUs was not refused, and rolled back for ever.

## Where the time went

A profile of only the pauses, for that guest with 8 vCPUs under TCG on QEMU 11.1, on 8 idle cores:

| Part | ms | Whose |
|---|---|---|
| The last sync and the stop of the queues | 9 | QEMU; two round trips to the agent per queue |
| The save | 15 | QEMU writes 1,024 queue entries per device, used or not |
| The load, which overlaps the save | 40 | 25 of them rebuild QEMU's address spaces for each device, half of that in page faults of `malloc` |
| The start of the queues | 19 | QEMU; at least one round trip per queue, and a memory transaction per disk |

So the floor without a change to QEMU is about 40 ms.

## Options

Five migrations a cell, each change by itself, in ms:

| | 16 disks of 8, 8 vCPUs | 8 disks of 32, 32 vCPUs |
|---|---|---|
| Before | 77 to 86 | |
| **The destination programs the PCI addresses before pre-copy** | 47 to 62 | 68 to 94 |
| That, and the vhost-user loop spins for 100 µs before it sleeps | 41 to 58 | 87 to 98 |

The preload is shipped. It takes about ten monitor commands per device, outside the pause. Writing the command register without the bus master bit would have been a trap: QEMU then marks the device
disabled, and a load does not clear that mark.

The spin is **not** shipped. It took 2 ms from the start of the smaller guest, was slower for the larger, and would keep an agent with one processor from polling its other VMs.
**Wrong guess:** that the agent's wake-ups dominate the start. It is mostly QEMU's memory transactions, whose cost grows with the square of the queue count.

Not tried: `disable-legacy=on`, which halves the event descriptors but changes the guest's hardware.

## The estimate

Fitted to those pauses and to idle KVM guests in their firmware: 6 ms, 0.33 ms per vCPU, 1.3 ms per disk, 0.2 ms per queue, and square terms of 0.8 µs for vCPUs and 0.2 µs for queues.

| vCPUs, disks x queues | Estimate | Measured |
|---|---|---|
| 64, 1 x 8 | 33 | 28 to 33 |
| 128, 1 x 8 | 64 | 59 to 63 |
| 224, 1 x 8 | 123 | 114 to 120 |
| 8, 16 x 8 | 58 | 54 to 68 |
| 8, 8 x 32 | 83 | 84 to 132 |
| 8, 16 x 64 | 444 | 416 to 431 |

A VM just under the bound can still miss its deadline on a busy host. If its estimate exceeds half of the bound, its second miss is permanent and names the remedy.
The first is not, because a frozen destination looks the same.

## The testers' scripts

One run each, on 8 idle cores unless stated:

| Script | QEMU | Result |
|---|---|---|
| `kvm-vcpus-exceed-max-pause` (224 vCPUs) | 7.2 | Passes: refused before any pause. |
| `many-disks-long-pause` | 7.2 | Passes: 8 of 8 completed, in 69 to 86 ms. |
| `many-vcpus-drain-never-ends` | 11.1, at a load average of 113 | Passes: the first attempt completed, in 94 ms. |
| The same | 7.2 | **Fails**: two rollbacks of 277 and 270 ms, and then the drain stops with the remedy. |

The last two differ only in QEMU. A profile of only the pauses of that guest, with `--max-pause 5s` on 8 cores of a busy machine, shows whose time it is:

| QEMU | Pause, ms | CPU time of the source QEMU's migration thread in it | Of the destination QEMU's main thread |
|---|---|---|---|
| 7.2 | 324, 355, 335 | 228, 229, 212 | 57, 62, 61 |
| 11.1 | 429, 214, 172 | 49, 44, 31 | 72, 44, 33 |

One thread of 7.2 thus computes for twice the limit of 100 ms, whatever the agents do. The estimate ignores the version, since hosts refuse 7.2 by default.
The pauses on 11.1 are far above those on idle cores; two of them include the comparison of TCG's pages. Without the profiler, the script passed on that machine with a pause of 157 ms.
