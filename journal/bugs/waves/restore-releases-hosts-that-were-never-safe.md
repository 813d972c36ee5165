# A restore cordoned hosts that no wave had reported safe

**Found by** a tester (a model) of the controller, with real processes.

**Cause.** A regression from the release mark. Three empty machines of one quorum each got a mark before the first round trip ended. One was released, and the others kept their marks. After a restore all three counted as released, and blocked each other.

**Fix.** A draining host keeps its mark only while nothing else prevents its release. A leader that ends within those round trips can still leave a surplus mark, which `host uncordon --force` ends.

**Test.** `TestRestoreCordonsOnlyTheReleasedMachineOfAQuorum`.
