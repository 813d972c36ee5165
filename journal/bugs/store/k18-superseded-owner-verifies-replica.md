# A superseded owner verified a replica that had lost its successor's writes

**Found by** the authors of verification, as a known limit.

**Symptom.** A second host fences A and B and writes. It dies with B, and A is rolled back to before that fence. The first host, which was wrongly confirmed down, presents its last position to A. A is then verified, and returns the old data together with C. A paused export could do the same.

**Cause.** A replica refused the position of a superseded grant only by its own fence, which the rollback had undone.

**Fix.** A boot is confirmed by both peers, whose answers bring their fence, or by the controller's admission. The admission now names the superseded grants of each unverified replica's disk, and their holders verify nothing. Every write before the boot is under a grant that the controller had issued by then.

**Cost.** A field of about 15 bytes per disk in the admission after a restart, which a 0.4.0 node ignores. Restored records that lack the later grant cannot name it.

**Tests.** `TestSupersededOwnerVerifiesNoReplicaThatLostItsSuccessorsFence`, `TestAdmissionNamesTheSupersededGrantsOfUnverifiedReplicas`.
