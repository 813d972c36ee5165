# A store node with the name of a removed host could not be in a wave

**Found by** a model tester of the guards. The wave was refused, because that host did not exist.

**Cause.** A host has precedence over another node with its name, and a removed one keeps its record.

**Fix.** A removed host has none.

**Cost.** None.

**Test.** `TestStoreNodeWithTheNameOfARemovedHostCanBeInAWave`.
