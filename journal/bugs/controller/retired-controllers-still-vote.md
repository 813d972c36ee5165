# "Safe to reboot" cost the quorum after a reduction of the controllers

**Found by** a tester (a model) of the controllers. With five stored members and a flag of three, the leader released a machine whose controller was needed.

**Cause.** The quorum was counted from the flag.

**Fix.** It is counted from the stored voters, also while they change, and a difference is logged. Removing unlisted members at a start was rejected, because a wrong flag would remove live voters. A reduction is a backup and a restore.

**Test.** `TestQuorumIsCountedFromTheStoredMembers` and `TestControllersAreReducedByARestore`.
