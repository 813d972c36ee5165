# An added controller can still exit once

**Found by** a tester (a model) of [an earlier fix](added-controller-exits.md), in 6 of 102 runs. A restart joined in 5 of 5.

**Cause.** By reading: etcd takes the list of members from the peer whose URL sorts first, and the other new controller still answers with an empty one.

**Not fixed.** Joining again after this error too was not tried. It also covers lasting faults, and each attempt replaces the member.

**Test.** `TestAddedControllerJoinsDespiteAnEmptyPeer`, an expected failure that meets the race only rarely.
