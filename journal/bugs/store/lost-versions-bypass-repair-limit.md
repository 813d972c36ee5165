# Repair of lost versions filled a store node

**Found by** a tester (a model) of the store.

**Symptom.** After a power loss, repair took a full node to 100%. Another disk's overwrites then stalled when one peer stopped.

**Cause.** The node had stored the versions that it lacked without data. `countNewBlocks` counted those blocks as stored, so their repair was an overwrite, which has no limit.

**Fix.** A block counts as stored only if one of its versions has a page.

**Cost.** A full voter keeps its lost versions until it has space, and no former replica of that segment is dropped meanwhile, as with any voter that is behind.

**Tests.** `TestRepairOfALostVersionStopsAtTheRepairLimit` and `TestFullVoterIsVerifiedWithinTheRepairLimit`.
