# A rolled-back controller voted, and confirmed records were lost

**Found by** a tester (a model) of the controllers. It formed a quorum with a lagging one while the third was down. The third was overwritten when it returned.

**Cause.** Nothing tells a rolled-back member from a slow one before Raft's first election.

**Fix.** Each answer to a heartbeat carries etcd's last applied entry, and a node sends the highest one with every new stream. While no peer has a leader, a starting controller listens to the nodes for 2.5 s. If its log ends before their entry, it starts only when a member with that entry is running, and only if the members without it stay below a quorum. `--accept-old-records` ends the wait. Once all members answer, the longest log counts, so a false position delays only a start with an absent member. The first version lost the records once on a busy machine: one member without the entry was silent while its etcd started, so the other started too, before the intact one. A peer's last state now counts for 20 s. Checking after the election was rejected: by then the intact log can no longer win. The cost is 2.5 s for a start without a leader while a member is absent, and [more if that one is silent](silent-controller-hides-rollback.md). The nodes keep the position in memory, so a restart of all nodes together with these three faults remains undetected.

**Test.** `TestRolledBackAndLaggingControllersWaitForTheIntactOne` and `TestMembersThatLackCommittedEntriesFormNoQuorum`.
