# A new host name ended the wait for an acknowledgement

**Found by** a tester (a model) of the fixes to waves. A machine rebooted during an unacknowledged patch, and joined under another name. It got VMs, and a second machine of its quorum was reported safe.

**Cause.** A successor inherited only an open hook and a pending reboot.

**Fix.** It also inherits the wait, which `wave acknowledge` with the new name ends.

**Test.** `TestSuccessorInheritsTheWaitForAnAcknowledgement`.
