# A node could try a silent controller twice in a row

**Found by** a reading of the code (by a model), after store nodes had once stayed disconnected for over 10 s beside a frozen controller. Nine runs under the race detector did not repeat that, so this cause is inferred.

**Cause.** A node shuffled its controllers for each round. The last of one round could be the first of the next, for 12 to 18 s of silence.

**Fix.** A node keeps one random order.

**Test.** `TestNodeTriesEveryOtherControllerBeforeItRepeatsOne`.
