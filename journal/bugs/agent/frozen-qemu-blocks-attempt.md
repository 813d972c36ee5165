# An attempt stayed open while a polled QEMU was frozen

**Found by** a model tester of request histories. It stayed in `prepare` for 50 s instead of being refused after 10.

**Cause.** Status requests filled the monitor's socket, and the write then blocked with its mutex and without its context.

**Fix.** The write and its turn follow the context, and status requests are [serialized](frozen-source-vmm-is-killed.md).

**Cost.** None.

**Test.** `TestCommandsToAFrozenMonitorEndWithTheirContexts`.
