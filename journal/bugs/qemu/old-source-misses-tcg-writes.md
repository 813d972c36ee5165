# A TCG guest that leaves a host of an earlier release can lose a write

**Found by** the rolling upgrade test, whose guest crashed on a busy machine. See [tcg-stale-pages.md](../../decisions/tcg-stale-pages.md).

**Cause.** Only the source can read the pages that QEMU has missed, and agents up to 1396873 do not compare them.

**Closed** by the refusal of such agents. Such a source sends no hash from which the destination could tell. Upgrading the source's agent in place, before the drain, protects the running guest. `TestRollingUpgradeFromTheRelease` avoids the race by stopping the guest in the first round.

**Test.** `TestUntrackedWriteOfATCGGuestMovesDuringAnUpgrade` changes a page of a running guest without QEMU's knowledge. It requires that page from an upgraded source, and is an expected failure from an old one.
