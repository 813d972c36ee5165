# TCG's padding stalls a guest at the start of a migration

**Found by** the measurements in [qemu-machine.md](../../decisions/qemu-machine.md).

**Cause.** The 8 KiB make QEMU sync its dirty bitmap page by page.

**Attempt.** The [comparison of resent pages](tcg-stale-page-on-11-1.md) may also repair the lost writes that the padding prevents. Without the padding, one run of `TestDestinationHasTheMemoryOfTheSource` with 30 comparisons passed on 7.2.

**Still open.** The change was not kept. An earlier fault showed in one of 250 migrations, so 30 prove too little. Also, an agent of 1396873 with QEMU before 9.0 refuses a TCG guest without the padding, which would block drains during an upgrade.
