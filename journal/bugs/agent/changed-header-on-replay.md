# A changed header left the replicas of a block different

**Found by** the audit of the documents (by a model), and reproduced with a QEMU guest. A write reached one replica, the agent was killed, and the request's sector changed in guest memory, which virtio forbids. After its completion, the first sector read as the old data, and as the new data once another replica was down.

**Cause.** The replay wrote other blocks, and then told the store that every earlier write had been repeated.

**Fix.** A write's mark in the in-flight log is a checksum of its range. A replay that differs stops the device before it submits anything, as a malformed ring does. The reset that ends this runs the store's recovery. Earlier releases only compare a mark with zero, and ignore the handoff's new field.

**Cost.** One more store for each write, and 4 bytes of State for each pending request.

**Tests.** `TestChangedHeaderOfAPendingWriteStopsTheDeviceUntilARecovery` and `TestHandoffCarriesTheRangeOfAPendingWrite`.
