# Merged positions counted as exact during an upgrade

**Found by** a reading of the code (by a model).

**Symptom.** A VM stops cleanly, runs again, and loses its host. A voter is rolled back to before its last write. If the next host or the controller
has an earlier release, the positions of the clean stop verify that voter, and a read returns old data.

**Cause.** `previous_store_state` had the merged positions. An earlier host presents all of them as exact, and so did a current host under an earlier controller.

**Fix.** That field now leaves out the inexact positions of upgraded store nodes, and `merged_store_state` has all. Under an earlier controller, a host takes
the state as exact only if its own grant directly follows it.

**Remaining.** A state does not say where each position came from. One that an earlier controller gave to an earlier host, or that an earlier host got of a node
which was not upgraded yet, counts as exact until that member answers. Distrusting all of those would make every upgraded node wait for both peers.

**Tests.** `TestOldUserGetsInexactPositionsOnlyOfOldStores` and `TestStateFromAnOldControllerVerifiesNothingAfterALostOwner`.
