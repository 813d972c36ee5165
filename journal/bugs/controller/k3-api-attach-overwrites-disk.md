# `AttachDisk` gave a data disk to a stand-in

**Found by** a model tester (part `leads`). Its workload overwrote the disk within seconds.

**Cause.** Only the command had the guard.

**Fix.** The controller requires `AttachDiskRequest.overwrite`. The command keeps its guard, since a controller of 0.4.0 has none. Cost: a client of 0.4.0 cannot attach a disk to a stand-in.

**Test.** `TestStandinGetsADiskOnlyWithOverwrite`.
