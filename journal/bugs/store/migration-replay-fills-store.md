# A replay that exceeds the free space stalls its disk

**Found by** a tester (a model) of the store. Three nodes of 720 MiB were 80% full, and a guest migrated with 1,024 requests of 128 KiB pending. The nodes reached 93%, and the disk waited until a cold start. No data was seen lost.

**Cause.** A segment has no watermark until all its replayed writes are on a quorum, so the nodes must hold the source's unsettled writes and the whole replay at once. They refuse a backlog of overwrites from 93%. The refused writes wait for the watermark, and the watermark for them.

**Tried.** A limit of 95% for the overwrites of an epoch without a watermark. The same migration still stalled on real processes. The change also takes space from the recovery that ends the stall, so it was dropped.

**Judged on paper.** An earlier watermark would settle the source's unfinished writes on some replicas only. Dropping the source's versions needs proof that they were never acknowledged. Either needs a new protocol.

**Fixed** by [Sessions and the recovery reserve](../../decisions/sessions-and-recovery-reserve.md).

**A lead.** With log files of 64 KiB instead of 512 KiB, that test's overwrites also stall without a replay. The cause is unknown, and it was not tried on real processes.
