# Full voters were not replaced while a cold start waited for them

**Found by** a tester (a model) of the fix of [full-nodes-adopt-refused-writes.md](full-nodes-adopt-refused-writes.md).

**Symptom.** A start waited for two full voters after a power loss. New store nodes copied nothing, and `store remove` did not end.

**Cause.** A restarted replica serves a copy only after the disk's owner has checked it, and only a request with an epoch counted. The host takes an epoch after its
registration, which waited for that copy.

**Fix.** The registration of a VM's cold start counts too. Unlike a handoff's destination, it already presents all the positions that it will get.

**Test.** `TestFullVoterIsReplacedWhileAColdStartRegisters`.
