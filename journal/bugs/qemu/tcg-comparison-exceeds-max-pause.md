# A busy TCG guest pauses for longer than `--max-pause`

**Found by** a tester (a model) of QEMU guests. A guest with 3 GiB that wrote 400 MB/s completed its migrations with pauses of 393 to 667 ms, without any fault. Release 1396873 paused it for 38 ms. [The docs](../../details/qemu.md#missed-writes) have all figures.

**Cause.** The [repair of missed writes](tcg-stale-page-on-11-1.md) reads and hashes every page that was sent twice while the guest is stopped. The pause deadline starts after that.

**Not fixed.** The repair stays, because without it the guest loses stores to its memory. These changes were considered, and none was built:

| Change | Objection |
|---|---|
| Start the deadline before the comparison | The guest pauses for 80 ms, rolls back, and does so in every attempt, so its host cannot be drained. |
| Drop pages that compare equal while the guest runs | A vCPU can keep its TLB entry and write the page later, so stale pages return. |
| Compare on more cores | It already uses half of them, and the time still grows with the memory. |

KVM guests have no such comparison.

**Test.** `TestComparisonOfATCGGuestCountsTowardsMaxPause` is an expected failure.
