# A machine's new host took VMs before the patch's reboot

**Found by** a reading of the code (by a model). An agent that joined under a new name, after a hook had ordered the machine's reboot, was in service at once. So was one that joined on the machine of a store node in a wave, which stayed safe to reboot under its VMs.

**Cause.** The guards of a patch were in the record of one host name, and a new name inherited only a cordon, and only during the hook.

**Fix.** The new host inherits the pending reboot, and the result of a hook that ends later, unless its kernel is newer than the patch. A store node or controller in a wave is not safe once its machine has an agent.

**Test.** `TestSuccessorInheritsTheRebootThatAnEndedHookHasOrdered`, `TestSuccessorInheritsTheRebootOfAHookThatEndsLater`, `TestAgentThatJoinsOnTheMachineOfAPatchedStoreNodeIsCordoned` in `internal/controller/core`.
