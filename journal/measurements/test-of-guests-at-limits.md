# A test of QEMU and libvirt guests at their limits

A model that had not written the code ran real daemons on 4 CPUs of a busy machine, so no latency counts. For 16 channels, the agents were told that they had 32 CPUs.
The KVM guest is a small kernel whose checks run in ring 3, which is native speed on a nested host. It and the Linux guest under TCG verify their memory through stores, zeroing and disk reads.

| Run | Result |
|---|---|
| About 270 attempts of such guests of 200 MiB to 4.3 GiB, dense and sparse, and of stand-ins, on 10.0 and 11.1, between new hosts and 0.4.0. A proxy reset, truncated, stalled or changed single connections, beside kills, freezes and reloads | No wrong page or lost guest |
| 45 attempts with last pages of up to 14 MiB on jittered channels, most with such a fault timed for the pause | No wrong page. Each rollback's reported pause was within 25 ms of the one seen in the guest's memory |
| 17 sources to one destination on 800 Mbit/s, and back, with stand-ins and faults: 272 attempts | None hung or rolled back |
| 49 migrations of Linux with 12 or 15 attached disks, BIOS and UEFI, while it removed and rescanned its PCI bridge or rebooted | Every disk right |
| 25 power losses of a host or of all nodes in libvirt's saves, restores and migrations, also with pending requests | No older image ran. None was refused unless QEMU had loaded it or its save had not returned |
| About 420 random commands on a domain, 80 of them with UEFI, and 43 on a UEFI guest of QEMU, with restores of the controller | No wrong read or second copy, but [rebooted hosts were refused](../bugs/libvirt/restore-refuses-rebooted-libvirt-host.md), and so were [current images](../bugs/libvirt/restore-drops-reports-of-saved-images.md) |
| Five migrations of a KVM guest with 255 vCPUs, of which one ran | Completed |
| Guests that rewrite zero pages | [Refused or throttled without need](../bugs/qemu/zero-pages-understate-link.md) |
| A slow copy beyond `--attempt-timeout` | [Cancelled](../bugs/agent/attempt-timeout-cancels-slow-precopy.md) |

**Leads.**
- `--attempt-timeout` also cancels an overdue attempt after its 64th round. Converging QEMU guests took up to 61 rounds here, and up to 84 in an earlier test. A report that falls into those last rounds would cancel it. Not shown.
- A guest of up to 16 MiB reports no progress unless it is throttled, so that timeout never spares it.
- A channel that is reset in the pause can go unnoticed, and the guest then waits for all of `--max-pause`. Seen once.
- A host's reports of saved images follow its Hello by a moment. A snapshot in that moment, after a restore, could still outdate an image. Not shown.
- Not run: libvirt with three controllers, guests above 4.3 GiB, and a power loss that drops unsynced files.
