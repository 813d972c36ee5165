# The memory channels added a round trip to the pause

**Found by** a tester of request histories (a model).

**Symptom.** At a round trip of 36 ms, every pause of a busy stand-in guest of 512 MiB rolled back. One of 255 MiB, which has no channels, moved.

**Cause.** From 4 MiB on, `pages.Sender.Send` uses the channels and waits for their acknowledgements, and before that for the stream's. The last pages used it too.

**Fix.** `SendLast` waits for nothing. Markers make the destination order the connections; see [the decision](../../decisions/last-pages.md).

**Same mistake.** QEMU guests had both waits, and a third: QEMU stops the guest at the end of a round, and the driver waited for that round's acknowledgement before it confirmed the pause. That hit every QEMU guest. `precopyStream` ends such a wait at the stop.

| KVM guest, round trip of 21 ms | Before | Markers | And `precopyStream` |
|---|---|---|---|
| 7 MiB of last pages | 117 to 123 ms | 68 to 72 | 65 to 75, with the transfer no longer hidden in that wait |
| Idle | 67 | 66 to 88 | 52 to 58 |

**Cost.** `handoff_protocol` 4. A destination of 0.4.0 gets the last pages on the stream alone.

**Tests.** `TestLastPagesWaitForNoAcknowledgement` in `internal/vmm/standin`, `order_test.go` in `internal/vmm/pages`, and `TestPauseEndsTheWaitForARoundsAcknowledgement` in `internal/vmm/qemu`.
