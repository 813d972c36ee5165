# The destination probed the store inside a QEMU guest's pause

**Found by** a tester (a model) of QEMU guests. With 300 ms of delay to the store, six of eight pauses took over 300 ms. With 100 ms and the default `--max-pause`, six of eight attempts rolled back. The acknowledgements for zero pages later made it rare: one in 78.

**Cause.** The [check for a destination without the store](../store/vm-trapped-on-host-without-store.md) made the stream's reader wait for an echo before each acknowledgement, until State. QEMU stops the guest by itself, before or during that wait. The wait for the disks of `--handoff drain` had the same acknowledgements.

**Fix.** The reader waits for no echo, and goes on loading. The source's notice that the pause has begun releases a waiting acknowledgement, and later ones start no probe. The stand-in's announcement, during which the guest still runs, differs from that notice by a payload, which earlier releases ignore.

An idle guest stops at the end of its first round, whose acknowledgement thus no longer checks the store. So a QEMU source also waits for one every 250 ms. The destination renews an echo that is 250 ms old in the background, so these seldom wait.

**Cost.** Up to four echoes per second instead of one, and a round trip between the hosts every 250 ms of QEMU's pre-copy. A destination that loses the store in about the last 1.25 s before QEMU stops gets the VM. With a stand-in source of an earlier release, the check ends at the announcement.

**Test.** `TestPauseOfAVMMThatStopsByItselfWaitsForNoStoreNode`, `TestAnnouncedPauseWaitsForTheStoreOnlyUntilItBegins`, `TestConfirmQuorumRenewsTheEchoWithoutWaiting` and `TestLongRoundWaitsForTheDestination`.
