# A slow store made a near destination seem too far away

**Found by** a developer (a model), in a fifth of `storm-mixed.yaml` on 6 CPUs. Up to 7 of 360 attempts were refused with "the round trip to host-33 is 239ms", on a loopback link, which made the run invalid.

**Cause.** A round trip is too long if it stays so for 1 s. The first sample can wait for the destination's echo from the store, and counted towards that second. One further late answer then refused the attempt. The refusals fit this, but were not traced.

**Fix.** The second begins after the first sample. **Cost.** A destination that is too far away is refused one round trip later.

**Test.** `TestSlowFirstAnswerIsNoLongRoundTrip`.

**What remains.** A stand-in's destination also asks its VMM before it answers. On saturated CPUs every answer can be late for a second: 0 to 4 of 900 attempts were still refused, and retried.
