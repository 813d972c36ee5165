# A restored VM boots on a disk that a store node has deleted (open)

**Found** by seed 501442 of `TestRandomCallsAndRestores`, which still fails. It was not tried on real processes, and has no scripted test.

**Trigger.** `vm delete --force` deletes a VM and its disks while two store nodes are absent. A backup from before that is restored while a third node is absent, and the operator starts the VM.

**Effect.** The start fails with "disk was deleted" 40 ms after the third node is due to return. But a copy of the VM runs, and at least one store node has deleted its disk.

**Cause.** Not established. The guess is that only the third node had applied the deletion, so that the survey of the others permitted the grant, and that `advanceStart` then abandons a start whose command it has already sent. The operator had ordered the deletion of that data.
