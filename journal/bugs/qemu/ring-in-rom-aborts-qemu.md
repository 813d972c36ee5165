# A migration killed a guest that had a ring in ROM

**Found by** the tests of faulty drivers, and reproduced by a tester (a model) of the known issues. With a used ring at 0xfffc0000, the source's QEMU failed an assertion in pre-copy.

**Cause.** The back end acknowledges the start of a ring outside the memory table, so that the guest can still migrate. QEMU then syncs the dirty log for that ring if ROM lies there, and the log ends with the memory table.

**Fix.** The back end knows the used ring's guest address. While such a ring is started, the source refuses the attempt directly before `migrate`, as a permanent failure of the VM. If the guest starts one during pre-copy, the back end fails that start, so QEMU does not sync it. The attempt then completes or rolls back.

**Cost.** That guest cannot move until it resets the disk. A ring that is started in the milliseconds between the check and QEMU's start of the dirty log still aborts its own QEMU: an error reply to that start aborts versions before 9.1 too.

**Test.** `TestMigrationDoesNotKillAGuestWithARingInROM`, on three versions.
