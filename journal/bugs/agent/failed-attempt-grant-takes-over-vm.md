# The grant of a failed attempt took over a VM

**Found by** a tester (a model) of the known limits. A former destination reported a running copy with its signed grant, and the real guest was killed.

**Cause.** Any signed grant above the owner's was accepted, for the sake of restored records.

**Fix.** The record keeps the grants of attempts after which the source reported that it runs on, and supersedes them. A refusal alone is not enough: restored records can repeat an attempt that has completed.

**Test.** `TestGrantOfAFailedAttemptDoesNotMakeAnOwner`.
