# With 16 multifd channels, QEMU could stop a guest with its whole hot set unsent

**Found by** a tester of the clients (a model), on 3 CPUs that the agent took for 32.

**Symptom.** With a hot set of 7 MiB and 500 Mbit/s, 7 of 38 attempts paused for about 100 ms and rolled back, against 0 of 23 with one channel.

**Cause.** QEMU counts a packet as sent once a channel's thread has it, and the agent counts it once it has read its header. At the end of a round, up to 8 MiB can be in neither count, so the policy saw no dirty memory and accepted the guest. From then on nothing checked the budget, and `RaisePauseThreshold` followed the real 7 MiB. A trace showed that sequence in each of 6 rollbacks.

**Wrong guess.** That QEMU stops the guest while the channels hold named pages. It waits for all channels at the end of each pass, and the pages of those pauses were named after the stop. Fewer channels or a check at the switchover would have treated only the symptom.

**Fix.** `CopyUntilPaused` limits the threshold to the budget, and returns to the policy when the exact size of a round exceeds it. That also covers a guest that was accepted in a lull. Without multifd the threshold is no byte count, so only the second part applies.

With 16 channels forced on a guest of 1 GiB, 6 of 30 attempts rolled back before, and 0 of 30 after. The highest threshold fell from 28 MiB to 2.75.

**Cost.** Such a guest is throttled, as with one channel.

**Tests.** `selfpause_test.go` in `internal/vmm/precopy`, and `TestPauseThresholdWithMultifdStaysWithinItsLimit`.
