# A migration killed a guest that had a ring in ROM

**Found by** the tests of faulty drivers, and reproduced by a tester (a model) of the known issues. With a used ring at 0xfffc0000, the source's QEMU failed an assertion in pre-copy.

**Cause.** The back end acknowledges the start of a ring outside the memory table, so that the guest can still migrate. QEMU then syncs the dirty log for that ring if ROM lies there, and the log ends with the memory table.

**Fix.** The back end knows the used ring's guest address. While such a ring is started, the source refuses the attempt directly before `migrate`, as a permanent failure of the VM. If the guest starts one during pre-copy, the back end fails that start, so QEMU does not sync it. The attempt then completes or rolls back.

**Cost.** That guest cannot move until it resets the disk.

**Between the check and the dirty log,** a start still aborted QEMU. The source now repeats the check directly before `migrate`, and from QEMU 9.1 on the back end fails such starts from then on. Before 9.1 a window of milliseconds remains, because an error reply aborts those versions too.

**Test.** `TestMigrationDoesNotKillAGuestWithARingInROM`, on three versions. For that window, `TestARingInROMIsEitherReportedOrRefusedBeforeTheDirtyLog` and `TestRingsAreGuardedFromBeforeTheDirtyLogUntilItsEnd`.
