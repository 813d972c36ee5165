# `host remove` advised to power off a machine that was off

**Found by** a tester (a model) of the fixes to waves, after a drain, a power-off and a change of leader. Release 1396873 accepted that removal.

**Cause.** A new leader cannot tell whether the machine's store node disconnected with its host, so it waits for `--store-dead-after`. No command ended that wait for a machine that was off.

**Fix.** `store confirm-down` ends it, and the message names that command and the time. The wait itself stays, and so does that for a controller on the machine.

**Test.** `TestStoreConfirmationAllowsTheRemovalOfItsHostAfterAFailover`.
