# Slow storage counted against the migration of a VM without a baseline

**Found by** a test that failed when its guest's first requests were all flushes.

**Invariant.** Storage that was slow already delays no request of a migration.

**Cause.** A VM that had completed no read or write had an empty baseline, which explains no slow request.

**Options,** by reasoning. Counting nothing for such a VM would hide real delays. The host's other VMs may use other store nodes, or be absent.

**Fix.** The second after the measurement is its baseline. A delay that ends with the migration still counts, and the report comes a second later.

**Remains.** Its slow requests count if it has none in that second. A destination that slows it for good is not noticed, since nothing shows that it was ever faster.

**Test.** `TestSlowStorageDelaysNoRequestOfAVMThatStartsItsWorkloadInPrecopy`.
