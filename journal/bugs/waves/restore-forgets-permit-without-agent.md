# A restore forgets the permit of a machine without an agent (open)

**Found by** the model that fixed [the same bug for hosts](k10-confirmation-forgets-patch.md). A wave reports a machine with only a store node safe, and the controllers are restored from an earlier backup. If the operator confirms the records during that patch, a second machine of the same quorum can become safe. Disks then stall while both are down. No write is lost.

**Cause.** Only agents store their permit.

**Why it is open.** Store nodes and controllers would need a stored mark and its echo in their protocols. That was not attempted, for lack of time to test it beside 0.4.0.

Counting every machine without an agent as down after a restore needs no mark, but two such machines then block every drain, and no command could end that.

**Test.** `TestRestoreKeepsThePermitOfAMachineWithoutAnAgent` is expected to fail.
