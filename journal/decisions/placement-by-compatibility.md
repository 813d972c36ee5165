# Placement by compatibility

## Problem

Placement knew only memory, pools, groups and the names of networks. With eight hosts of an older CPU and one compatible host, a drain
tried the same four incompatible ones for ever, since a VM avoided only its last three failures. `wave plan` passed, and in pools whose
hosts differed in a network it accepted waves that ended with failed hosts.

## Reports

Placement applies [the hosts' own function](compatibility.md) to what they report. A host probes its QEMU only once the cluster has a QEMU VM,
and again when its files change. Equal reports and requirements are interned, and each pair's result is cached. Equal CPUs measure their TSC
a few kHz apart, which would make every host distinct, so the leader rounds to 100 kHz.

Two wrong guesses made the report understate a host, which is worse than overstating it, since a drain then has no destination:

- Under TCG the model `max` has AMD's vendor and `Westmere` Intel's. The report now has none for TCG.
- On QEMU 11.1 with an AMD CPU, `max` has `arch-capabilities` with `pc-q35-9.0` and not with the newest type. The probe now uses a guest's type.

A test boots each kind of guest and drains it. A move to a named host leaves QEMU to that host, so an operator can always overrule a report.

A new leader at first asked each host for its report, and a drain in that round trip chose an incompatible host. The report now follows each
Hello, and a gateway repeats it. It cannot be part of the Hello, which a gateway of e5a5bb6 limits to 8 KiB.

## A patch that removes a feature

Predicting refusals hid a bad patch: no canary was sent, so the host passed with only its health check. A host that no VM can prove now fails
if it cannot run a VM that it could before. That earlier report is not stored. After a failover the leader assumes that the host could run every VM.

## Waves over unequal hosts

| Option | Result |
|---|---|
| Run each batch only after the last has ended | Exact, but every mixed pool waits for its slowest reboot. Not built. |
| Simulate the rest of the wave at each admission | Quadratic in the hosts. Not built. |
| One class for each distinct report | A fleet with one CPU model for all VMs would split for nothing. Not built. |
| Classes by the VMs that a host can run, and room for the largest host of each at every admission | One accepted wave failed in the first 1,700 fleets. |
| The same, with the smallest of 64 VMs as a canary | Chosen. 1,000 of 1,000 finished, on the same seeds and later ones. |

In that failure three canaries from another class filled the hosts that had just been emptied. The third was the last VM of its host, with 22 of 32 units.

## Cost

- The guarantee is measured and not proven, since canaries and the packing are heuristics. Only 32 classes of a pool are checked.
- The plan passed for 29% of the mixed fleets, against 80% of equal ones. Many have a VM that only its own host can run. How many of the rest are possible is unknown.
- Each admission in a mixed pool packs one host for each class. This has not been timed at 40,000 hosts.
- The search is bounded, so a plan can still reject a possible wave, and says "no plan found". The test that required otherwise was deleted:
  bin packing has no fast exact algorithm. Another now requires that no impossible wave is accepted.
- Each running QEMU VM's report has its machine's description, about 1.5 KiB.
