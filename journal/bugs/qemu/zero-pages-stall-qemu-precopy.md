# A QEMU guest that rewrote zero pages was throttled, or sent hundreds of rounds

**Found by** a tester of the fixes (a model). The fix of [the hot set in the pause](multifd-channels-put-hot-set-in-pause.md) caused it.

**Symptom.** A guest rewrote 1 MiB, 95% of it with zeros. With `--bandwidth 10MiB`, 7 of 8 attempts throttled it by 78 to 98%, and the other took 758 rounds. Release 0.4.0 throttled none, and took at most 23 rounds.

**Cause.** QEMU's threshold and its estimate count zero pages, which the agent does not send. The rounds fitted the budget, so nothing throttled the guest, and QEMU's count exceeded the threshold, which was limited to the budget, so QEMU did not stop it. That lasted until an estimate exceeded the budget and throttled the guest.

**Fix.** Only the exact size of a round returns an accepted guest to the policy. While all rounds fit, the threshold's limit doubles every 500 ms. None of 8 attempts is throttled now, and they take 38 to 84 rounds.

**Cost.** A guest that ends a lull is throttled one round later.

**Tests.** `TestGuestWhoseZeroPagesExceedTheBudgetIsPaused` and `TestZeroPagesDoNotThrottleAnAcceptedGuest` in `internal/vmm/precopy`.
