# A rolled-back controller voted if the absent one was silent

**Found by** a tester (a model) of the controllers' fixes. With packets to the dead controller dropped, the two others elected a leader without the later records.

**Cause.** [The wait](rolled-back-controller-votes.md) of 2.5 s assumed that nodes reach every address that often. They wait up to 20 s for a silent one, all at the same time.

**Fix.** A controller listens 40 s longer for each silent peer, and says so. It does not wait at all once every member has answered, since the longest log then decides. Letting nodes dial all controllers at once would triple the handshakes of a reconnect storm.

**Test.** `TestRolledBackAndLaggingControllersWaitForTheIntactOne/is_silent`.
