# Admitting a replaced host killed its VMs

**Found by** a tester (a model) of the operator's tools. After a restore, the refusal asked for `host confirm-down`. The controller then started a second copy of a VM that ran on the new machine.

**Cause.** The confirmation applied to the name, although the operator had vouched for the recorded boot.

**Fix.** Surveys return the boot of each grant. An unrecorded grant of another boot withdraws the confirmation and admits that boot. If the refused process reports guests, the command only admits it.

**Cost.** If that later boot is dead too, the operator confirms the host down twice.

**Test.** `TestConfirmationCoversOnlyTheRecordedBoot`, `TestConfirmationOnlyAdmitsARefusedProcessThatRunsGuests`.
