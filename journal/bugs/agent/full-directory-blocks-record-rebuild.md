# A damaged record was not rebuilt in a full runtime directory

**Found by** a tester (a model) of the operator's tools. The running guest stayed `stalled`, and `vm show` called it paused or silent.

**Cause.** The damaged file kept the blocks that were reserved for the record.

**Fix.** Once the guest is seen to run, the agent empties that file before it writes the new record. Once that is in place, the emptied file is removed and the log's second file takes its inode, so the rebuild needs no free inode either (`record-rebuild-needs-an-inode`). Removing the file first would be unsafe, because after a crash only it shows that the VM's grant floor is unknown. If the rebuild fails later, the record is marked as damaged again.

**A first version renamed that file** to the second one. If the damage was that the record was no usable file, every rebuild then failed on it, and the VM's disks stayed stalled. CI found that with `TestErrorsAfterTheCommitPointLeaveTheSuccessorServing`, which puts a directory there.

**Test.** `TestDamagedRecordIsRebuiltInAFullRuntimeDirectory` and `TestDamagedRecordIsRebuiltWithoutAFreeInode`.
