# A disk that the guest released during the pre-copy returned on the destination

**Found by** a tester (a model) who followed other testers' leads. Linux served a pending detachment during a migration. The destination had the device again, and the detachment stayed pending.

**Cause.** The destination creates every disk of the assignment, and nothing told it that the source's device had gone.

**Fix.** If a removal is pending, the source looks for its device at the start of an attempt and again in the pause, and fails the attempt if it has gone. The controller completes the detachment before a later attempt. The source asks QEMU and does not wait for `DEVICE_DELETED`, which can follow the ejection late.

**Second fix.** That left out a disk that the guest ejects without a request, since refusing it would let a guest block a drain for good. And it refused every attempt once a restore of the controllers had dropped the detachment. The source now looks for all devices of the bridge, and names the ejected ones in its description of the machine. The destination omits those, so only the attempt that finds an ejection fails. The disk stays attached, and returns at the next cold start.

**Cost.** One failed attempt after an ejection, and after each restart of that guest's agent. Two QMP commands in the pause of a VM with a device on the bridge. A host with 0.4.0 refuses such a guest until `vm detach` of the disk.

**Tests.** `TestDiskThatTheGuestHasReleasedFailsOneAttemptAndIsThenOmitted` and `TestDiskThatTheGuestHasEjectedDoesNotReturnInAMigration`.
