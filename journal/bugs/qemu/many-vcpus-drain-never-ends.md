# A drain paused a guest with 256 queues again and again

**Found by** a tester (a model) of the known limits. Each of 24 attempts paused a guest with 32 vCPUs and 8 disks for about 300 ms, and rolled back.

**Cause.** Nothing predicted the time that QEMU needs for the queues, and the failure counted against the destination, so the drain repeated it.

**Fix.** The refusal of [pause-grows-with-queue-count](pause-grows-with-queue-count.md) precedes any pause and is permanent, so the drain reports the VM and the remedy after one attempt.

**Open.** The VM moves only with a longer `--max-pause`. A VM below the bound whose attempts still miss the deadline is retried, with a backoff of up to 10 minutes.

**Tests.** `TestVMWithManyQueuesIsRefusedBeforeThePauseAndMovesWithTheRemedy`. `TestVMWithManyQueuesMovesWithTheDefaultDeadline` is expected to fail.
