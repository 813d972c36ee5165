# A frozen agent was confirmed down beside a refused process

**Found by** a model tester of the fixes of `host confirm-down`. A replacement machine had started at another address and was refused, or the host had been revoked, and then the old agent froze. The confirmation succeeded, and `vm start` booted a second copy.

**Cause.** [Beside a refused process](refused-agent-hides-guests.md), the leader omitted its check for a port that accepts connections and does not answer.

**Fix.** It makes that check there too, at the same time as the one for a revoked agent.

**Test.** `TestFrozenAgentIsNotDownBesideARefusedProcess`.
