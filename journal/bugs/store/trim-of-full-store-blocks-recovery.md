# A trim behind a waiting write made the next boot rewrite every trimmed MiB

**Found by** a tester of the core (a model).

**Symptom.** A write waited on a full store. The guest trimmed 875 GiB of free space in 8,000 discards, and was rebooted. Its first read took 155 s, and the nodes grew from 95% to 97%. After 4,000 discards it took 1.4 s.

**Cause.** The waiting write holds the watermark, so nothing bounds the unsettled writes above it. A collect had one reply with at most 4,096 zero ranges, and listed the others as data. The host read those in pieces of 1 MiB, and wrote a zero range for each.
The limit of its list of data had [a worse effect](scattered-trim-makes-recovery-copy-segment.md).

**Fix.** The host collects in pages, by version, and joins ranges only where they touch. The same read now takes 0.3 s.
The pages are of different instants. Each follows the fence, so it has every acknowledged write of its versions above its own watermark, and the host takes the highest watermark. It starts again if the member's seal has changed.

**Not chosen.** Refusing further discards would stop the trim before it reaches the ranges that free space. A larger reply only moves the limit.

**Cost.** One round trip per further page. The protocol keeps its version: a node of 0.4.0 ignores the cursor, and a host of 0.4.0 sends none. With either, the old behavior remains.

**Tests.** `collectpages_test.go` in `internal/store/storetest`, and `unsettledpage_test.go` in `internal/store/engine`. The model simulation also passed once in a build with pages of one extent.
