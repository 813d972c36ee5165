# After a restore, `disk resize` hung, or succeeded without the guest

**Found by** a tester (a model) of the operator's tools, in the state of [restored-vm-snapshot-omits-disk](restored-vm-snapshot-omits-disk.md). A resize or limit of the VM's recorded disk waited without end or reason. One of the disk that the record lacked exited with 0, although the guest did not get it.

**Cause.** The leader sends no settings to a copy that it cannot adopt, and the command's wait did not consider such copies.

**Fix.** The command fails with ABORTED and the remedy if such a copy has shown a grant of the disk. The settings stay recorded, and the guest gets them at the adoption.

**Cost.** None.

**Test.** `TestCommandsForTheGuestFailWhileItsCopyCannotBeAdopted`.
