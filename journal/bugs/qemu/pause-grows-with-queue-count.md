# The pause of a QEMU VM grows with its queues

**Found by** a tester (a model) of QEMU guests. An idle guest with 4 disks of 256 queues paused for 280 to 350 ms in migrations that completed.

**Cause.** QEMU sets up the notifiers of every configured queue, one disk after the other, before `STOP` and in `cont`. Both are outside the pause deadline.

**Open.** The time was not shortened. Fewer queues would change the device of a running guest.
The source now estimates the time from the numbers of disks and queues, and refuses before any pause if it exceeds 100 ms and `--max-pause`. The refusal and `wave plan` name a `--max-pause` that moves the VM.
The estimate uses no measurement, so a busy host refuses no ordinary VM. It is coarse: a VM just below the bound can pause for over 100 ms.

**Cost.** Such a VM no longer moves with the default deadline.

**Tests.** `TestVMWithManyQueuesIsRefusedBeforeThePauseAndMovesWithTheRemedy`, `TestDevicePauseRefusesOnlyLargeQEMUVMs`. `TestVMWithManyQueuesMovesWithTheDefaultDeadline` is expected to fail.

## Where the time goes

QEMU 11.1 with KVM, an idle guest of 16 MiB, seven migrations per cell, on a virtual machine with 32 cores and a load average of 12 to 16.
`perf record -e cpu-clock -g` sampled both agents and QEMUs. In the pauses of 8 disks of 32 queues, the agents had 56% of the CPU samples and QEMU's own code 11%. Two kernel functions, in which context switches and wake-ups end, had 41%. That points to the sequential vhost-user round trips, not to computation. The median stop took 90 ms, the load 14 ms and the start 68 ms.

| Median pause, ms | 8 x 32 | 16 x 8 |
|---|---|---|
| Unchanged | 189 | 137, under `perf` |
| The back end polls its socket up to 1,000 times before it sleeps | 134 | 85 |
| The same, and it does not offer `REPLY_ACK` | 145 | 77 |

Neither change is kept. Neither brings 8 x 32 within 100 ms, and the stop alone stays above 60 ms. Polling would help smaller VMs, but in the real-time class it can keep QEMU from a CPU, and it was not tested on few cores. Without `REPLY_ACK`, QEMU does not learn of a refused start.
