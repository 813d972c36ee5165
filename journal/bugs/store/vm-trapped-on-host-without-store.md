# A destination that had lost the store during pre-copy got the VM

**Found by** a tester (a model) of the handoff. The guest paused 2.4 s after its destination was cut off from the store, moved, and stalled there.

**Cause.** After Ready the destination checked only the state of its links, and a silent link counts as up for 6 s.

**Fix.** The destination acknowledges a round, and the announcement of the pause, only with an echo from a quorum of every segment that is at most 1 s old. It waits for the echo instead of applying a shorter timeout, so a busy store node refuses no attempt.

**Cost.** Up to four echoes of 64 KiB per second, disk and store node during pre-copy. The first version also [waited for the echo in QEMU's pause](../qemu/store-probe-inside-qemu-pause.md).

**Second fix.** A destination that lost the store in the last second, or after the pause, still kept the VM: its attempt stayed `finishing`, which refused any other. Once that destination reports a stall, `vm migrate` or its drain ends the attempt as `abandoned`. The VM's record names the first source, which is unsafe to reboot until a later copy holds the disks.

**Test.** `TestConfirmQuorumWaitsForARecentEcho` and `TestDestinationThatLosesTheStoreInPrecopyIsRefused`. `TestVMLeavesADestinationThatHasLostTheStoreInThePause`, `TestDrainSupersedesAnAttemptWhoseDestinationHasNoStore` and `TestSourceOfASupersededAttemptIsUnsafeUntilTheDisksAreHeld` cover the second fix.
