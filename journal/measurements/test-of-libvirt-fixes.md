# A test of the fixes to libvirt domains and saved images

A model tester ran real processes with libvirt 12.9 and QEMU 11.1 under emulation, on 4 busy CPUs, with one controller.

**Found and fixed:** [a false refusal of a restore](../bugs/libvirt/save-during-driver-start-is-refused.md), [an image that outlasted a resume](../bugs/libvirt/image-outlasts-resume-without-lease.md), [a relabeled image after a reload](../bugs/libvirt/relabeled-paused-image-outlasts-reload.md), and [concurrent checks](../bugs/libvirt/concurrent-checks-fail.md). **Found and open:** that image after a restart, and [a save with other XML](../bugs/libvirt/save-with-xml-drops-image-id.md).

| What held | Size |
|---|---|
| The scripts of the known libvirt bugs | 27, once |
| The new and changed short tests of `test/libvirt`, on 2 CPUs | 5 tests, 5 times |
| Saves, suspends, dumps, migrations, DIMMs and resets of a `<maxMemory>` domain under fio, while the agent or the socket holder was killed, frozen or reloaded | 64 random steps |
| A rolling upgrade from 0.4.0 with a running, a suspended and a saved domain; moves and restores between the releases; new agents under a leader of 0.4.0 | once each |
| A reset with pending requests, or a wake-up, while the agent was down, with and without a save | 5 cases |
| A crash of the source's agent at the end of the copy | 10 migrations |
| A restore after snapshots, their export, clone or deletion, a resize, a restart of all nodes, or the replacement of all store nodes; its refusal after an export | 12 cases |

**Changed tests.** `TestARestoreAcceptsADriverThatStartsAfterwards` had been loosened, and hid the first bug. A new test has the driver start before the restore's end again. The changes to `TestDecide`, the two tests of corrected owners, the vhost-user stop tests, `TestFaults`, `TestASaveWithoutAnAgent` and `TestMigrationsAndAWaveKeepTheData` are as strict as before, or follow a fixed bug.

**Not run.** The removal holder, beyond its script; three controllers; the monitor's `cont` on a destination.
