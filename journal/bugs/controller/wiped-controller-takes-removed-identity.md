# A wiped controller takes its removed identity

**Found by** a tester (a model) of the controllers, in 3 of 3 runs, and in release 1396873 too. One of five controllers was wiped while another was cut off from the remaining three. It stayed out after the partition and a restart, until a second wipe.

**Cause.** By reading: etcd takes the list of members from the peer whose URL sorts first, and that peer had missed the replacement.

**Not fixed.** No fix was tried. Whether such a member can affect an election was not tested.

**Test.** None, because the controller's tests cannot partition embedded members.
