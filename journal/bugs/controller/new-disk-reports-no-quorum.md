# Commands said that a new disk had no quorum

**Found by** a model tester of the fixes to hosts, by accident. Once the store nodes had ever restarted, 24 of 250 `vm create` commands ended with "has no quorum", and advised `disk recover`. 12 of 60 `disk resize` commands that followed `disk create` failed. On 0.4.0 it was 0 of 250, and 5 of 180. The difference was not traced.

**Cause.** A node that has restarted cannot know that a replica is new, so it verifies it. Its first report may precede that. The reason was gone within 0.12 s.

**Fix.** In a disk's first 3 s, unverified replicas on three working voters are no reason for its VM, and refuse no growth or attachment. Those commands were accepted before the first report anyway, and the store nodes still enforce the verification. Counting such replicas as able to write was rejected, because permits and repairs use that count.

**Cost.** A new disk that really stays unverified is explained 3 s later. `disk list` and the metrics still show the short wait.

**Test.** `TestUnverifiedReplicasOfANewDiskAreNoOutageAtFirst`.
