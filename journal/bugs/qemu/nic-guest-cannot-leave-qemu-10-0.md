# A guest with a NIC that booted on QEMU 10.0.13 was paused in each failed move to 11.1

**Found by** a tester (a model) of QEMU guests. Every attempt copied all memory, paused the guest and rolled back.

**Cause.** QEMU 10.0.13 gives every ring 1,024 entries, and 11.1 refuses to load a ring above its own size. The machine's description covered only the disks' rings.

**Fix.** Before pre-copy the source sends the current size of each NIC ring, and a destination on 11.1 or later refuses a larger one for good, with the remedy. The sizes are a chunk that the destination has offered to load. A new field of the description would make every agent of an earlier release refuse these guests.

**Still open.** The move itself. QEMU 11.1.5 can enlarge those rings only for `virtio-mmio`, so the VM needs `vm stop` and `vm start`, or a host that still has 10.0.

**Unfixable,** once listed as `nic-reset-in-precopy-rolls-back`, from a tester's (a model's) soak. A guest that came to 10.0 with small rings passes the check, and a reset during pre-copy enlarges them. That attempt rolls back, and the next is refused (`TestNICRingsThatGrowInPrecopyCauseOneRollbackAndThenARefusal`). A later check would only narrow this, since the reset can be the guest's last instruction. Refusing by the source's version would trap guests that can move.

**Test.** `TestNICRingsThatQEMUCannotLoadAreRefusedBeforeThePause`.
