# A controller that waited for a peer named no cause

**Found by** a reading of the code (by a model). While a controller with an empty data directory waited for a peer, or for its own address, commands and nodes hung on its port. Its log named the peer only after 100 tries, which take 200 s if that peer is silent.

**Cause.** Only the wait of a rolled-back member answered calls.

**Fix.** After 2 s, each of the three waits logs its cause and remedy, and answers every call with them.

**Not changed.** The waits stay. A silent peer may be the only one with the records, so founding a cluster without it could make a second leader. A wiped member has forgotten its votes, so of three members only the other two are a quorum that can replace it. A process that its own address does not lead to may be a second copy of a voter.

**Test.** `TestCallNamesWhatAStartingControllerWaitsFor`.
