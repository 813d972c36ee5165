# The largest `--stall-timeout` made a healthy host a suspect

**Found by** a tester (a model) of the operator's tools, with 2^63-1 ns, which is the only way to ask for no timeout. The wave halted at its first proof. 0.4.0 does not have the bug.

**Cause.** The timeouts of a proof add two health periods, or the notice timeout, to the stall timeout, and the sums overflowed.

**Fix.** Both sums saturate. No other duration of a policy is added to another. It costs nothing.

**Test.** `TestLargestStallTimeoutNeverExpires`.
