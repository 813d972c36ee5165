# Two short sessions made replicas "unreachable from the disk's host"

**Found by** a tester (a model) of the store, in the fix of `unreachable-replica-is-healthy`.

**Symptom.** An import and an export 2 s later left the disk degraded for a minute without any fault, and `store maintenance` was refused.

**Cause.** A replica sampled its host's connection every 20 ms. A session between two samples looked like a rise of the watermark
without a connection, and two such rises were taken as a cut.

**Fix.** Every admitted request of a host clears the evidence. The two rises must also be in one epoch, because a short session can
end before it has connected to the third voter.

**Cost.** None known. A cut is still reported after two rises under one owner.

**Test.** `TestShortSessionsMakeNoVoterUnreachableFromItsHost`.
