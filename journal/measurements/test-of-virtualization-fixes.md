# A test of the fixes for QEMU and libvirt guests

A tester (a model) ran real daemons and guests on one loaded machine, under TCG unless noted. It found [woken-guest-misses-hot-plug](../bugs/qemu/woken-guest-misses-hot-plug.md) and, under KVM, [zero-pages-roll-back-precopy](../bugs/qemu/zero-pages-roll-back-precopy.md).

**What held.**
- The 27 scripts of earlier libvirt finds, and the four of the clients' tester.
- BIOS guests that moved, suspended and rebooted between a host of 0.4.0 and a new one, on QEMU 7.2 and 11.1.
- Random ejections among attachments, migrations, drains, resizes, snapshots and agent restarts, on three QEMU versions and with UEFI. Drains and waves move such a guest past hosts of 0.4.0, which refuse it.
- Random migrations, saves and relabeled images of a domain, with and without a VGA device, beside a host of 0.4.0 and across its upgrade. No older image ran, and the latest one was always restored, if it had no stamp with the id that the refusal names.
- The two tests of woken guests, ten times each on two busy cores.

**Changed tests.** Those of image ids, stamps, woken guests, ejections, damaged records, replacements and the stand-in's chunks are as strict as before. `startFio` now waits for a completed write instead of a pending one.

**Leads.**
- Twice, a domain that had just been restored on an upgraded host failed three attempts with "the VMM process has not answered within 10s". The machine's load was above 100, and a cluster of 0.4.0 stalled in the same minutes. Three further runs, and a loop of those steps, did not repeat it. The cause is unknown.
- A domain's first migration after a reload from 0.4.0 freezes its source. An attempt to return within 0.3 s failed with "domain is already active".
- Not run: guests other than Linux with the new ACPI table, and huge pages.
