# A cut between a store node and the host of an idle guest did not show

**Found by** a reading of the code (by a model).

**Symptom.** The segment was not degraded, so the maintenance of a peer could make the guest's next request wait.

**Cause.** A voter inferred the cut from writes that only its peers got. An idle guest has none.

**Fix.** The host names the members to which it has no link in a fence to the others, every 2 s. They report them to the controller. A host of an earlier
release does not, and neither does one whose guest has stopped the disk.

**Tests.** `TestVotersReportThePeerThatTheHostOfAnIdleGuestCannotReach` and `TestSegmentIsDegradedWhileAPeerReportsAVoterWithoutItsHost`.
`TestVotersReportThePeerThatTheHostOfAStoppedDiskCannotReach` covers a stopped disk: see [Sessions and the recovery reserve](../../decisions/sessions-and-recovery-reserve.md).
