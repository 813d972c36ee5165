# A stall after a restore told the operator to start a controller

**Found by** a model tester of [restored-controller-confirms-forgetful-source](restored-controller-confirms-forgetful-source.md), whose fix added that stall. No release has it.

**How it showed.** One store node had restarted since the backup, and another was dead at the restore. At the first one's next restart the guest stalled, as documented. `vm show` said "start a controller or the absent store node", although a controller led. Only `disk list` named `store confirm-down`.

**Cause.** The replica had one text for every unconfirmed boot, and the leader may count such a replica as a voter, so that it adds no cause of its own.

**Fix.** A replica that awaits a voter from `ConfirmConfigurations` names that command and node. The stall itself remains.

**Test.** `TestRestoredControllerReplacesOnlyAVoterThatItDoesNotAwait`.
