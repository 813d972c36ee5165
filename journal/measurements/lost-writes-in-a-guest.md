# The one report of lost writes in a guest, and 3 of 39 migrations

All runs had real processes on 4 cores of a machine with a load average of 100 to 250.

## 29 lost writes and 14 stale reads

[One TCG guest](real-guest-benchmark.md#one-unexplained-violation) reported those, by a table of versions in its own memory. That run recorded no wrong block, so it can no longer be decided.

**The check tells the two causes apart.** On plain QEMU 11.1, with that guest, 4 vCPUs and 1,000 IOPS, a script put back older contents while the guest was stopped:

| Put back by one second | Stale reads | Lost writes | First wrong block |
|---|---|---|---|
| One of the 16 pages of the table | 9 | 10 | Version 2, expected 0: higher |
| 4 MiB of the disk | 9 | 15 | Version 1, expected 2: lower |

So one stale page gives counts of the reported size, without any fault of a disk. QEMU's [race that causes such pages](../bugs/qemu/tcg-stale-page-on-11-1.md) has since been found and worked around.

**The same load today,** on QEMU 11.1, with half of the requests reads and with writes to the memory:

| Accelerator | Guests | Migrations | Requests checked | Wrong blocks or pages |
|---|---|---|---|---|
| TCG, by `drainless bench` | 2 with 4 vCPUs, 1,000 IOPS each | 119 | 578,428 | 0 |
| KVM, in [emulated hosts](../decisions/kvm-test-hosts.md), by `TestBenchmarkLoadUnderKVM` | 1 with 2 vCPUs, 100 IOPS | 5, which carried 49 requests | 76,241 | 0 |

The run under KVM is small, since each migration took over two minutes. It shows that the load works there, and would not find a fault as rare as the reported one.

## 3 of 39 migrations

The [audit's](promise-audit.md) stage `linux` counted every `vm migrate` with another exit code than 0 as a failed migration. Its logs were not kept, so both of its seeds were run again, and each error was read:

| Seed | Completed | Refused, since the VM was already migrating | Ended by a kill or reload of an agent, or by a broken stream |
|---|---|---|---|
| 7452 | 17 | 11 | 5 |
| 7451 | 14 | 11 | 5 |
| 7452 | 33 | 14 | 2 |

Two workers move two VMs, so three quarters of the failures are one worker's command during the other's migration, and no attempt. The others had `--attempts 1`, and agents are killed, frozen or reloaded about every 2 s. No attempt failed at its pause deadline, and no guest failed its check.

Both shares grow with the length of a migration, which depends on the CPU time that the emulated guests and the agents get. The audit ends once 75 s have passed and one migration has completed. That explains a low count on a busy machine, though not provably that of the first run.
A fourth run, at a load average of 250, was starved so far that a leader took 8 s to index 47 records. It stopped at a command that found no leader within 15 s.
