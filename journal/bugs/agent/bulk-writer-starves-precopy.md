# One VM's bulk writes cut all pre-copies of its host to about 20 MiB/s

**Found by** a tester of the limits (a model).

**Symptom.** Beside a VM whose writes filled a link of 2 Gbit/s, a guest that dirtied 48 MiB/s was refused as writing its memory too fast.

**Cause.** While the store's sockets have 64 KiB unsent, `mustYieldToDisks` admits one chunk per 15 ms, whatever the link's rate. A closed-loop writer always has that backlog.

**Open.** Nothing was built. Pre-copy needs a share of the bytes that the disks deliver, and the cost to their latency must be measured.

**Test.** `TestPrecopyKeepsAShareOfTheLinkBesideABulkWriter` in `internal/agent/pacer` is expected to fail: pre-copy has 7% of the simulated link.
