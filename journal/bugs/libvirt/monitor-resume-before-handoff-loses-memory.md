# The monitor's `cont` before the handoff let the destination run older memory

**Found by** the model that tried to roll a libvirt pause back. QEMU had sent its memory, and the destination's libvirtd was frozen. After the monitor's `cont` and `stop` on the source, the migration completed, and the guest's steps between the two were lost.

**Cause.** Only a granted lease counted as a resume of the source, and `cont` asks for none.

**Fix.** A start of a disk after a stop in the attempt counts too, and precedes the vCPUs. For a guest without a started disk, the source also subscribes to libvirt's events during the copy. The destination is then denied its lease.

**Cost.** One more connection to libvirtd for each outgoing migration. The event takes milliseconds, so a `cont` just at the handoff can still cost a guest without a started disk those milliseconds of its steps.

**Test.** `TestASourceThatTheMonitorResumesBeforeTheHandoffKeepsItsGuest`.
`TestAResumeOfASourceWithoutAStartedDiskJustBeforeTheHandoff` delays that event with a frozen libvirtd, and is expected to fail, as `resume-at-handoff-without-disk`. Asking libvirtd at the handoff would only shorten the window, and make the destination's lease wait for it.
