# Test of the fixes to exports, imports, clones and revocations

A model tester that had written none of them ran the unchanged programs as separate processes on three shared CPUs, with release 0.4.0 as the control.

**Found and fixed,** all regressions: [a lost file after a power loss](../bugs/images/power-loss-drops-unsynced-link.md), [no files without /proc](../bugs/images/files-need-proc.md) and [redials without backoff](../bugs/security/store-redials-slow-controller-without-backoff.md).

**Held.**
- Full, overwriting and incremental exports, their restore, and a controller backup behaved as in 0.4.0 on bindfs, mergerfs, exFAT and NTFS through FUSE, overlayfs, fuse-overlayfs, ramfs, ext2 and btrfs. So they did in a linked directory, and for a plain user in sticky, setgid and read-only ones. A directory that cannot be listed fails in both releases.
- Exports survived a power loss, as a copy of the loop device's image, on btrfs, XFS and ext4 with a journal or `fast_commit`.
- Stores and hosts of 0.4.0 kept the tokens for future certificates and passed them on, with a guest running. Revocations after a restart of all controllers and after a restore refused those certificates and no other.
- Fourteen running and queued clones on nodes that ended 74% full completed across two kills of the controller. So did clones of a grown and of an empty disk.
- Sparse imports of 4 TiB onto nine nodes of 200 MiB were refused before any node filled, and an overwrite was then still accepted.
- The 23 scripts of the tools' earlier finds passed.
- The new process tests of the tools' fixes outside `test/network` and `test/waves` passed ten times on 2 busy cores. The export chains also passed ten times with `-race`.

**Changed tests,** read a second time.
- `TestQueuedCloneReservesItsSpace` has the same assertions. The import's and the killed writer's tests are stricter without their expected failures.
- `TestWaveResultUnderRandomOperations` uses the default attempt timeout, which no longer ends a stalled attempt for the wave.
- The network fixture drops only an empty first report, which the agent did not send before.
- The export chains repeat a killed export before they move its files, and still check its restore first. With a sleep patched between the two renames, seed 3 fails without that step, and seeds 1 to 4 pass with it.

**Leads, not run.**
- NFS and SMB: this kernel has neither.
- A manifest under its hidden name is found by inode number, which exFAT and some FUSE file systems change at a remount.
- A store node whose list of revocations differs fetches all of it before its Hello, in pages of 1 MiB with 10 s each, so a link under 100 KB/s could keep it away.
- The expiry of a failed attempt's reservation can end that of the same clone's later wait.
