# `wave acknowledge` did not end the wait for a reboot

**Found by** the model tester of waves. The documented command exited with 0 for a host whose reboot would not come. The host kept waiting, and the next wave was blocked.

**Cause.** One request stood for a tool's "my patch has ended" and an operator's "no reboot follows".

**Fix.** `--no-reboot` is the second statement. A plain acknowledgement that starts no health check, for a connected host with a pending reboot, is refused and names both flags.
Only after a runner has reported the end of a hook does it count as the second statement, since no tool's call can be outstanding then.
Ending the wait by the host's phase was rejected: a tool's late call would return a host to service before its reboot.

**Cost.** A tool that acknowledges after an abort, or twice, before the reboot gets an error unless it passes `--reboot-follows`.

**Tests.** `TestOnlyAnExplicitAcknowledgementEndsTheWaitForAReboot`, `TestAcknowledgementAfterAHookEndsTheWaitForAReboot`.
