# A restored stop killed a later boot

**Found by** a review (by a model) of what a restore revives. A backup had a pending `vm stop`. The VM had been started again since, and the restored stop ended it.

**Cause.** A stop applied to whichever copy became the owner.

**Fix.** No leader issues a grant during a stop, so an owner with an unrecorded grant ends a stop of an earlier term. `--restore-from` also drops stops without `--force`, which a guest may have ignored.

**Test.** `TestRestoredStopSparesABootThatWasStartedSince`.
