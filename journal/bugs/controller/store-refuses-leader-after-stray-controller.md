# Store nodes refused the real leader after a stray controller

**Found by** a tester (a model) of the controllers. They kept the stray controller's higher term until the next election.

**Cause.** The leader adopted a node's term only if it was ahead of the clock.

**Fix.** Such a term ends the leader's own, at the earliest after 10 s, and the next one is above it. The first fix adopted it in place, which was [unsafe](replaced-leader-adopts-higher-term.md).

**Test.** `TestHigherTermOfANodeEndsTheTerm`.
