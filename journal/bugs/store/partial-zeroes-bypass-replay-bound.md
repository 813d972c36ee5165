# Unaligned zero ranges behind a waiting replay filled the store nodes

**Found by** a tester (a model) of the store. While a replayed write waited, 19,400 write-zeroes requests of 1 KiB took 167 MiB of a node for 10 MiB of data. The nodes stayed full after the fault.

**Cause.** [The bound](waiting-replay-fills-store.md) counted only writes with a payload. An unaligned discard or write-zeroes request stores up to two data blocks.

**Fix.** Those blocks count towards the bound. Aligned zero ranges store no data and still do not count. The count starts anew with each start of the device.

**Test.** `TestPartialZeroesThatPassAWaitingReplayAreBounded`.
