# A nearly full node admitted eight writes a second

Above the limit of the backlog, a node accepts only the four writes above a segment's watermark. The host backed off each refused write
to 500 ms, so the watermark rose by four every 500 ms. `TestFullDiskStallsWritesUntilSpaceIsFree` took 107 to 112 s to fill its last
megabyte, and once timed out. The first guess was the new compaction limits; a guest's counters, at 20 requests a second, showed the backoff.

A write is now repeated at the next retry tick once the watermark has reached it. 160 such writes take 2 s of virtual time instead of 19
(`TestRefusedWritesAreRepeatedAsSoonAsTheWatermarkAdmitsThem`). A write that stays refused backs off as before.
