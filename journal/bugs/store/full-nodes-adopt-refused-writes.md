# Full voters stored the writes of one peer without their data

**Found by** a tester (a model) of the store.

**Symptom.** Two voters were full, and the third had 100 MiB of unacknowledged writes. After a power loss of the host and all three, the recovery filled both
to 100%. When the third then lost its disk, half of the completed writes beneath those returned I/O errors.

**Cause.** To be verified, a full node stored every version that it lacked as lost. A version with one copy then hid the block's contents on every quorum.

**Fix.** A version is stored as lost only if both peers have its data, or the other peer has lost its own. That of a single peer is copied into the space of a
recovery. If those versions exceed 256 blocks and do not fit there together with their rewrites, the replica stays unverified, and `vm show` says what makes space.

**Rejected.** Storing nothing, even if both peers have the version. A host may combine a peer's reply from before its catch-up with this node's reply from after the verification.

**Cost.** In that state the disk waits for space. It did before too, after filling the nodes.

**Tests.** `TestFullVotersHideNoBlockUnderAWriteOfOneVoter` and `TestFullVotersWaitForSpaceForManyWritesOfOneVoter`.
