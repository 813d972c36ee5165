# Three leads in verification and repair

**Found by** a reading of the code (by a model). The answers come from another reading.

- **A rebuild in place skips the check for unconfirmed versions: refuted.** That check waits for the third voter, whose data is gone here. The version may have been acknowledged, so the read must fail, as `TestRebuildFromACorruptCopyNeverExposesAnOlderVersion` requires.
- **`hasSearchedVoters` can be outdated: no loss.** A peer may be repaired after the search, until the next one. The flag only decides whether a member is healthy. A replica is dropped by `isComplete`, which does not use it.
- **Merged positions count as exact: confirmed.** See [merged-positions-count-as-exact.md](../bugs/store/merged-positions-count-as-exact.md).
