# Positions lost by order or merge, and an interrupted import

**Found by** reading the code and by an exhaustive search. [positions-across-a-stop.md](../../decisions/positions-across-a-stop.md) and
[store-learners.md](../../decisions/store-learners.md) had listed them as limits.

**Symptom.** Each of these removed the last witness of a write, so that one rollback could lose it, or make two quorums read different data:

- A state that arrived after the next user's grant served only the user after that.
- Between two incarnations of a member, the state with the higher epoch won, even if it had the former one.
- A later boot's position replaced an earlier one that this boot had never checked.
- An interrupted import or export called `ReleaseDisk` with a cancelled context, and one that failed to attach did not call it.

**Fix.** The next user gets exact positions only if the previous one has left them, and restarted replicas otherwise
[wait for both peers](short-rollback-loses-write.md). A host stores only the positions of verified boots, which cover the earlier ones.
A merge prefers the incarnations of current members. A copy stops its session and releases its disk however it ends, for up to 5 s.

**Cost.** An interrupted copy exits up to 5 s later if no controller answers.

**Tests.** `TestPositionsAreExactOnlyIfTheLastUserHasLeftThem`, `TestMergeKeepsThePositionOfTheCurrentIncarnation`,
`TestInterruptedImportLeavesItsPositions`, and
the settled case of `TestMembershipRules/drop-verification`, which reads through every pair of replicas.
