# After a restore, the grant of a failed attempt took the VM from its owner

**Found by** a model tester who followed an admitted fault, with a mock host. The former destination of a cancelled migration reported a running copy and showed its grant. The leader stopped the real guest.

**Cause.** A signed grant above the owner's was enough for a claim. Only the record's list of failed grants refuted it, and a restore clears that list, since [its numbers may be issued again](../controller/second-restore-kills-running-vm.md).

**Fix.** A claim that the records do not expect is contested while another host runs the VM under a lower grant, or while the recorded owner or the grant's source is absent. It is then accepted only once a replica has its fence. That also covers the grant of a failed start, and a VM without a record.

| Option | Result |
|---|---|
| Prefer the connected owner | After a wrong `confirm-down` and a restore, that is the stale copy, and the real one would be stopped. |
| The source signs its release | Not built. No host of 0.4.0 has one, so a claim without it would have to be accepted or would strand a VM. |
| The source's own report, or else the fence | Chosen. It needs no new message. Every real copy fences within moments, and a false claim stops nothing. |

**Cost.** After a restore, a VM whose source is absent is adopted only after the leader's warmup and one survey, and not while its store nodes are down.

**Not covered.** A compromised host that really fences the disks with its grant deposes the owner, as `docs/security.md` says. And the destination of an attempt that is still open in the records is believed at once: it could also complete that attempt and then end the guest. Waiting for the source's result there would delay every migration.

**Test.** `TestTheGrantOfAFailedAttemptTakesNoVMAfterARestore`, which failed in all 8 cases, and two tests of claims that are true.
