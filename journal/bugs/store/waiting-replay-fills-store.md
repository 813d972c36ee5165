# Overwrites behind a waiting replay filled the store nodes

**Found by** a tester (a model) of the core. A replayed write of 512 bytes waited for a read of its block, while the guest overwrote 10 MiB of other blocks. Healthy nodes filled up, refused the writes of other disks, and stayed full after the fault.

**Cause.** No segment of the disk has a watermark until every replayed write is submitted, so the overwrites freed nothing. The first watermark must then cover every write submitted before, including those that the full nodes refuse.

**Fix.** While a replayed write is unsubmitted, the device takes 64 MiB of new writes, and then leaves requests in their rings.

**Cost.** From there on all requests of that disk wait for the replay.

**Fixed** by [Sessions and the recovery reserve](../../decisions/sessions-and-recovery-reserve.md).

**Test.** `TestWritesThatPassAWaitingReplayAreBounded`. `TestFullNodesFreeOverwritesOnceTheReplayEnds` is expected to fail.
