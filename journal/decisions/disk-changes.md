# Growing, limiting and attaching disks online

## Growth

The size must survive a restore of the controllers, or a guest would boot with less than its file system has.

| Option | Judgment |
|---|---|
| Only in the records, with replicas that accept any block | A restore shrinks the disk. |
| A size token of its own on the replicas | New metadata, a new message, and a new path through surveys and adoption. |
| **A field of each segment's configuration** | Chosen. The voters choose it like any successor, so a quorum has it before the record does, and every existing path carries it. |

The record's size is the minimum over the segments, so a growth is whole or invisible. The layout keeps the size of the creation, and a contiguous disk wraps around like a striped one.
The planned extension of the last segment would have put all further data on three nodes. A disk never gets more segments, so one that was created tiny stays on few nodes.

A resize of a 4 TiB disk took 58 to 92 ms with the start of the command, and no request of 15 guests took over 9 ms meanwhile.
The simulation now resizes beside learners and every other fault; see [what it found](../bugs/controller/disk-operations-raced-with-restores.md).
A growth is refused, with the cause, while a quorum of a segment is full.

The host is told only outside an attempt, because QEMU accepts a smaller destination.

## Limits

The plan was to charge at dispatch and to exempt replays. Each migration would then release up to 1,024 waiting requests, which is two seconds of a limit of 500.
Charging at intake leaves the waiting requests in the rings, so a replay has only what was in storage, and neither a handoff nor a snapshot's cut waits for a bucket.
At first a destination's bucket filled while the guest was on its way, and five restarts in 7 s gave 1,034 requests a second at a limit of 1,000. It now starts empty at the first request.

## Attaching

A copy has one grant number for all its disks. A disk with a number of its own would have changed the fence query, the ended grants and the surveys.
So an added disk takes the copy's number, which works if the disk has not had it. That holds for every new disk. Otherwise the VM's counter is raised, and one migration suffices.
Requesting that migration automatically is the next step.

The first bridge was empty at boot, got no address window from SeaBIOS, and Linux failed with "can't assign; no space". `mem-reserve` and `io-reserve` fixed it. OVMF ignores them without SHPC, so a UEFI VM has a `pci-testdev` on the bridge.
The disks of `vm create` stay on the root bus, so that no existing guest's addresses change. They can therefore leave only a stopped VM.
Giving the data disks of a new VM a `bridge_slot` would end that limit; measure the pause first.

A removal needs the guest, so it has no bound. The disk stays in the spec and migrates until the host has dropped it. Each try delays a migration by at most 3 s,
and a source refuses an attempt whose disks differ from its own. Reports name the bridge's disks, since a restore can change them without a new grant.
