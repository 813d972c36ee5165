# A guest's machine across QEMU versions

## Problem

A patch wave changes QEMU, its firmware and the host's CPU features under running guests. Each host built QEMU's command
line from the VM's definition alone. A difference showed only when the destination loaded the devices, inside the pause,
or never, because CPUID is not part of the migration stream.

## Where the description lives

- **In the controller, checked at placement.** `wave plan` could then predict a refusal. But a package upgrade replaces
  QEMU under a running agent, so a host's reported abilities would be stale exactly when they matter. Not built.
- **With the guest, checked by the destination's own QEMU.** Chosen. The agent asks the paused process what it has become,
  which also works for a guest that an earlier release booted. A refusal costs a launch and no pause.

## Each property

| Property | Tried or considered | Choice |
|---|---|---|
| CPU | `enforce` covers a named model, but not `host` or `max`, which gain features with each patch: TCG's `max` gains 13 from 7.2 to 10.0. Refusing those would block every wave. | Compare the feature lists. Launch a second time with the further features off. |
| Default CPU | A vendor-neutral list of features is not a name that an older agent can launch. | `Haswell-v4`, and `Westmere` for TCG. The first was never booted: this machine's KVM lacks even SSE4. |
| Firmware | Sending the 256 KiB file is unnecessary: its RAM block is migrated and survives a reset. | A file of zeros with the recorded size. Reboots after a migration pass on all three versions. |
| Machine type | Always 7.2 is deprecated on 11.1. The newest type cannot move to an unpatched host. | Two major versions behind. |
| `SIZE_MAX` | 11.1 no longer passes it on, and rejects a guest that has it. | Offered only to guests that booted with it. The device splits large requests. |

Wrong guess: that QEMU 10.0.13's forced rings of 1,024 concerned only the back end. A guest that had started its driver
there failed to load on 11.1, in the pause, with "vring.num 1024 exceeds allocated max 128". It was found only because
the test reboots on 10.0 too. The ring size is now part of the description, and never shrinks.

A source of the earlier release sends no description, so 11.1 cannot know whether the guest has `SIZE_MAX`. Refusing
would block a fleet that already runs 11.1. Trying costs one rollback where the move is impossible anyway, so it tries.

## TCG's padding

The longest gap in a 2 ms heartbeat during pre-copy, for a 1 GiB guest; three migrations each, on a busy machine:

| Runs on | Padding | Gap | Reported pause |
|---|---|---|---|
| 7.2 | 8 KiB | 479, 695, 692 ms | 15 to 17 ms |
| 10.0 | 8 KiB | 1,364, 1,581, 1,609 ms | 12 to 16 ms |
| 10.0 | none | 5, 4, 5 ms | 8 to 9 ms |

Boots on 9.0 and later get none. On 7.2 the padding prevents lost pages, and no cheaper workaround was found.

## Guest states

A power-off used to end QEMU, which an agent that was down could not tell from a crash. With `shutdown=pause` the process
keeps that state.

Pausing on a panic would do the same for crashes, but would defeat a guest's own `panic=N` reboot. So the guest runs on,
and a second monitor writes its events to a FIFO that outlasts the agent.

A suspended guest is woken before a migration, since 7.2 cannot carry that state. Waking it for `vm stop` was built and
removed: after a resume the ICH9 power management base reads zero, with or without a migration, so the guest has no
power button and cannot power off.
