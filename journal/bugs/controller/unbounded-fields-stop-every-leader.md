# Three fields of the records had no size limit

**Found by** a model that read the controller's code. The tests then showed writes of 4.2 and 1.3 MB, above the 1 MiB of a commit.

**Cause.** A host's result was stored with its unknown fields. The hosts that a start's reply names were all added to the VM's record, and each got a record of its own in the same write. A wave recorded every outside host on which it had lost a VM.

**Fix.** A result is stored without unknown fields. A reply that would raise a start's required hosts above 2,048 fails that try and adds none, which is safe, since the host boots nothing until it has been told that each is cleared. A wave records 4,096 outside hosts.

**Cost.** With that many, `vm start-lost --wave` is refused, since its list would be incomplete. Below the limit, a compromised host can still name hosts that do not exist, and the start then waits until they are confirmed down.

**Test.** `TestUnknownFieldsOfAResultAreNotStored`, `TestStartFailsIfItsHostNamesTooManyUnclearedHosts` and `TestWaveRecordsABoundedNumberOfOutsideHosts`.
