# A QEMU guest that rewrote many zero pages was paused with all of them

**Found by** a tester (a model) of the fixes for QEMU and libvirt guests. A KVM guest of 1 GiB cleared the same 512 MiB again and again. Seven of 12 attempts rolled back after 97 to 129 ms. Release 0.4.0 completed all 12, in at most 13 ms.

**Cause.** Since [an earlier fix](zero-pages-stall-qemu-precopy.md), only sent bytes could throttle a guest that the policy had accepted. After an undercounted round, QEMU's threshold therefore rose until any number of zero pages fitted.

**Fix.** A round whose zero pages exceed [their own budget](zero-pages-understate-link.md) returns to the policy too. Twelve of 12 attempts completed, in 14 to 65 ms. Withholding that budget from throttled guests was tried first, and changed nothing.

**Cost.** Such a guest is throttled again, here by 40 to 64%. One that clears 8 MiB is not.

**Test.** `TestUndercountedRoundDoesNotPutManyZeroPagesInThePause` in `internal/vmm/precopy`.
