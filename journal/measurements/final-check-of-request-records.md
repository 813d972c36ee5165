# The final record of clients' requests

A tester (a model that wrote none of the code) recorded guests' requests under faults at commit 53839055, and checked the record. It found no lost or wrong data, no duplicate or missing completion and no dual run. It found one stall.
One run used 8fac2f65. No run had c211de43 or a later commit. The programs ran as processes on 7 vCPUs of a busy machine, and QEMU was emulated, so the runs are weak evidence for latency.

## What ran

| Guests | Runs | Requests | Migrations | Faults |
|---|---|---|---|---|
| Stand-ins, with 3 controllers and 5 store nodes | 23 | 6,728,526 | 3,277 | 1,180: kills, freezes, power losses, reloads, link faults, wipes, rollbacks, corruption, 9 false confirmations and 29 restores of the controllers |
| Of those, overload: one or two more VMs with 8 full queues of 128, and the whole cluster on 2 vCPUs | 7 | 4,568,973 | 573 | 91 |
| Linux on QEMU 11.1 and 10.0, beside a stand-in with full queues | 2 | 181,573 | 97 | 294 kills and freezes of daemons, 11 kills of QEMU and 34 restores |
| Linux under libvirt | 2 | 54,992 | 124 | 307 kills and freezes of daemons, 41 saves, 13 `virsh destroy` and 43 restores |

The stand-ins' checker is an earlier tester's, changed to identify VMs by id. It rejected 16 of 16 doctored histories, and also checked 1,223 exports.
The Linux guests recorded each submission and completion. Their checker is new, and rejected 6 of 6 doctored records in each run.

**A VM recreated under its name.** Around a restore, 11 stand-ins and 13 QEMU VMs were deleted and created again, mostly with their old disks and with their agent down. The restored record was then told to start. No dual run followed.
One history from a rehearsal at 10534fbb also has a name that was created both before and after a restore. It gives 7,420 violations by name, among them dual runs and wrong data, and none by id. That supports the explanation in [the final test of the core](final-test-of-core.md), whose own history remains lost.

## Verdicts

| Promise | Verdict |
|---|---|
| P1, completed writes are saved | Held for all three kinds of guest. |
| P2, exactly one completion | Held. 113,490 requests of stand-ins completed on another host. 17,560 ended with a guest that was killed or stopped by force. |
| P3, old writes are fenced | Held for stand-ins. Replicas rejected 20,235 old writes. A third replica accepted 697, as documented, and none had a quorum. |
| P4, at most one host | Held. Under libvirt, 28 of 28 starts of a second copy after a restore failed, and none of 4,110 samples showed two running copies. |
| P5, the pause | Held for stand-ins: the longest of 1,950 pauses without a host fault took 36 ms. Another 487 went through the test's own proxies and took up to 101 ms; the checker does not judge those. |
| Safe to reboot | Held in 558 answers and 209 reboots. |
| One store node or all controllers cost no availability; nothing leaks or crashes | Held for stand-ins. The stall below needs no fault. |

## The checker's six reports

| Runs | Report | Explanation |
|---|---|---|
| 1 | Two disks completed nothing for 5 and 12 s | **A find, also in 0.4.0.** With 200 or 512 ms of storage latency, a new VM that is migrated again as soon as each `vm migrate` returns completes no request until the migrations end: 22 s in a test of 17 migrations. With 3 s between them the longest wait was 2.8 s, and at 60 ms there was no stall. A VM that had first run for 4 s did not stall. Probably each migration, which completes at the hold, supersedes the previous owner's recovery. |
| 2 | Six pauses of up to 1,474 ms | Each followed `vm migrate --handoff drain` in a run with restores, and had no record of its attempt. The checker was changed to read the mode from the command, and both histories then passed. |
| 2 | A wave stayed open | It waited for `wave acknowledge` of an earlier wave's host, and said so. The checker's operator lacks that step. |
| 1 | One segment had no quorum | A forced deletion of its VM, a wipe and a crash of all store nodes. It is a documented limit, and the log named `store abandon`. That run had no final exports. |

## What the record could not judge

- P3 and P5 for QEMU and libvirt, whose record has no replica events or pause times. Their P2 is what Linux's block layer shows, and a killed guest's record lacks its last lines.
- P1b, except through simulated losses of unsynced writes and exports with one node down.
- Scale (H2, W1), KVM and physical devices.
- Snapshots, clones and hot-plug (D), networks (N), security (X), upgrades (U), limits (L), observability (O), and most of the API (A) and of the waves' rules (W).

## Leads

- After a restore, `vm list` showed a running VM as `stopped` in 11 answers. The reason in the printed ones said that the VM might run, but a program that reads only the state is misled.
- Under overload, guests recorded no step for 100 to 355 ms outside any pause, 575 times. They shared 2 vCPUs with every daemon.
- One `abandoned` attempt reported no pause, although its guest had paused for 495 ms.
- Not run: QEMU or libvirt with three controllers, link faults or a wiped store node.
