# An adopted VM lost `--auto-restart`

**Found by** a tester (a model) that followed earlier leads. It stayed lost after its host's reboot.

**Cause.** The record is rebuilt from the host's assignment, which lacked the setting.

**Fix.** The assignment has it. A `vm update` since the last start or migration is not in it, so the runbook says to check.

**Test.** `TestVMThatRunsAfterARestoreRestartsAutomatically`.
