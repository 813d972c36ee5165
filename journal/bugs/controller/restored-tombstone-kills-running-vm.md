# A restored tombstone killed a VM that earlier records had started again

**Found by** a model tester (part `operator`). After the second of two restores, the guest was stopped within a second.

**Cause.** A VM's tombstone stopped every copy, whatever its grant.

**Fix.** The leader asks a running copy for its assignment, and adopts it if it has a signed grant above those of its first disk. The tombstone needs no new field, so those of 0.4.0 are covered. Cost: a superseded copy of a deleted VM ends one round trip later.

**Test.** `TestRestoredTombstoneSparesALaterBootOfItsVM`.
