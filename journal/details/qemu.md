# QEMU guests: detailed rules

The edge cases and constants behind `docs/vms.md` and `docs/internals/qemu.md`, as of commit 1f105c2. The code is the authority.

## Guest states

`vm stop` presses the ACPI power button, and only `--force` kills QEMU. `vm reboot` adds a cold start. These states are also found after an agent restart.

| The guest | VM state | Afterwards |
|---|---|---|
| Powers itself off | `stopped` | `vm start` boots it. |
| Suspends to RAM | `suspended` | A migration wakes it. Until then, stopping it needs `--force`. SeaBIOS leaves the ACPI registers unmapped on resume, so an ACPI method maps them again. A guest that booted under 0.4.0 lacks it, and its agent stops it for some milliseconds to do so. |
| Panics, and has the `pvpanic` driver | `crashed` | It keeps running and can migrate, so its console and crash dump are kept. It is `running` again once it reboots itself. |
| Has a KVM internal error | `lost` | The agent ends QEMU. `vm start` boots it. |

## The machine of a boot

A guest keeps the same virtual hardware from a cold start until it stops, also across its own reboots. The source
describes that machine in each migration. The destination reproduces it, or refuses with the cause before any pause.
`vm show` has the machine type, and `--output json` the whole description.

| Property | At a cold start | On a destination |
|---|---|---|
| Machine type | `pc-q35-7.2` up to QEMU 10.1. Later, that of two major versions earlier, such as `pc-q35-9.0` on 11.1. | Refused if QEMU lacks it. QEMU deletes a type after six years. |
| CPU | The model with all its features. `host` and `max` have what the host provides. | Further features are turned off. A missing feature or another vendor is refused, and with `host` or `max` another family. |
| Physical address bits | 40, or as many as the memory needs from 948 GiB on. `host` and `max` have the host's. | Refused if the guest has more than 40 or its host's, and the destination has fewer. |
| TSC frequency | The host's | Refused if it differs by over 250 ppm and the CPU cannot scale it. |
| Firmware | The host's SeaBIOS or OVMF | It moves with the guest's memory. The host's file is not used. |
| Disk features | What QEMU passes on from the agent | Refused if one is missing. |
| Ring size | `--queue-depth`, or what QEMU forces | At least the largest that an earlier host has offered. |
| NIC ring sizes | What QEMU offers at each reset of the NIC | QEMU 10.0.13 forces 1,024 entries, which 11.1 cannot load. That is refused, and the VM can move there only after `vm stop` and `vm start`. If the reset comes during pre-copy, that attempt pauses the guest and rolls back. |
| Memory size | With TCG before QEMU 9.0, 8 KiB more | The same. TCG before 9.0 refuses a guest without those 8 KiB. |

A guest that release 58714f6 booted on QEMU before 11.1 has the disk feature `SIZE_MAX`, which 11.1 lacks. It can move
there only after `vm stop` and `vm start`.
An agent of e5a5bb6 neither sends nor compares the CPU family, the address bits and the TSC frequency.

## Console

`vm console NAME [--follow]` prints the last 128 KiB that the guest wrote to its first serial port, with control
characters escaped. The log moves with the VM and ends with it; `--follow` prints that of a new boot from its beginning. An agent restart loses nothing, but a guest that prints
more than 64 KiB while no agent runs waits for the next one.

`--interactive` also sends your keys, through migrations and agent restarts, until Ctrl-]. Like `ssh`, it passes the guest's
control sequences to your terminal. With redirected input it ends once the guest has taken all of it and printed nothing for
2 s, and fails if `--timeout` or a signal ends it before the guest has taken what has arrived. Input waits while the guest is paused, and while fewer than 64 MiB of a migration's round remain. Up to 256 accepted bytes
wait for the guest to read its serial port. They move with the VM, except to an agent of release 1396873 or earlier.
The same holds for the `request_id`s of the last 100,000 inputs, whose repetition types nothing.
While the runtime directory is full, a restarted agent still knows at least the last 256.
The controller also saves each input's id and result among its last 100,000 requests, so a repetition never reaches a later boot, or a new VM of that name.
It returns the saved result, or `ABORTED` if the earlier boot has ended without an answer.

## UEFI

The variables are in emulated flash memory, which the agent keeps on the VM's own disk `NAME/uefi-variables`. With OVMF, a write of a
variable completes only once a storage quorum has it, so it survives a power loss. There is no Secure Boot.

The whole VM and its monitor are frozen while such a write waits: for up to three storage round trips, and for as long as the agent or the
quorum is down. QEMU retries an absent agent at growing intervals of up to 16 s. A write that delays a migration's stop of the guest by more than `--max-pause` causes a rollback.

| Subject | The disk |
|---|---|
| Lifetime | It is created and deleted with its VM, with or without `--delete-disks`. So `vm create` needs the store nodes that any new disk needs. |
| Size | 4 MiB, of which 532 KiB are written. It is not one of the VM's 16 disks. |
| Lists | `disk list` shows it only while it has a problem, or with `--prefix NAME/`. `cluster status` counts it. |
| Repair | `disk recover`, `disk export` and `disk import --overwrite` take its name. Importing zeros resets the variables. |
| Cold start | The agent launches QEMU twice, and attaches its NICs each time: once to check the host, and again with the stored variables. If those have another size than the host's `--uefi-variables`, the start fails and changes nothing. |

A VM of release e5a5bb6 gets the disk at its first migration or cold start after every host and controller is upgraded. Until then its
host sends each change to the VM's record within 250 ms, and a power loss takes the unsent changes with it.

## cloud-init

With any of the three flags, `vm create` imports a NoCloud seed as the VM's last disk, `NAME-cloud-init`, so the operator's
machine must reach the store nodes. The default metadata has a random instance id and the VM's name as the host name. Each file
may have 16 MiB. A byte order mark is removed, and so are the CRLF line ends of a file that starts with `#`.

## Import and export

| Command | Effect |
|---|---|
| `disk import NAME FILE [--size SIZE]` | Creates a disk from an image file or a block device. Holes are not read. Zero blocks take only index records, 31 MiB per TiB of holes and five times that for other zeros on each replica, and the import is refused if those and the data do not fit. |
| `disk import NAME FILE --overwrite` | Replaces all contents of an existing disk. The rest of a larger disk becomes zeros. Its size cannot change, so another `--size` is refused. |
| `disk import NAME FILE --raw` | Copies the bytes of the file, with none of the conversions and checks below. Use it for an export of an untrusted guest's disk, whose first bytes may imitate a format. |
| `disk export NAME FILE [--overwrite]` | Reads the whole disk into a sparse raw file, which gets its name only when it is complete. If the store has lost blocks, or the disk's import has not completed, the command fails and replaces no file. It keeps a new file, with zeros for the lost blocks that it lists. |

The import finds a file's format from its contents.

| File | Result |
|---|---|
| Raw | Copied. It is refused as truncated if its GPT or MBR covers more than the file, or if its name ends in `.vhd`, `.vpc` or `.dmg`, whose signature is at the end. |
| qcow, qcow2, QED, VMDK, VHD, VHDX, VDI, Parallels, Bochs, cloop, DMG | Checked and converted by `qemu-img`, into a sparse temporary file in `$TMPDIR` or `/var/tmp`. A damaged or truncated file is refused. So is a qcow2 or QED file with leaked clusters, which zeroed table entries leave, even if the cause was harmless, such as a crash of its writer or `qemu-img amend`. `qemu-img convert` drops them. |
| An image with a backing file or a parent, an external data file, or several extents or segments; an encrypted qcow2 | Refused. Nothing that it names is opened. |
| A compressed file or an archive, such as gzip, xz, zstd, zip, tar or OVA | Refused. An LZMA file that has a size and other than the default `lc`, `lp` and `pb` is recognized only by the name `.lzma`. |
| A GPT for sectors larger than 512 bytes; an MBR whose first partition has data only with 4,096-byte sectors | Refused, because a guest would find no partition. |

An import fails if its source changes meanwhile. To detect that, it compares the size and the time of modification, and hashes the data before and after the copy. It bypasses the page cache of a block device with a raw image, and compares the cache with the device for the other formats.
No check can detect a truncated raw image without a partition table, a file that is cut inside its signature, zeroed table entries outside qcow2 and QED, or changed data in a format without checksums. Compare a download with its publisher's checksum.

Both commands print progress every second. The command gets the disk's next grant from the controller and then acts as a host
does: it registers the grant, fences the disk and runs recovery. So the operator's machine must reach the store nodes.

The controller refuses a disk whose VM runs, is starting or is in a handoff. A copy does not lock the disk. A second copy of the same disk, or a VM start
during an export or before an import's first write, takes a higher grant, and the first copy then fails with an error. A failed import leaves a partly written
disk, which no VM can use. A copy also fails after 30 s without a quorum.

## The handoff

| Step | Source | Destination |
|---|---|---|
| Prepare | Waits until the pause is permitted. | Starts QEMU with `-S -incoming defer`, checks the machine, registers the grant, answers Ready. |
| Pre-copy | `migrate` into a FIFO or, for a large guest, into sockets. The agent relays the stream. | Writes the stream to QEMU. |
| Pause | QEMU stops the guest and its queues, and from 9.0 on waits for the agent. It then writes its last pages and devices, which the agent relays as they come. | QEMU loads them. |
| State | Once QEMU reports completion: the console's end and the in-flight logs. | Imports the logs, waits for QEMU to finish loading, answers Loaded. |
| Commit | Releases the VM. | `cont`. QEMU starts the disks, which fence and replay. |

QEMU ends pre-copy by itself once the dirty memory takes less than its `downtime-limit` to send, and no setting prevents
that. So pre-copy starts only when the pause is permitted, and the pause deadline starts at QEMU's `STOP` event, after one comparison. The limit
is 1 ms until the pre-copy policy accepts the dirty set, and then doubles every 100 ms. A guest
is throttled only if its last pages would take more than half of `--max-pause`.

In the FIFO a zero page takes 9 bytes, so the agent waits for the destination's QEMU after every 4,096 of them.
Otherwise the pause would wait for a backlog of gigabytes. It also waits for the destination every 250 ms, so one that has lost the store
holds back the stream. The pause ends any wait for the store.

The reported pause lasts from the bitmap sync after which QEMU decides to stop, or from its last write if it stops without one,
until `cont` has started the disks.
From `STOP` on, all threads but the vCPUs have real-time priority, if the agent may use it.

### Throttling

A process named `drainless-throttle` stops the vCPU threads with ptrace for a fraction of every 15 ms. They run freely within 1 s if the
agent freezes, within 100 ms if that process does, and at once if either dies. An agent may trace a confined QEMU unless
`kernel.yama.ptrace_scope` is 3. With `--unconfined-vmms` it needs a scope of 0, or root. Otherwise an attempt that needs a throttle fails before its pause.

| Risk | Rule |
|---|---|
| QEMU resumes a guest that it stopped itself, if the migration fails or is cancelled. | Once QEMU has begun to write its last state, neither happens. It then holds both ends of the FIFO, so a dead agent only blocks it. A process `drainless-stream-holder` shares the sockets of multifd, and reads them if the agent dies. A rollback or a restarted agent completes the migration into nothing, and then sends `cont`. |
| QEMU accepts `cont` after a successful migration. | The agent sends it only while its record is in state `running`, which a released source enters only on Aborted. The monitor's socket is private to the agent's user, and the disks refuse to start in any other state. |
| `cont` during an incoming migration makes QEMU start when it ends. | It is refused until the load has finished. |
| The destination's QEMU dies around Commit. | QEMU emits `RESUME` before it starts a disk or a vCPU. If its monitor closes without that event, the destination answers Aborted and the source resumes. |
| The destination's agent dies with it. | QEMU traces its run state and each start of a disk to a file. If that has only the end of the load, the next agent answers Aborted. This needs QEMU's default trace backend, `log`. Otherwise the source stays paused until `migration resolve --restart`. |
| QEMU 7.2 gives the destination an empty in-flight region. | The log travels in the attempt's State message. Without it the destination never becomes loaded. |
| A guest in firmware, or without a driver, never starts its disks. | Within 250 ms of the resume the agent fences such a disk itself, so the migration completes. |
| Before 9.1, a disconnect from a stopped disk makes QEMU miss every later one. It then aborts if dirty logging starts or ends on a running guest while it is disconnected. | The back end accepts a connection without a handshake. The agent stops such a guest briefly to start or cancel a migration. A restarted agent waits for the reconnect, then ends any migration, then sends `stop` and `cont`. |
| Before 10.0.4, QEMU aborts if the agent dies with its request for the dirty log unread. | A process `drainless-socket-holder` shares the disks' connections until the log has started. It ends them cleanly if the agent dies. |
| Before 9.0, a cancellation at the end of pre-copy can resume a UEFI guest whose next write of a variable aborts QEMU. | The agent stops such a guest briefly to cancel a migration. |
| QEMU keeps the dirty log of a migration that ends while the guest is suspended. With TCG, the next one then misses writes. | The agent stops such a guest briefly before its next migration, which ends that log. |
| Before 9.0, TCG loses dirty pages if the memory size is a multiple of 256 KiB. | A TCG guest that boots there gets 8 KiB more. |
| A destination's QEMU freezes with `cont` unread. | After 10 s the agent stops it with SIGSTOP and ptrace, checks that it has not emitted `RESUME`, and kills it. The source resumes. |
| The guest suspends or powers off during pre-copy. | The attempt fails before State. From 9.0 on, the agent cancels the migration of a suspended guest before QEMU saves it, because QEMU could not resume it afterwards. |
| The stream lacks a reset or power-off that the guest requests just as QEMU stops it. | The source waits until QEMU has handled the request. The attempt then fails before State. |
| QEMU aborts if it completes a migration for a guest that has suspended just as it was stopped. | From 9.0 on, the agent cancels that migration too. With earlier versions it completes from the stream that QEMU has written, and the destination repeats the request. |

QEMU before 9.2 reconnects once a second, so its disks stall for up to a second after an agent restart.

### Large guests

A guest of at least 256 MiB has huge pages where the host can provide them. From QEMU 9.2 on, and between upgraded hosts, its memory bypasses the
destination's QEMU. The source's QEMU names the dirty pages through up to 16 multifd channels, and the agents copy them between their own mappings, over
all connections of the attempt. Zero pages are not sent. The destination allocates during the first round.
QEMU may name the last few megabytes of a round only once the destination has loaded the others, and stops the guest at 256 KiB per millisecond of `downtime-limit`.

| KVM guest, idle in its firmware | Rate of the whole attempt | Pause |
|---|---|---|
| 8 GiB of random data | 3.1 to 3.8 GiB/s, and 1.1 into memory that the hypervisor has reclaimed | 11 to 14 ms |
| The same with plain QEMU, TLS and 16 channels, into new memory | 2.6 to 2.7 GiB/s | |
| 48 GiB, empty | 3.7 to 4.2 GiB/s | 12 to 17 ms, and 21 to 66 in a rollback |

These are from `tools/measure_qemu_migration.py --gib 8 --fill` and `--gib 48`, with QEMU 11.1 over loopback on a 32-vCPU AMD EPYC VM. The target is 5.2 GiB/s.

### Many vCPUs, disks or queues

QEMU stops, saves, loads and starts vCPUs, disks and queues one after the other, whether or not the guest uses them, and partly
outside the pause deadline. The destination maps the disks and NICs before pre-copy, which shortens their load. The source estimates the rest from the VM's definition:
6 ms, 0.33 ms per vCPU, 1.3 ms per disk and 0.2 ms per queue, plus 0.8 µs times the square of the vCPU count and 0.2 µs times that of the queue count.
Linux uses at most one queue per vCPU on each disk.

| The estimate exceeds | Effect |
|---|---|
| Both 100 ms and `--max-pause` | The attempt is refused before any pause, and `wave plan` lists the VM as a blocker. The plan knows only its own `--max-pause` and the VM's, not a host's default. |
| Half of each | The VM is not paused again after it has missed the deadline twice on one host. |

A drain or wave repeats neither failure. Both name a `--max-pause` with which the VM moves.

| Guest | vCPUs | Disks x queues | Estimate, ms | Pause, ms |
|---|---|---|---|---|
| Linux under TCG | 8 | 16 x 8 | 58 | 47 to 62 |
| | 32 | 8 x 32 | 92 | 68 to 94 |
| Firmware under KVM | 64 | 1 x 8 | 33 | 28 to 33 |
| | 224 | 1 x 8 | 123 | 114 to 120 |
| | 8 | 16 x 64 | 444 | 416 to 431 |

These are three to five migrations each with QEMU 11.1 on 8 idle cores, by `tools/measure_qemu_migration.py` with `--vcpus`, `--disks` and `--queues`.
QEMU 7.2 is slower than the estimate: it paused the first guest for 69 to 86 ms, and rolled the second back after 270.

### Missed writes

QEMU's dirty tracking misses two kinds of write. The source agent keeps a hash of each affected page that the stream carries. Once the guest has
stopped, it compares those pages with the guest's, and appends the ones that differ to the stream. If it cannot, the attempt fails and the guest stays.

| Guest | Missed | Compared in the pause |
|---|---|---|
| `--firmware uefi` | Every write to the flash memory of the variables | All of that memory, 528 KiB |
| `--accelerator tcg` | Stores after a vCPU has raced with a sync of the dirty bitmap | The pages that were sent more than once, and the end of the first round |

The comparison is part of the reported pause, and the deadline of `--max-pause` starts after it. The agent reads a TCG guest's memory through `/proc/PID/fd`.
A TCG guest that writes much memory therefore completes its migration with a pause above `--max-pause`. These are single runs of `vm migrate`
with the default of 80 ms, on 32 cores with a load average of 100 to 190:

| Memory | Writes | Pause, ms |
|---|---|---|
| 3 GiB | None | 55 |
| 1 GiB | 100 MB/s | 81 to 101 |
| 3 GiB | 400 MB/s | 393, 473 and 667 |
| 3 GiB | 400 MB/s, with release 1396873, which compares nothing | 38 |

## Unsafe VMMs

A host boots and accepts no guest under TCG, or on QEMU before 9.0, unless its agent has `--allow-unsafe-vmms`. The refusal names the fault.
A guest that already runs is still adopted, and can move to a host that accepts it. Set the flag only where a guest may be lost:

| VMM | Fault |
|---|---|
| TCG | QEMU keeps executing the old translation of code that a vhost-user disk read has overwritten. syslinux's MBR hangs while the VM shows `running`. On 10.0 and 11.1, Linux with `init_on_alloc=0` runs stale code once it reuses its page cache, without any migration. `--kernel` and UEFI do not prevent that. It was not seen with `init_on_alloc=1`. |
| TCG | The pause grows with the memory that the guest wrote during pre-copy, which the agent compares outside `--max-pause`. |
| TCG on 10.0 | QEMU has once aborted a boot on an overloaded host, and once hung in one. |
| TCG, booted before 9.0 | The first sync of a migration stalls the guest for 0.5 to 1.6 s per GiB, outside the reported pause. |
| QEMU before 9.0 | A guest that suspends to RAM just as QEMU stops it is lost if that attempt also fails. Before 8.1, QEMU can abort in any case. |

## Limits

- x86-64 only. A VM has disks, NICs and a serial port, and no display.
- `--handoff drain` is refused: QEMU stops vCPUs and queues in one step.
- A VM with many vCPUs, disks or queues moves only with a longer `--max-pause`. One just below that bound can still pause for over 100 ms.
- In a synchronized drain, a QEMU VM starts its pre-copy at the barrier, and pauses later than the others.
- QEMU cannot load a ring that the guest has corrupted before starting its driver. The attempt rolls back, and its result
  says that it would fail on every host. A guest with a ring in the firmware's ROM, which would abort QEMU, is refused before pre-copy
  until it resets that disk.
- No reported pause includes the brief stops that avoid faults of QEMU. An agent that dies in one leaves the guest stopped until the next starts.
- QEMU gets the agent's hard limit on file descriptors, and needs four per disk queue. A host whose limit is lower refuses the VM.
- A destination QEMU that dies after its `RESUME` event loses the VM. Its saved data is not lost, and `vm start` boots it.
