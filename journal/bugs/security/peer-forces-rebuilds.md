# One store node could make its peers rebuild everything

**Found by** reading the code. [forged-rollback-evidence.md](../../decisions/forged-rollback-evidence.md) had listed it as a limit.

**Symptom.** A node that answered a restarted peer with a false position made it take a new incarnation. On two members at once, their shared segments stopped voting.

**Cause.** Hosts had to prove a position with the node's tag, but peers were believed.

**Fix.** Reports to peers carry the tag in the unused sequence field, and peers store and return it. A position that the disk lacks and
that has no valid tag confirms nothing, and causes no rebuild. Ignoring it is safe now that a restarted replica must also be [verified](../store/short-rollback-loses-write.md).

**Cost.** `store_metadata` is version 4, with 8 bytes more per remembered position. A peer of an earlier release returns no tag, so only hosts and the controller detect a rollback next to it.

**What remains.** A compromised node can still return false data for its own segments. Preventing that needs a key that hosts have and store nodes lack.

**Test.** `TestFalsePositionOfAPeerCausesNoRebuild`.
