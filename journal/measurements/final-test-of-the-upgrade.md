# Final test of the upgrade from 0.4.0

A model tested commit 53839055 against release 0.4.0 (49cfade5), on real processes that shared three CPUs with other work. The Linux guests were emulated. No upgrade lost data or a guest. The test of the last small fixes found one bug.

## Rolling upgrades

| Guests | Upgrades | Meanwhile | Checked afterwards | Result |
|---|---|---|---|---|
| 5 stand-ins, on 5 hosts, 4 store nodes and 3 controllers | 2 | 14 waves, 44 reboots, 26 failovers, 52 snapshots with incremental exports | A restore of the controllers, the kept snapshots' digests, the restored chains, the history | Passed |
| Linux on QEMU 11.1, with a model of its disks | 2 | 17 migrations, 7 waves, 17 snapshots, attachments, trims and resizes | The disks, and 8 restored chains | Passed |
| `TestRollingUpgradeFromTheRelease` of `test/qemu`, in both orders on QEMU 10.0 and 11.1 | 4 | Verifying fio, wiped store nodes, migrations after each step | The history and an export | Passed |
| 3 libvirt domains under verifying fio, on 2 hosts | 3 | 29 migrations by `virsh` and `vm migrate`, and 6 images that were saved under one release and restored under the other | See below | Passed |

Each libvirt run took 4 snapshots, a managed save and a `virsh save` under 0.4.0, and 1 snapshot during the upgrade. Some saves began while the store nodes were frozen. After the upgrade, and in two runs a host's power cut, all 15 snapshots exported the expected contents. All 6 saved domains continued their boot and their fio. An outdated image and a used one were refused in each run.

Two more libvirt runs failed, and were repeated with a changed script:

- In a trial, two hosts shared a PID namespace and the path of their runtime directory, so the rebooted agent was refused for the other's guest. Each host got its own path.
- At a load average above 400, a guest's check failed before any node was upgraded. The agent logged slow store nodes, and the guest no error, so it probably timed out. The script's timeouts for guest commands went from 30 and 60 s to 120 s.

Not tested: the packages and their units, KVM, QEMU 7.2, and a libvirt host without `--allow-unsafe-vmms`.

## The demo

`make demo` in a fresh clone exited with 0, and both verdicts were valid. The median pause was 1,897.7 ms with draining and 0.6 ms without.

## The last small fixes

| Fix | Check | Result |
|---|---|---|
| A revoked agent that answers | `host confirm-down` with the agent running, killed, restarted, frozen 8 s after the revocation, and after a failover. It ran on 62ac3d49, which has the same code | Refused in each case, and accepted without power |
| A canceled start | 35 rounds of 8 starts with `vm stop --force` | The launcher stayed, and the confirmation was refused |
| A misspelled socket directory | `virsh restore --xml` | Refused, and the image was then restored |

**Found: a refusal hid a frozen agent.** While the leader showed a refusal for a host, `host confirm-down` succeeded although its agent was frozen and its guest ran. `vm start` then booted a second copy. It showed in 4 of 4 runs in which the host's replacement had been started at another address, and in 3 of 3 with a revocation 2 s before the freeze. In 3 runs without a refusal the confirmation was refused. All but one of these ran on 62ac3d49. `checkRefusedHostAddress` omitted `checkAgentNotFrozen`.

Commit 8fac2f65 fixes it. On dc03da6a the confirmation was refused in 2 of 2 runs of each trigger. A host without power was still confirmed beside its refused replacement, at the same address and at another. The upgrades were not repeated on that commit.
