# After a restore, a snapshot or an export lacked the end of a grown disk

**Found by** a tester (a model) of the operator's tools.

**Symptom.** Back up, grow a striped disk from 300 to 600 MiB, and restore while the nodes of one segment reach the leader late. A new snapshot was ready with 300 MiB. A plain export, a cold start, an attachment and a migration got that size too.

**Cause.** One segment's quorum reconciles a disk, but the size rises only when every segment has reported the growth. Until then the record has it only as a request.

**Fix.** A growth completes only once every segment has it, so the size is confirmed exactly if some segment without a growth has a quorum (`IsSizeConfirmed`). Each cut requires that. So does the permit for any grant, while the record has a request.

**Rejected.** Waiting while any request is open. A growth follows a segment's move, so that would block starts and migrations behind a growth that nobody has been promised.

**Cost.** A grant waits for the elections of a growth. It is refused while the segments that lack the growth have no quorum, when their requests would wait anyway.

**Tests.** `TestSnapshotWaitsForAGrowthThatRestoredRecordsLack`, `TestGrantsWaitForAGrowthThatRestoredRecordsLack`, and `TestRandomCallsAndRestores` with striped disks and half of the store nodes late.
