# A drain waited 30 s for a VM that had moved again

**Found by** a model that tested the drains, with `vm migrate` within a second of a drain's move of a VM with a NIC. The wait for network checks introduced the bug after 0.4.0.

**Cause.** A verdict finds its drain through the VM's arrival, which the second move replaces. Only the drain's timeout then queued it.

**Fix.** A move queues the drain of the previous arrival, if that waits for the VM. It costs nothing.

**Test.** `TestDrainEndsOnceItsUncheckedVMHasMovedAgain`.
