# The test of stored data exported before its replicas had caught up

**Found by** the whole CI.. `disk export` was refused for lack of a quorum, 160 ms after the first leader's start.

**Cause.** The three store nodes start at new addresses, and vote only after they have reached each other. The test did not wait for that. By reading, release 0.4.0 refuses the export in that moment too.

**Fix.** At first the test waited. Now the leader does: while all three voters are connected and one is unverified, a command that needs their quorum is repeated for up to 10 s, as during a change of the configuration.

**Cost.** If they cannot reach each other, the refusal takes those 10 s.

**Test.** `TestExportWaitsForConnectedVotersToVerifyEachOther`, and `TestStoredDataOfEachReleaseOpensWhole` without its wait.
