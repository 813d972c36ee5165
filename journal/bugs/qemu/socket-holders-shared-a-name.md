# Two helper processes had one name, so QEMU 7.2 lost its protection

**Found by** the whole CI, before any release had it.. QEMU 7.2 exited when its agent died at the start of the dirty log, in every run.

**Cause.** The new holder of a libvirt domain's sockets took the process name of the older holder for QEMU before 10.0.4. A program selects its role by that name, so the older holder crashed at its start, and its launch ignores errors.

**Fix.** The new one is `drainless-domain-holder`.

**Cost.** None.

**Test.** `TestQEMUSurvivesAnAgentThatDiesWithTheStartOfTheDirtyLogUnread`, on 7.2.
