# One burst of overwrites keeps a 74% full store at a fraction of its load

**Found by** a tester of the limits (a model).

**Symptom.** On nodes of 1 GiB, an agent was stopped for 2 s. A minute later, 34 of 1,600 writes a second completed, and a VM on another host waited 8 s per request.

**Cause.** A refused write holds its segment's watermark. Later writes are accepted and stay unsettled, so they take any freed space before the oldest write is repeated. The repeated payloads then fill the links.

**Fix.** The node marks this refusal with `wire.FlagBacklog`. The host then sends that member the segment's writes oldest first, one per accepted write. See [the decision](../../decisions/write-retries.md).

**Cost.** A reply flag that 0.4.0 ignores. Beside a 0.4.0 store node, the host only limits its repetitions, and still sends new writes at once.

**Result.** In the tester's script the backlog now ends within the first interval of 5 s, and the VM on the other host has a mean of 2 ms meanwhile.

**Tests.** `TestWriteBacklogEndsAfterItsCause`, `TestFullNodesGetFewPayloadsUntilTheyHaveSpace` and `TestOverloadEndsAfterItsCause` in `internal/store/storetest`.
