# One burst of overwrites keeps a 74% full store at a fraction of its load

**Found by** a tester of the limits (a model).

**Symptom.** On nodes of 1 GiB, an agent was stopped for 2 s. A minute later, 34 of 1,600 writes a second completed, and a VM on another host waited 8 s per request.

**Cause.** A refused write holds its segment's watermark. Later writes are accepted and stay unsettled, so they take any freed space before the oldest write is repeated. The repeated payloads then fill the links.

**Open.** Nothing was built. After a refusal, the host must send that node only the segment's oldest writes, in order. Discards and recoveries must still pass, and the reply needs a flag for this kind of refusal.

**Test.** `TestWriteBacklogEndsAfterItsCause` in `internal/store/storetest` is expected to fail. The same burst on a store that is a third full clears.
