# Three leads in verification and repair

**Found by** a reading of the code (by a model). The answers come from another reading.

- **A rebuild in place skips the check for unconfirmed versions: refuted.** That check waits for the third voter, whose data is gone here. The version may have been acknowledged, so the read must fail, as `TestRebuildFromACorruptCopyNeverExposesAnOlderVersion` requires.
- **`hasSearchedVoters` can be outdated: no loss.** A peer may be repaired after the search, until the next one. The flag only decides whether a member is healthy. A replica is dropped by `isComplete`, which does not use it.
- **Merged positions count as exact: open, not reproduced.** A host of 1396873 imports them into its own state, presents them and leaves them at its stop. They can verify a replica that was rolled back to before the writes of a lost host. The controller could drop each final position that has not advanced and was not exact before, but that does not cover the running host.
