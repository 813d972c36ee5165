# Clones had no concurrency limit

**Found by** a tester of the limits (a model).

**Symptom.** 48 clones at once grew a store node from 50 MiB to 1.5 GiB, and up to 18% of another VM's requests took over 200 ms. Three at a time took 0.2 GiB and delayed nothing.

**Cause.** `reconcileClone` started every copy at once, and each has its own buffers and connections in a store daemon.

**Fix.** `copylimit.go` runs two copies per worker and four per source disk, and queues the others. The counts need no record, because a worker cancels its tasks when the leader changes. Cuts take no slot. A failed attempt goes to the end of the queue, and `cloneTimeout` stands still there. A counter alone would have accepted more clones than fit, since only an attempt reserved space, so a waiting clone reserves its own.

**Same mistake.** Imports, restores and exports run in the operator's process, so their buffers are in no daemon. The store nodes see each as one client, like a guest.

**Cost.** A small clone waits while large ones have all slots of its nodes. After a failover the queue has a new order, and a waiting clone may have no reservation until it starts.

**Test.** `clonelimit_test.go` in `internal/controller/core/snapshots`.
