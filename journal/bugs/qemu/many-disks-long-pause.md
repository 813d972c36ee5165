# A Linux guest with 16 disks pauses for 170 ms or more

**Found by** a tester (a model) of the known limits. With the default deadline, all 8 attempts paused the guest and rolled back.

**Cause.** QEMU stops, loads and starts the disks one after the other, and the load alone took 4 to 7 ms per disk.

**Open.** The pause is as long as before. The estimate of [pause-grows-with-queue-count](pause-grows-with-queue-count.md) counts the disks, so 16 disks of 8 queues are refused before any pause, with the remedy `--max-pause`.

**Tests.** `TestDevicePauseRefusesOnlyLargeQEMUVMs`. `TestVMWithManyQueuesMovesWithTheDefaultDeadline` is expected to fail.
