# An adopted VM lost its settings

**Found by** a tester (a model). After a restore, a VM from after the backup had no labels, no `--max-pause`, and none of its updates.

**Invariant.** A host's assignment has everything that an adoption needs.

**Cause.** The assignment had only the spec and `auto_restart`, as of the copy's creation.

**Fix.** It has all settings, and the owner saves each update. The record counts the updates and the last one that was saved. Sending the settings again in each term, as those of disks are, would add a command for each updated VM to every failover.

The test found a second fault: the end of an attempt did not queue its VM. So settings that had waited for it, those of disks too, were sent only at the VM's next report.

**Remains.** An update that the host never got is lost, like any other write after the backup.

**Tests.** `TestAdoptedVMKeepsItsSettings`, `TestAdoptedVMKeepsAnUpdateThatItsRestartedAgentHasSaved` and `TestDiskSettingsReachTheGuestAlsoDuringAMigration`.
