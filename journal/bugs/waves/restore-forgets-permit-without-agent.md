# A restore forgot the permit of a machine without an agent

**Found by** the model that fixed [the same bug for hosts](k10-confirmation-forgets-patch.md). A wave reports a machine with only a store node safe, and the controllers are restored from an earlier backup. If the operator confirms the records during that patch, a second machine of the same quorum can become safe. Disks then stall while both are down. No write is lost.

**Cause.** Only agents stored their permit.

**Fix.** A store node syncs its own mark to `release-marks` in its data directory, and has it in each Hello, so the leader knows it as soon as the node counts for a quorum. A restore replaces a controller's directory, so every store node keeps the controllers' marks.
A machine is reported safe only after an echo. A mark of a controller that the restored records lack waits until that controller links.

**Rejected.** Counting every machine without an agent as down after a restore needs no mark, but two such machines then block every drain. The witnesses' position has a fixed size, and the number of open permits has none.

**Cost.** One sync and one store tick before "safe". Each change of a controller's permit is one command to every store node. New fields only, which are used once `controller-records-5` is enabled. A store node of 0.4.0 keeps no mark, and is reported safe without one.

**Not covered.** A controller's mark is unknown until one store node that was connected at its issue has reported.

**Tests.** `TestRestoreKeepsThePermitOfAMachineWithoutAnAgent`, `TestRestoreKeepsThePermitOfAControllersMachine`, and `TestConfirmationKeepsThePatchOfAStoreNodeThatHasRestarted` on real processes.
