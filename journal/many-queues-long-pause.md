# A pause of 5 s was reported as 0.56 s

**Found by** a tester (a model) of the guards, who sampled a counter in the memory of a guest with 16 disks of 128 and 256 queues.

**Causes.** QEMU starts the disks one after the other. The first raised its fence, and 500 ms after the release the source took that for the end of the pause.
Also, QEMU stops a small guest after the first round without another bitmap sync. The reported pause then began at `STOP`, which follows the stop of all queues: 130 ms too late for 1,024.

**Fix.** A destination that is still in its resume sends Resuming every 250 ms, and the source then waits for Running. Without a sync, the pause starts at QEMU's last write before `STOP`.
With 16 x 64 queues, eight reported pauses of 298 to 385 ms were then within the 2 ms of the sampling, or longer. The length of the pause is the subject of [pause-grows-with-queue-count](pause-grows-with-queue-count.md).

**Cost.** One message kind, which earlier releases ignore. If the destination fails during a slow resume, the fence ends the attempt up to 2 s later, and 12 s later if its VMM is frozen.

**What remains.** If the destination is silent, or its resume takes over 10 s, the reported pause is a lower bound, and the result's reason says so.

**Tests.** `TestReportedPauseIncludesAStartThatOutlastsTheFence`, `TestStopWithoutASyncStartsAtTheLastWriteBeforeIt`. `TestReportedPauseIncludesAResumeThatTheSourceCannotSee` is expected to fail.
