# A test of restores without a disk, of ingress qdiscs and of the retry of a return

A model tester that had not written these changes ran them as separate processes, on libvirt 12.9 and QEMU 11.1 under emulation and a busy machine.

**Found.** [A restore with a misspelled socket hung](../bugs/libvirt/restore-with-wrong-socket-hangs.md). The open `relabeled-image-without-stamp` now also covers removed disks, which have no rings: of a guest that 0.4.0 had booted, an older image without its disks ran once it was given the latest id.

**Held.**

- All 27 scripts of the earlier libvirt bugs.
- Restores without one or both disks: paused, after agent kills during the save and after the restore, with a removal behind frozen stores, and of an image of 0.4.0. Older images, relabeled ones with a stamp, and one after an export were refused.
- 10 migrations under traffic lost no datagram: without and with `ingress` on one or both hosts, with an HTB class, after agent kills, and beside a plain tap on 0.4.0. With `ingress` and `tbf`, the attempts reported that they lack forwarding.
- 116 rounds of `vm migrate` against `virsh migrate` and `domjobabort`, 59 of them with a host and a controller of 0.4.0, left one copy with its memory and disks. So did a cancel, agent kills, a save and over 20 suspends during the retry.

**Changed tests.** Those of test/libvirt and test/network are as strict as before.

**Leads.**

- A `virsh suspend` during an attempt was often undone, by the failure or by the move. libvirt does the same to a domain without drainless disks. The retry adds up to 3 s to that window.
- `attach-device` of a removed disk fails while the domain is paused.
- A host of 0.4.0 that refuses an image without a disk still outdates it.
- By the code, a QEMU VM whose program adds `ingress` and another root qdisc now boots, and no such host accepts its migration.
- libvirt's own `<bandwidth>` was not run.
