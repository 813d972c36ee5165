# A VM with many busy disks delays the other VMs of its host

**Found by** a tester of the limits (a model).

**Symptom.** On a saturated store, a commit log beside a VM with 16 busy disks had a mean latency of 1,069 ms, against 46 ms on another host.

**Cause.** The host sends up to 1 MiB per disk on the primary connection (`classifyOperation`). A node stops reading a connection with 4 MiB waiting, so the quiet disk's requests wait in the socket, in arrival order.

**Open.** Nothing was built. The busy disks of a link must share one bound below the node's.

**Test.** `TestBusyDisksDoNotFillThePrimaryConnectionAheadOfAQuietDisk` in `internal/store/client` is expected to fail: 15 MiB precede the quiet disk's write.
