# A rate limit on the tap silently turned forwarding off

**Found by** a model tester of networks. Each pause lost its frames, and reported none as dropped.

**Cause.** The capture's filter needed the agent's own root qdisc, and an attempt without a forwarder had zero counts.

**Fix.** With another root qdisc the filter is on the egress hook. An attempt that cannot forward says so, and counts against the pause budget.

**Cost.** That hook can reorder the frames of two CPUs.

**Test.** `TestFramesAreForwardedFromATapWithARateLimit` and `TestOnlyTheSourceMayForward`.
