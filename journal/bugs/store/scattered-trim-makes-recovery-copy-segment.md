# A recovery after 135,000 scattered requests filled three nodes

**Found by** a tester of the core (a model).

**Symptom.** A write waited on a full store. The guest discarded 135,500 single empty blocks between its data, and was rebooted. The nodes grew from 96% to 100%, and the disk's first read waited for space.

**Cause.** A collect's reply has at most 131,072 ranges, and beyond that covered the gaps between them too. The host rewrote the settled data in those gaps, which its check of the space took for unsettled data that a rewrite shares.

**Fix.** [The collect has pages](trim-of-full-store-blocks-recovery.md), and the host joins only ranges that touch. The same read takes 1.6 s. Nodes that a recovery of 0.4.0 has filled may still need more space; that was not run.

**Tests.** `TestUnsettledPagesAreBoundedAndAddUpToTheList`, and `TestRecoveryReadsNoBlockBetweenScatteredWrites` for the host.
