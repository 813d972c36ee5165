# `host remove` ended the release of a machine that was about to reboot

**Found by** a reading of the code (by a model). With only its agent down, a host was removed after its hook had ordered a reboot. The store node on its machine then counted for quorums again.

**Cause.** A removed host occupies no machine, and the release is in its record.

**Fix.** The removal is refused while a reboot may be ordered and a store node or controller of the machine is connected.

**Test.** `TestHostIsNotRemovedWhileItsStoreNodeHasARebootAhead` in `internal/controller/core`.
