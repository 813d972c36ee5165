# The guest's gap under libvirt

The targets, over storage that takes 500 ms, are a p99 under 100 ms, a tenth of virtio-blk's, and at most 1 of 100 echoes past 200 ms. **The first is missed.** Every process was real, and the guest was emulated: QEMU 11.1 under TCG, libvirt 12.9, 2 vCPUs, 256 MiB, 1,024 requests, a downtime limit of 10 ms.

```text
make test-libvirt LIBVIRT_TEST_FLAGS='-run GuestGap -measured-migrations 100'
```

## Figures and profile

Commit 8aa998e, on 32 idle cores of an AMD EPYC VM, as p50 and p99 in ms. The machine's time allowed two runs of 100 migrations, not three. virtio-blk had 15 migrations on a busy machine.

| | Run 1 | Run 2 | virtio-blk |
|---|---|---|---|
| Gap | 77, **120** | 72, **104** | 1,356, 1,689 |
| From the stop until the memory is loaded (QEMU) | 15, 24 | 14, 21 | 1,026, 1,035 |
| From then until the resume (libvirt and the agents) | 13, 18 | 12, 16 | 19, 30 |
| The rest, until a heartbeat arrives (mostly the emulator) | 48, 89 | 45, 74 | 312, 636 |
| Longest echo | 122, 176 | 118, 159 | 1,696, 1,872 |
| Echoes past 200 ms | 0 of 100 | 0 of 100 | 15 of 15 |

`perf` sampled the destination's vCPU threads in 12 migrations on a busy machine. QEMU is stripped, so a sample counts for the nearest exported symbol. Of their first 100 ms of CPU time, about 60% is the translator, 6% the kernel, and 6% translated code. Half a second of CPU time later, the translator has about 6%.

## Roofline

The agents need one round trip. Their exchange takes two, in [1.0 to 1.8 ms](../decisions/libvirt.md#roofline). With no cost of ours at all in it, the p99 would still be 102 to 118 ms.

The guest is stopped for 27 ms at the median, and the two parts' p99 add up to 41 ms. That would be the gap with vCPUs that run at full speed from their first instruction, as under KVM, which was not measured. What stands in the way is that a new QEMU has an empty translation cache: the third part alone has a p99 of 74 to 89 ms, and no interface migrates or preloads that cache.

## Attempts

Each variant changes one thing. All five ran at once on 6 cores each, three times with 33 migrations. The hypervisor withheld 50 to 130 s of CPU time in each run, so only the medians are comparable.

| Variant | Median gap, ms | Longest gap, ms | Result |
|---|---|---|---|
| None | 89, 83, 90 | 178, 149, 265 | |
| The agent delays the replay by 40 ms, so that the guest does not translate its disk driver first | 90, 84, 94 | 156, 212, 192 | No gain: the third part had 58, 58, 56 against 60, 55, 60. It would cost every carried request 40 ms. |
| No `--persistent`, since libvirt writes the definition inside the pause | 90, 78, 95 | 158, 161, 201 | The second part falls from 16, 13, 15 to 11, 10, 11. Drains keep the flag: for 4 ms, a crash before a later `define` would leave the domain transient. |
| A downtime limit of 2 ms | 93, 82, 95 | 205, 140, 157 | No gain. The first part falls by 1 to 2 ms, so most of it is not the last round's memory. |
| The guest has `mitigations=off tsc=reliable` | 93, 87, 95 | 147, 135, 158 | No gain in the median. |

None was kept.
