# A migration stayed in progress while replicas refused its grant

**Found by** a tester (a model) of the core, as a lead. With one voter down and another unverified, an attempt had no outcome and no reason until `--attempt-timeout`.

**Cause.** A registration fails only when links are down. It repeats a request that a connected replica refuses.

**Fix.** A destination whose disk has stalled before it is ready refuses the attempt 10 s later, with the replicas' reasons. A store that is only slow causes no such stall, and a cold start still waits.

**Test.** `TestDestinationRefusesAnAttemptWhoseRegistrationStaysStalled`.
