# VMs that libvirt owns

## Problem

libvirt starts QEMU, copies the memory and decides when vCPUs run. If its connection is lost during Finish, it resumes the source although the destination runs. The handoff needs a commit point of its own inside that sequence, on the existing `handoff.Machine` and `agent/volume`.

## Roofline

The pause is QEMU's last round, libvirt's calls from Perform to Finish, and the agents' exchange. Only the last is ours, and it needs at least one round trip. One trace, QEMU 11.1 under TCG, 256 MiB, 1,024 requests, a downtime limit of 10 ms, six migrations on 8 cores:

| From | To | ms |
|---|---|---|
| Source `STOP` | Migration completed | 15 to 19 |
| Completed | The destination's lease request | 9 to 15 |
| The request | Its grant: **our exchange** | 1.0 to 1.8 |
| `RESUME` | The guest's first heartbeat at an outside client | 41 to 94 |

The last row is the emulator translating the guest's code again. With no disk load at all it is 27 to 42 ms, and the gap's median 59 ms.

## Where the exchange begins

| Option | Result |
|---|---|
| The source sends State when its rings stop | Not built. It saves one round trip, but a ring stop is also a suspend, a save or a reset, and a guest without a driver has none. QEMU resumes a failed source without asking libvirt, so the back end would also have to block at SET_INFLIGHT_FD, as the prototype did. |
| New messages, with an Acquire from the destination | Not built. It would be a second protocol to model. The prototype's took 0.45 ms. |
| **The source long-polls the destination's lease request** | Chosen. The poll is a one-byte chunk and its acknowledgement, and State, Loaded and Commit follow unchanged. It takes two round trips, the 1.0 to 1.8 ms above. |

libvirt asks for the destination's lease only after the source's QEMU has reported completion, and such a QEMU never resumes by itself. So the lease is the only guard, and until then a source's disks simply start again. `gate.Gate` has the rule. `model/libvirt.pml` verifies it in 2,139 states, and fails without each of five clauses. The simulation runs the same gate: 100 seeds, 4,120 handoffs, 965 lost connections, no violation, and P4 fails in the first seeds if the source ignores its lease. `-libvirt-seeds` runs more.

`handoff` got two changes. `ErrMayHaveRun` answers Unknown when QEMU dies between the grant and its first step; Running would have discarded the source. And the exchange's deadline is at least 2 s, since libvirt's rollback takes longer than 80 ms and `virsh migrate` has no retry.

## Other choices

- **Starts and moves** are the controller's ordinary ones. The hook repeats one idempotent request until it has a copy, so a failover needs no state.
- **Domains are counted from libvirt's pid files,** not through its API, so a dead libvirtd or a missing `--libvirt-uri` hides none. On a developer's machine with a running domain, a local cluster's drains therefore never finish.
- **The reason of an end** comes from the hook `release`, which needs libvirt 10.5. Events would have needed a subscription that survives libvirtd's restarts.
- **Frames** use the existing mirrors, without the pinned bridge entry, since the source's tap ends 13 ms after the resume. 100 migrations lost 0 of 31,913 datagrams, and forwarded 4,298 frames; another 100 lost 0 of 65,521.

## Saved images

The agent puts a random id into the domain's metadata after each start of the vCPUs, and the controller stores it with the grant counter when the copy ends. A grant number alone would accept a memory snapshot of the same boot. The price is a few milliseconds after a boot in which a save gets no valid id. The grants of a snapshot advance the stored counter.

At first a stop outside an attempt drained, so that the image needed no log. That lost guests in three ways, each reproduced with frozen store nodes:

| Fault | Cause |
|---|---|
| libvirtd is killed during the drain | QEMU sends its late reply to `stop` on the next libvirtd's connection. That takes it for the reply to another command, and kills the domain. |
| The agent is down at the stop | Nothing drains. A paused QEMU starts the disk when it reconnects, and does not stop it for a save, so the image has the old position beside the new ring: "VQ 0 size 0x100 < last_avail_idx 0x37 - used_idx 0x137". |
| The agent is down at the end of the save | [QEMU 11.1 crashes](../bugs/qemu/save-without-agent.md). Other versions save an image whose pending requests are in no log. |

Now a save is a handoff whose destination comes later:

- **No stop drains.** The logs go to the controller with the end of the copy, and come back with the answer to the restore. The cold start recovers, and then replays them. A drained disk would need about 40 bytes, and each pending request adds about 5. A file on the host would not outlast the reboot for which domains are saved.
- **Every end reports the id,** whatever its reason, since the hook `release` does not reach an agent that is down. No image has the id unless it was saved since the guest last ran.
- **A connection that a paused QEMU makes is inert,** and is closed at the resume. Refusing it instead was simpler and failed: it kept the disk disconnected, so QEMU 11.1 crashed in 2 of 2 saves.
- **The release of the lease reaches the agent,** which waits for its disks' connections and gives them to a holder process. That costs one process for each paused domain, and a poll of its state four times a second.

`restore --xml` replaces the XML before the hook sees it, so the latest id let an older image through. The options were:

| Option | Result |
|---|---|
| The hook reads the image's header | Not built. It gets no path, and `save-image-define` rewrites the header. |
| The id is in an element that libvirt's ABI check protects | None of those can be changed while the domain runs. |
| The rings' positions, which the log has | They can be equal in two boots that did the same. They remain the only check if the agent has died since the stop. |
| **Also a CRC-32 of each ring at the stop** | Chosen. The descriptors have the addresses of the latest requests' buffers. QEMU starts its disks before its vCPUs, so the agent kills it instead of replying. |

An image from before the guest's driver had used any disk passes, and has cached nothing. If the agent restarts between a restore that stays paused and the resume, the log's own check remains: the disk does not start, but the guest runs.

`migrate --offline` calls the hook `migrate` and no other, so the next start was taken for a migration. It is now a cold start if the controller answers that the VM is inactive.

## What failed

- Paused domains migrated at first. libvirt ends such a source without a lease request, so a dead destination agent would have lost the guest. They are now refused, and a failed attempt aborts libvirt's job. No API shows `--suspend`, so the hook reads the job's flags from libvirt's status file. A `suspend` during a migration is safe: the destination runs. Allowing paused domains needs an incoming copy that survives its stream.
- A refusal between the hook `prepare` and QEMU's start left QEMU retrying its socket forever, and `virsh migrate` with it. The lease server now fails the process's registration.
- libvirt gives its taps the qdisc `noqueue`, so the mirrors' hook was missing and no frame was forwarded.
- Every libvirt call of the tests took 1.8 s. It probed QEMU again each time, because only its probe could open `/dev/kvm`.
- The first measurements used fio, whose passes restart: 16 of 100 migrations carried nothing, and its start-up under TCG took 6 of about 80 echoes past 200 ms.

A tester who had not written the code found five more. A domain named `driver` was not counted. The import ignored `<backingStore>`, dropped `<blockio>` and accepted a domain with a managed save; it now refuses those.

## Options for the gap

Fifteen migrations each under fio, as median and maximum in ms:

| Variant | Gap | Longest echo |
|---|---|---|
| 1,024 requests, limit 10 ms | 96, 172 | 158, 224 |
| With a translation cache of 128 MiB | 85, 126 | 130, 173 |
| Also a limit of 2 ms | 81, 101 | 135, 161 |
| The cache, and 256 requests | 78, 95 | 137, 241 |

Later runs use the benchmark's disk load instead. [The gap's profile](../measurements/libvirt-gap.md) has them, and four more attempts.

The agents ran at normal priority: this machine refuses to raise `RLIMIT_RTPRIO` and `RLIMIT_NICE` for the unprivileged user.

## Faults

The 132 cases ran three times with faults of 3 s. In the last run 127 kept the guest running, and 5 lost it to a kill of the only QEMU that had its memory; its disks had every marker afterwards. The 72 cases of the agents, lease servers, hosts and the destination's libvirtd also ran with `-fault-duration 18s` and the daemons built with `-race`: every guest ran on, and no race was reported.

They ran once more with the saved images above, with the same 127 and 5. The 11 faults of a save passed on libvirt 12.9 with QEMU 11.1, and with Debian 13's own libvirt and QEMU 10.0. So did a restart of the agent at 18 times from 2 ms to 2 s into a save.

Two failures were the tests' own. `virsh destroy` right after a start of libvirtd killed QEMU while libvirt was reconnecting to it, and then reported that the domain was not running; the test now suspends it first. And at a load average of 300, no sample before the 100th migration had all 1,024 requests in flight for two minutes; the test now slows the storage while it waits.

## Next

KVM, libvirtd itself under systemd, AppArmor and vhost-net are untested. `--moved-externally` cannot be changed after the creation.
