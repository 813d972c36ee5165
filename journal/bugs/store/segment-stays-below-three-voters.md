# A peer's read error left a restarted replica unverified

**Found by** the simulation, in one of 50,000 seeds (14000031904). Two minutes after the last fault, a segment was still degraded.

**Cause.** A catch-up in which the peer had a read error does not count for verification. It was repeated only while a block was damaged or missing. Here the other peer had supplied the block, and the disk was idle.

**Fix.** An unverified replica repeats such a catch-up after 5 s. Seed 16000000983 had the same cause: with only this change, its trace is identical until that repetition, and then passes.

**Test.** `TestVerificationIsRepeatedAfterAReadError`.
