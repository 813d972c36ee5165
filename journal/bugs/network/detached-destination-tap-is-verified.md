# A destination's tap that had left its bridge stayed `verified`

**Found by** a model tester of networks. The move cut the guest off for 1.4 s.

**Cause.** The checks before the pause never looked at the tap's master, and the probe port rejoined by itself.

**Fix.** Each check attaches the tap again, or refuses the attempt.

**Cost.** None.

**Test.** `TestDestinationTapRejoinsItsBridgeBeforeThePause`.
