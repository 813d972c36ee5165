# The final test of clients and connectors

A model tester ran real daemons and Linux guests under TCG, on 4 CPUs of a machine whose load reached 190, so no latency counts. libvirt was 12.9, with one controller.

**Found and fixed:** [a saved domain without one of its disks](../bugs/libvirt/save-after-disk-removal-loses-guest.md), and [a tap with an outbound limit](../bugs/libvirt/outbound-limit-disables-forwarding.md). **Found and open:** [a reboot during a migration](../bugs/libvirt/drain-turns-reboot-into-shutdown.md). 0.4.0 has all three. No other tester has had the two fixes.

Each random step injected one fault at a random hook or vhost-user message. A hook of the tester held libvirt there, or strace slowed and counted QEMU's messages.

| What held | Size |
|---|---|
| Migrations of three kinds, saves, restores and resumes of a domain under verifying fio, partly with a frozen store. The agents, libvirtd, the lease server, the holder, the controller or the client were killed, frozen, reloaded or cut off, or a host lost power | 182 steps, of which about 130 reached their fault. No wrong read or second copy. Three guests were `lost`, each to a power loss of one of its hosts in a migration, and kept their writes |
| Among those, a migration in the step after a restore | 27. None had the 10 s timeout of [an earlier test](test-of-virtualization-fixes.md) |
| Hot-plugs, removals, resizes, resets, driver restarts and migrations of a QEMU guest under a verifying load, with an agent killed, frozen or reloaded. QEMU 10.0 and 11.1, BIOS and UEFI | 144 steps. Five hot-plugs or removals reported a disconnected host, and took effect on its return |
| A suspend, sleep, reboot or power-off during the copy; non-live, compressed, offline and renaming migrations; `on_crash` and `on_poweroff`; a reset of a paused domain; a save of a sleeping or never resumed one; disk driver options; a vCPU hot-plug | Once each |
| Frame forwarding with a multi-queue tap | 3 migrations, no datagram lost |
| The two scripts on zero pages, under KVM | Once each |
| 30 commands with 13 arguments each and JSON output, against three controllers | No crash, invalid JSON or raw control character |

**Leads.**
- An argument that is not UTF-8 gets gRPC's marshaling error and exit code 1, not 2.
- A suspend or save of a domain without one of its disks waits 8 or 16 s for that disk.
- `vm show` calls a domain `running` that libvirt has as paused, sleeping or crashed.
- All clusters on these CPUs once stalled together for 20 to 40 s. Such a stall would explain the earlier test's timeouts.
- Not run: libvirt's own rate limits, since this kernel lacks `sch_sfq` and `act_police`; libvirt with three controllers; the Go and Python clients; the newest changes to a drain's network checks, the launcher and a woken guest's hot-plug, which were only read. Only 8 power losses ran, because the harness hung in the run that was meant for more.
