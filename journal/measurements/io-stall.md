# Measuring a migration's I/O stall in production

## Problem

Only the benchmark knew a migration's I/O stall, from the stand-in's history. An operator with real guests could not show that a wave
kept 200 ms. The requests that matter start on one host and complete on another.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Each host times its own part | A request with 140 ms on each side counts as two fast ones. |
| Wall-clock times in the in-flight log | It needs synchronized clocks, and changes a format that the release reads. |
| The source's result carries the figures | The source would be safe to reboot 2 s later, and each attempt would hold its slot that long. |
| **Ages in State, and a late report from the host that runs the guest** | 4 bytes for each carried request in the pause, and one more etcd write for each attempt. |

The one unknown is State's time on the wire, which is taken as half the shortest round trip. The ages are read just before State is
sent, not when the disks stop, because QEMU's last pages lie between the two.

The period starts with the attempt, not 1 s before the pause as in the benchmark, so that a stall during pre-copy counts. A final attempt
is not archived for 30 s while its report is due.

The stall budget is unlimited by default. With storage at 500 ms every attempt exceeds 200 ms whatever the handoff does, and a default
must not halt the waves that this project exists for.

## QEMU's stop

QEMU emits `STOP` after it has stopped the vCPUs and the disks, and has no event for its decision. `query-migrate` has the downtime only
in milliseconds, for one more command in the pause. The decision directly follows a bitmap sync, whose event has a timestamp, so the pause
now starts there. Under KVM that added 0.4, 1.0 and 2.8 ms (medians of 3 on each QEMU version, on a busy machine). The pause deadline
still starts at `STOP`.
