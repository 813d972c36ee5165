# A repeated `wave acknowledge` returned a host to service before its reboot

**Found by** the model tester of the fixes to waves. 0.4.0 does not have it. A hook had ordered the reboot, and its runner died. The operator ran `wave acknowledge HOST` twice. The host became `done`, the final proof moved a VM to it, and the reboot lost that VM.

**Cause.** After a runner's report, a plain acknowledgement means that no reboot follows, as the manual of 0.4.0 says. The operator's own first acknowledgement left the same state as such a report.

**Fix.** An operator's acknowledgement, and any report of a runner that had been silent, clear the claim in the wave's entry. Later plain ones are then refused, and name `--no-reboot`.
Refusing every plain one after a hook was rejected, since it would break the documented command of 0.4.0.

**Cost.** None.

**Test.** `TestPlainAcknowledgementAfterAnAbandonedHookKeepsTheWaitForAReboot` and `TestLateAcknowledgementAfterASilentRunnerHasReturnedKeepsTheWaitForAReboot`.
