# The memory channels add a round trip to the pause

**Found by** a tester of request histories (a model).

**Symptom.** At a round trip of 36 ms, every pause of a busy stand-in guest of 512 MiB rolled back. One of 255 MiB, which has no channels, moved.

**Cause.** From 4 MiB on, `pages.Sender.Send` uses the channels and waits for their acknowledgements, also for the last pages. The pause budget allows 10 MiB, and `checkRoundTrip` does not count that wait. QEMU's last pages use the same sender, but only the stand-in was measured.

**Open.** Nothing was built. The last pages must go on the stream, or the destination must wait for a marker on each channel.

**Test.** `TestLastPagesWaitForNoAcknowledgement` in `internal/vmm/standin` is expected to fail.
