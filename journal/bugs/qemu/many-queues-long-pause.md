# A pause of 5 s was reported as 0.56 s

**Found by** a tester (a model) of the guards, who sampled a counter in the memory of a guest with 16 disks of 128 and 256 queues.

**Causes.** QEMU starts the disks one after the other. The first raised its fence, and 500 ms after the release the source took that for the end of the pause.
Also, QEMU stops a small guest after the first round without another bitmap sync. The reported pause then began at `STOP`, which follows the stop of all queues: 130 ms too late for 1,024.

**Fix.** A destination that is still in its resume sends Resuming every 250 ms, and the source then waits for Running. Without a sync, the pause starts at QEMU's last write before `STOP`.
With 16 x 64 queues, eight reported pauses of 298 to 385 ms were then within the 2 ms of the sampling, or longer. The length of the pause is the subject of [pause-grows-with-queue-count](pause-grows-with-queue-count.md).

**Cost.** One message kind, which earlier releases ignore. If the destination fails during a slow resume, the fence ends the attempt up to 2 s later, and 12 s later if its VMM is frozen.

**Second fix** (`pause-is-a-lower-bound-after-a-fence`). If the destination was silent, or its resume took over 10 s, the fence still ended the reported pause. So did, without any reason in the result, the Running that a destination sends once it holds all disks. The destination now saves and reports the time from Loaded to the first step. The controller keeps the attempt `finishing` until then and extends the pause, so a wave's pause budget counts it too. A source is therefore unsafe to reboot while the destination's VMM is frozen before that step.

**Tests.** `TestReportedPauseIncludesAStartThatOutlastsTheFence`, `TestStopWithoutASyncStartsAtTheLastWriteBeforeIt`. `TestReportedPauseIncludesAResumeThatTheSourceCannotSee` and `TestDestinationReportsAResumeThatTheSourceCannotSee` cover the second fix.

[qemu-device-pause.md](../../decisions/qemu-device-pause.md) shortens that pause.
