# A VM booted with a detachment that it could never complete

**Found by** a model tester of [stopped-detach-is-not-fenced](stopped-detach-is-not-fenced.md), whose fix caused it. No release has it.

**How it showed.** After a `host confirm-down` and `vm stop`, `vm detach` waited for the quorum of a disk from `vm create`. A `vm start` came before the store nodes returned. QEMU then ran with that disk, and every `vm attach` failed with "is still being attached or detached" until the next stop, at which the disk left.

**Cause.** Only a hot-plugged disk could be detaching before that fix, so a boot kept the state. The agent refuses to remove a disk on the root bus, or one of a stand-in, and the leader repeated the command without end.

**Fix.** The grant of a cold start cancels the detachment of such a disk, and a waiting `vm detach` fails with that cause. The boot fences the disk.

**Rejected.** Making the start wait for the fence: a task that keeps failing would then keep the VM down, and no command cancels a detachment.

**Test.** `TestStartCancelsTheDetachmentOfADiskThatCannotBeUnplugged`.
