# A damaged record was not rebuilt in a full runtime directory

**Found by** a tester (a model) of the operator's tools. The running guest stayed `stalled`, and `vm show` called it paused or silent.

**Cause.** The damaged file kept the blocks that were reserved for the record.

**Fix.** Once the guest is seen to run, the agent empties that file before it writes the new record. The rebuild still waits for one free inode. No fix of that was tried. Removing the file first is unsafe, because after a crash only it shows that the VM's grant floor is unknown. Renaming it to the log's second file was rejected by reading: a Hello finds held copies by that file's name, so it would omit a running guest until the rebuild succeeds.

**Test.** `TestDamagedRecordIsRebuiltInAFullRuntimeDirectory`. `TestDamagedRecordIsRebuiltWithoutAFreeInode` shows the remaining wait, `record-rebuild-needs-an-inode`, and is expected to fail.
