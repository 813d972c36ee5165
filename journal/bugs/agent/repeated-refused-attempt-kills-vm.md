# The leader killed a VM that a refused attempt had moved after all

**Found by** the simulation. A source without space refused an attempt, and a new leader repeated the command before that result arrived. The attempt then completed, and the leader stopped the only copy.

**Cause.** The fix for the grant of a failed attempt took every refusal as final. A source binds itself only once it has begun the attempt.

**Fix.** Only an attempt that has begun marks its grant as failed. The destination of any other has never seen the grant.

**Test.** `TestGrantOfAnAttemptThatHasNotBegunIsNotSuperseded`.
