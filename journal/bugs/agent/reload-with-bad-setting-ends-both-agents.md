# A reload that failed after its commit point left no agent

**Found by** a model tester of request histories. With `--libvirt-uri` and no libvirt package, both agents exited and every disk stalled.

**Cause.** The socket for libvirt, the heartbeat, the floor table and each record were opened after the old agent had left, and any error ended the new one.

**Fix.** What can be checked is checked before the commit point. After it, a step for the whole host is repeated, libvirt's socket is retried in the background, and a record that cannot be used counts as damaged for its VM alone.

**Cost.** None.

**Test.** `TestBadSettingsLeaveTheAgentServing` and `TestErrorsAfterTheCommitPointLeaveTheSuccessorServing`.
