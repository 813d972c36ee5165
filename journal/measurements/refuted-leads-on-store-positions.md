# Two leads on missing store positions

**Found by** testers (models), by reading. Both were refuted by reading alone; nothing was run.

- **`forgetCommit` drops the store states of a copy that may have written.** The effect is that of the host's power loss. `skipUnusedGrant` never covers that grant, so no stored position counts as exact for it, and a restarted replica stays unverified until it has caught up from both other voters.
- **The registration of a cold start that finds another holder counts as the owner's check.** `canServeCopy` also requires a verified replica, or a copy from all voters. Such a start has no exact position, since the other holder has left no final state.
