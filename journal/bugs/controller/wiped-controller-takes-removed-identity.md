# A wiped controller takes its removed identity

**Found by** a tester (a model) of the controllers, in 3 of 3 runs, and in release 1396873 too. One of five controllers was wiped while another was cut off from the remaining three. It stayed out after the partition and a restart, until a second wipe.

**Cause.** etcd takes the list of members from the peer whose URL sorts first, and that peer had missed the replacement.

**Fix.** After its replacement, the controller waits while any peer that answers lists another id at its address, and names that peer. If etcd still starts with another id than the admitted one, the controller discards that data and joins again. That check alone also passed the test, but replaces the member in a loop and names no cause.

Making a peer without a leader refuse the list was rejected: a founding member and release e5a5bb6 need it, and ask in the same way.

**Test.** `TestWipedControllerTakesNoIdentityFromAStalePeer` replays one member's last list from its address. Without the fix the wiped controller had not joined after 60 s.
