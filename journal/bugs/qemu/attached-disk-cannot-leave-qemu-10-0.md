# A disk that was hot-plugged on QEMU 10.0.13 kept its VM from moving to 11.1

**Found by** a tester (a model) of QEMU guests. A VM with `--queue-depth 1024` got a disk of depth 128. Each move to 11.1 was rolled back: "vring.num 1024 exceeds allocated max 128".

**Cause.** 10.0.13 offers rings of 1,024 whatever `queue-size` says. The launch noticed that only from a shallower disk, so the machine lacked `min_ring_size`.

**Fix.** Before 11.1, if every disk of the root bus asks for 1,024, the machine records that size. An adoption does the same, so a running VM of 0.4.0 can move once its agent is upgraded. Inspecting the added device was rejected: the guest may have started its ring, which QEMU's command would stop.

**Cost.** A shallower disk that is attached to such a VM has rings of 1,024 until the next start, also on QEMU 7.2. No format changes.

**Test.** `TestRingSizeThatNoDiskRevealsIsAssumedToBeFixed`.
