# The grant of a cancelled migration blocks an adoption

**Found** by seed 403436 of `TestRandomCallsAndRestores`, not on real processes.

**Symptom.** After two restores, a VM ran without a record for good: "disk has had grant 4, and the copy has 3".

**Cause.** The restored record of the VM's disk had a higher grant number than the copy. `ConfirmLatestUser` accepts such a copy if the replicas have its fence, but it also required that they know no later grant. The destination of a cancelled migration had shown them one.

**Fix.** A later grant is accepted if no record attaches the disk, its holder had answered before the survey began, and that holder reports no copy with its number. The replicas do not report a grant's VM, so a copy of any VM with that number counts.

**Limit.** The adoption still waits if the restored record attaches the disk to another VM, or while an unrelated copy on that holder has the same grant number. The guest keeps running, and its disks stay protected. The first rule is deliberate: the other VM may hold the later grant and not have fenced the disk yet.

**Cost.** None. **Test.** `TestCopyIsAdoptedBelowTheGrantOfItsCancelledMigration`.
