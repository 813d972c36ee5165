# Store nodes refused the real leader after a stray controller

**Found by** a tester (a model) of the controllers. They kept the stray controller's higher term until the next election.

**Cause.** The leader adopted a node's term only if it was ahead of the clock.

**Fix.** It adopts any higher term. That needs a commit, which a deposed leader cannot make.

**Test.** `TestLeaderAdoptsAnyHigherTermOfANode`. It replaces a test that required the earlier rule.
