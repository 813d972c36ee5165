# A restored guest was killed if it started a disk before libvirt had finished the restore

**Found by** a model tester of the libvirt fixes, in the fix for [an older image with unused rings](suspended-older-image-runs-on-newer-disks.md). A guest was saved with one disk stopped, and bound its driver 2 s after the restore, while libvirtd was frozen. The agent killed it and made its image current again, although the guest had written another disk. 0.4.0 passed.

**Cause.** Unused rings were compared with the last stop until libvirtd had answered a call. Nothing ordered that answer before the guest's steps.

**Fix.** The agent withholds its reply to such a start and asks libvirt for the monitor's state. QEMU starts the disks that ran at the save within `cont`, so a command that is older than the start and stays open for 3 s proves an older image. Otherwise the start is the guest's own. Without libvirtd, the guest waits.

The first version looked only for the state "occupied", and accepted the older image: libvirt reports a command of a restore as "job". Neither the rings nor the vhost-user messages differ between the two starts.

**Cost.** The refusal of such an older image takes 3 s. A false refusal remains possible if another client's monitor command is open at the driver's start, before the agent's first call after the restore.

**Tests.** `TestARestoreTellsANewDriverFromAnOlderImage`, `TestARestoreAsksWhetherUnusedRingsHaveStartedWithTheGuest`.
