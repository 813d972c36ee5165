# The pause of a QEMU VM grows with its queues

**Found by** a tester (a model) of QEMU guests. An idle guest with 4 disks of 256 queues paused for 280 to 350 ms in migrations that completed.

**Cause.** QEMU sets up the notifiers of every configured queue, one disk after the other, before `STOP` and in `cont`. Both are outside the pause deadline.

**Open.** The time is spent inside QEMU, and was not shortened. Fewer queues would change the device of a running guest.
The source now estimates the time from the numbers of disks and queues, and refuses before any pause if it exceeds 100 ms and `--max-pause`. The refusal and `wave plan` name a `--max-pause` that moves the VM.
The estimate uses no measurement, so a busy host refuses no ordinary VM. It is coarse: a VM just below the bound can pause for over 100 ms.

**Cost.** Such a VM no longer moves with the default deadline.

**Tests.** `TestVMWithManyQueuesIsRefusedBeforeThePauseAndMovesWithTheRemedy`, `TestDevicePauseRefusesOnlyLargeQEMUVMs`. `TestVMWithManyQueuesMovesWithTheDefaultDeadline` is expected to fail.
