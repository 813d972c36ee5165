# A placement was refused when a follower failed

**Found by** a tester (a model) of the controllers. With 32 callers, `CreateDisk` failed for lack of store nodes in 10 of 60 failures of a follower.

**Cause.** A call waited for the warmup in one hold of the leader's mutex, and ran in another. In between, a gateway could take its nodes away.

**Fix.** The call checks the warmup again in the hold in which it runs, and otherwise waits again. That covers every call that waits for it.

**Test.** `TestCallWaitsForAWarmupThatRestartsBeforeIt`. `TestControllerRolledBackToAReplacedMemberRejoins` had been made to retry that refusal, and again requires its first call to succeed.
