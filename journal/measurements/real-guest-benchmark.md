# Measuring real guests from outside

## Problem

The stand-in has no network, and the QEMU tests reach their guest through a serial socket beside QEMU. Neither shows a
client's timeout, and the socket is of no use across machines.

## The guest's load

fio needs a 103 MB root disk for each VM, and reports nothing that the checker's counts could use. A static program in the
initrd verifies each read and the guest's memory instead, and takes a fixed set of commands over the NIC. A guest was
serving 5 s after `vm create`. The heartbeat is a datagram, so the gap includes the NIC's start, as a client's wait does.

The guest first reported its own IOPS, and showed 1,030 where 1,024 requests at 2 s allow 512: it had counted the moments
after the latency was lifted. Each heartbeat now carries the count.

On an overloaded machine, a run showed no timeout and no latency at all: its clients were 8 s behind, and were stopped
before they reached the measured interval. Requests that were due and never sent now count.

`TCP_INFO` showed no retransmission timeout for plain QEMU, although each of its three migrations took a request past
200 ms. It did show 30 retransmissions, presumably tail loss probes, which wait about 200 ms for a lone segment. The
report has both counts.

## Slow storage for plain QEMU

| Option | Defect |
|---|---|
| `null-co` with `latency-ns` | Holds no data, so no database and no verification |
| An NBD server that sleeps | QEMU keeps 16 requests pending, so a drain of 1,024 would take 64 round trips |
| `quorum` over a file and `null-co` | Reads have no latency, and there is no tail |

The third serves fixed latencies, and its defect favors plain QEMU. NBD serves the one case with a tail. Under `quorum` the
destination could not take the file's lock and never resumed, so locking is off.

## One unexplained violation

At a load of 90 on 32 CPUs, one guest with 4 vCPUs on QEMU 11.1 found 14 stale reads and 29 lost writes after 12
migrations. No pause had carried more than 2 requests, and no node logged a warning. The guest keeps the expected versions
in its memory, so one stale page would give the same counts as a fault of the disk path. About 325 further migrations, and
60 of plain QEMU, had no violation. The guest now reports its first wrong block: a version above the expected one means
stale memory.
