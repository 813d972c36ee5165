# A command that reached only followers never ended

**Found by** a tester (a model) of the waves. `host list` still ran after 120 s.

**Cause.** A follower's answer counted as proof that the leader was serving the call, which moved the deadline in every round.

**Fix.** The deadline moves only if the call had a connection.

**Test.** `TestCallFailsIfOnlyAFollowerIsReachable`.
