# `host drain` waited for ever for a host that was confirmed down under an earlier leader

**Found by** a tester (a model) of the controllers' fixes. It printed the right reason, and never ended. This was a regression of the fixes for outdated records.

**Cause.** The new cause did not count as one that only an operator can end.

**Fix.** It does, so the command exits with 1 and names `host confirm-down`.

**Test.** `TestDrainOfAHostThatAnEarlierLeaderConfirmedNeedsAnOperator`.
