# After a power loss, full store nodes gave no replica away

**Found by** a tester (a model) of the store, in the fix of `short-rollback-loses-write`.

**Symptom.** Three full nodes and the host lost power and returned. No replica moved to the new, empty nodes until the VM was started.

**Cause.** Full nodes refuse different writes, so they could not catch up from each other, and an unverified replica served no copy.

**Fix.** A learner that a source refuses, and that is connected to all three voters, asks again with a flag that unverified sources accept.
Such a copy counts only once all three voters are copied and no version lacks its data. Each acknowledged write is on two voters,
and at most one has lost it. Until then the learner keeps asking for an ordinary copy, so an absent third voter still makes it wait.

**Cost.** One more comparison, with the third voter. The flag shares a bit that all versions ignore there.

**What failed.** Letting a waiting copy make the voters store versions without data, as a waiting host does, also ends the wait. But a write that only one
voter has would then hide acknowledged data on the two others, with no recovery to follow.

**Tests.** `TestFullNodesServeACopyWithoutAHost` and `TestCopyFromAnUnverifiedVoterNeedsAllThree`.
