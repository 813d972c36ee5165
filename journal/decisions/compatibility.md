# Compatibility, and VMMs that are refused

## Problem

Release e5a5bb6 compared only a guest's boolean CPU features and vendor, and only once the destination's QEMU had launched.

- A `--cpu-model host` guest moved to a host with 39 address bits instead of 40, or of another CPU family, and the attempt completed.
  QEMU only warns of a TSC frequency that it cannot provide.
- Under TCG a guest executes the old translation of code that a vhost-user read has overwritten. This was documented as a fault of
  boot loaders, with `--kernel` as a workaround. That was wrong: with `init_on_alloc=0`, 28 or 29 of 30 Linux programs failed on QEMU 10.0
  and 11.1 after the page cache was dropped, without any migration.
- QEMU before 9.0 can abort if a guest suspends to RAM just as it is stopped.

## Options for the VMM faults

| Option | Result |
|---|---|
| Invalidate translations from the back end | vhost-user has no such message. [Two attempts failed](inherent-guest-limits.md). |
| Order the agent's commands around the suspend | Every stop has the same race, the agent's own included. |
| Warn | The guest still runs stale code or is lost. |
| Refuse both unless `--allow-unsafe-vmms` is set | Chosen. |

The agent refuses at a launch, so it still adopts a running guest, and that guest can leave. `cluster up`, the benchmark and the tests set the flag.

## One function

`compatibility.Check` is pure, and takes what a VM requires and what a host offers. The agent applies it to the QEMU that it has launched,
before any pause. A property that either side does not know passes, so guests and agents of e5a5bb6 keep moving.

- The family and the address bits are compared only where the guest has taken them from its host, or needs over 40 bits for its memory.
  A named model has the same on every host.
- TSC frequencies may differ by KVM's tolerance of 250 ppm, or by any amount if the destination can scale.
- The new properties travel in their own field of Prepare, because an agent of e5a5bb6 refuses a description with an unknown field.

## The default CPU model

`Haswell-v4` has no `ssbd`, `stibp`, `md-clear` or `pdpe1gb`. Requiring them would exclude AMD hosts, which name theirs differently, and
another model would stop existing VMs from starting where they did. So a cold start adds those that its host has, and the guest keeps them.

## Cost

- Debian 12's QEMU 7.2 needs the flag or an upgrade, and so does every host without KVM.
- A guest with the default model no longer moves to a host with fewer speculation controls than the one that booted it.
- The tests of the three faults now assert the refusal. With the flag the faults remain, and [the manual](../../docs/vms.md#unsafe-vmms) lists them.
