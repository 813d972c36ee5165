# A disk that the guest released during the pre-copy returned on the destination

**Found by** a tester (a model) who followed other testers' leads. Linux served a pending detachment during a migration. The destination had the device again, and the detachment stayed pending.

**Cause.** The destination creates every disk of the assignment, and nothing told it that the source's device had gone.

**Fix.** If a removal is pending, the source looks for its device at the start of an attempt and again in the pause, and fails the attempt if it has gone. The controller completes the detachment before a later attempt. The source asks QEMU and does not wait for `DEVICE_DELETED`, which can follow the ejection late.

**Cost.** One rolled-back attempt, and two QMP commands in the pause of a VM with a pending removal. Not covered: a disk that the guest ejects without a request. Refusing that one would let a guest block a drain for good.

**Test.** `TestDiskThatTheGuestHasReleasedFailsAttemptsUntilItsRemoval`.
