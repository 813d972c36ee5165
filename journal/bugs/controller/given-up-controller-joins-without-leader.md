# A controller that was given up was not refused if all start together

**Found by** the model tester of the fix of [K87](k87-given-up-controller-diverges.md). 0.4.0 has it too.

**How it showed.** After a rollback, `--accept-old-records` and a confirmation, all three controllers started together, the given-up one with its old directory. It was not refused. It logged "waiting for the other members of etcd" without end, while the other two led. No answer was wrong in five runs, but its etcd member runs, so K87's divergence remains possible.

**Cause.** Only a peer that has a leader compares the committed entry. If all members answer, one that is behind starts before the election.

**Fix.** A member without a leader publishes three committed entries of each of its latest terms. Two logs contradict each other if their terms fall as the index rises, or if one index has other data. A member that contradicts a quorum was given up, since only an override lets a quorum commit without it. It refuses to start, and the others count it as empty.

The first build failed its test in 2 of 10 runs. The log saves its commit index only with the next entry, so a killed member can lack the commit of its only given-up write. Its database's applied index now counts too. If that lacks the write as well, Raft replaces it without harm, so the test makes a second write.

**Rejected.** A contradiction of two logs alone does not show which was given up. Starting the lagging members in the order of their logs is unsafe beside 0.4.0, which orders them by name.

**Not covered.** A peer of 0.4.0 publishes nothing, and a peer's samples begin at its last etcd snapshot. The comparison with a leader still applies then.

**Also fixed.** A peer that had installed a snapshot could read a replaced entry from its log, and call a correct member given up. `--check-restart` counted a learner as a voter.

**Tests.** `TestGivenUpControllerIsRefusedWhileEtcdHasNoLeader`, `TestOnlyAMemberThatContradictsAQuorumIsGivenUp`, `TestEntryThatASnapshotOfTheLeaderHasReplacedIsNotRead` and `TestLearnerIsNoVoter`.
