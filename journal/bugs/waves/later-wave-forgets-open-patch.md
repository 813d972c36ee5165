# A second wave forgot the open patch of an aborted one

**Found by** a model tester that followed the leads. After `wave abort` of an `--acknowledge` wave, a second wave ran its hook beside the tool's patch and returned the host. The tool's reboot then lost a VM.

**Cause.** `State.BlocksPatch` ignored an awaited acknowledgement, and the second permit overwrote it.

**Fix.** An acknowledgement that an earlier wave awaits blocks the next patch.

**Cost.** A host that was safe and unclaimed at an abort needs `wave acknowledge` before another wave patches it, also if that wave had a hook: the leader cannot tell the two kinds apart.

**Test.** `TestLaterWaveWaitsForTheAcknowledgementOfAnAbortedOne`.
