# A controller that was given up is not refused if all start together

**Open.** Found by the model tester of the fix of [K87](k87-given-up-controller-diverges.md). 0.4.0 has it too.

**How it showed.** After a rollback, `--accept-old-records` and a confirmation, all three controllers started together, the given-up one with its old directory. It was not refused. It logged "waiting for the other members of etcd" without end, while the other two led. No answer was wrong in five runs, but its etcd member runs, so K87's divergence remains possible.

**Cause.** Only a peer that has a leader compares the committed entry. If all members answer, one that is behind starts before the election.

**Considered.** A comparison without a leader shows that two logs contradict each other, but not which was given up, so it could tell the operator to remove the right one. Waiting for a leader instead changes the start of every lagging member, and was not tried. The runbook says to empty the directory of a controller that is given up.

**Test.** `TestGivenUpControllerIsRefusedWhileEtcdHasNoLeader`, expected to fail.
