# A slow destination lengthens a TCG guest's pause

**Found by** a developer (a model) of the load slots, as pauses of 82 to 101 ms in a fan-in. On 32 idle vCPUs, `four-to-one-linux.yaml` had pauses of up to 131 ms on 49cfade5 too, nearly all in the source's `stop`.

**Cause.** The [repair of missed writes](tcg-stale-page-on-11-1.md) needs only the pages that QEMU names after its second sync, so `copyBulk` turns the observer off in the first round. It returned once QEMU had named nearly all pages,
whether or not they were sent. Behind a slow destination, the rest was sent with the observer on. A guest of 256 MiB then had 62,000 of its 65,536 pages compared in its pause, in 120 ms on busy CPUs.

**Fix.** The first round's bulk copy ends with one more send, under the same permit, so QEMU cannot have synced. That guest now has 1,100 pages compared, and one of 512 MiB on idle CPUs 970 to 1,370, in at most 3 ms. It has no known cost, and changes no format.

**Test.** `TestFirstRoundNeedsNoComparisonWhenQEMUIsAheadOfTheSender`. `TestDestinationHasTheMemoryOfTheSource` found no differing page in 40 migrations each on QEMU 10.0 and 11.1.

**Wrong guess.** The pages were thought to come from a younger attempt's slower rounds. A guest that really writes much memory [still pauses for long](tcg-comparison-exceeds-max-pause.md).
