# An override apart from the peer left a stop token valid

**Found.** Predicted in [stop records](../../decisions/stop-records.md), and shown on real processes by the model tester of that change. 0.4.0 waits in this case.

**How it showed.** Machine 3 is dead, and machine 1 stops in order and is snapshotted. Machine 2 is cut off. Machines 1 and 3 start with `--accept-old-records`, the records are confirmed, and a disk is deleted. Machine 3 dies again, machine 1 returns to its snapshot, and the partition heals. Machines 1 and 2 then list the deleted disk, with no operator.

**Cause.** The override is the one start that need not reach the peer, so the peer keeps its token.

**Fix.** An orderly stop also writes its token to a marker in the controller's `--runtime-directory`, on tmpfs. Every start removes the marker first, and a stop record counts only with it. A rollback of the directory cannot bring it back, and one of the machine's disks includes a reboot.

Nothing checks for tmpfs, so a marker on a disk could return with a rollback. The stop record now names the marker's inode and birth time and the kernel's boot id, which no copy and no reboot keeps. Refusing other file systems was rejected, since a container's `/run` is often one of them. A rollback of a mounted volume that has the marker, within one boot, still passes.

**Cost.** A clean reboot beside a dead machine needs the operator, as in 0.4.0: it cannot be told from a return to a snapshot of the disks. One new setting, with a default and a line in the unit. A controller that cannot write the directory logs that at its stop, and behaves like 0.4.0.

**What was wrong or rejected.**

| Idea | Result |
|---|---|
| No fix is possible, since both machines have exactly the state of an orderly restart | That was this file's first conclusion. It counted only the data directory as machine 1's state. |
| Let the token expire, and make each override wait that long | It keeps reboots, but adds minutes to every recovery from a power cut, and a timer would grant a right. |
| The peer polls the stopped member's port, and discards the token at a timeout | A filter that rejects looks like a closed port. The tester's partition is one. |

**What remains.** If the override runs from a copy on another machine, neither the original nor its peer receives anything, so no rule can tell that from an orderly restart. That is the documented limit of two sets of controllers.

**Tests.** `TestCopyOfAStopMarkerHasAnotherID`, `TestOverrideApartFromThePeerEndsAStopRecord`, and the variant `KEEP_MARKER` of `controllerstop.pml`.
