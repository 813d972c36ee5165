# Linux under KVM, in emulated hosts

## Problem

Users run KVM, and the development machine's `/dev/kvm` runs only firmware and small kernels. TCG emulates AMD's SVM, so a Debian kernel under TCG has a working one.

## What was tried

All times are single runs on 32 cores with a load average of 20 to 160, so they compare only roughly.

| Form | Result |
|---|---|
| Two vCPUs, the benchmark's agent in the guest | The boot took 3 minutes. Launches exceeded the agent's 30 s. |
| A rollback by `--max-pause 100us` | Refused, since the hosts' round trip is 21 ms. |
| A rollback by `--max-pause 60ms` | With two vCPUs, pre-copy took 8 minutes and the guest logged soft lockups, on 10.0 and 11.1. Throttling is the suspected cause; plain QEMU was not compared. With one vCPU the test passed in 19 minutes, after 11 launches had timed out. |
| Huge pages for shared memory, a rollback by holding the source past a 15 s deadline, and a QEMU probe that backs off | Passed in 16 minutes, with 3 migrations and 1 launch that timed out. Only the third carried a request. |
| The same with two vCPUs and ten migrations | On 10.0 the stream timed out in the first attempt. 7.2 and 11.1 had rolled back and outlived their agent when the run was stopped for time. |

An idle agent takes 15% of an emulated host's only CPU, and more CPUs crash the emulator.

At a load average of 30 to 100, with a guest of 256 MiB so that multifd carries its memory:

| Form | Result |
|---|---|
| Short, on 11.1 | Passed in 279 s. With 128 MiB it had passed in 142 s. No launch timed out. |
| Full, the three versions in parallel | Passed in 9 minutes. All 30 migrations completed at their first attempt, and 29 carried requests. The pauses were 214 to 830 ms. |
| Full, in a fresh checkout | Failed at once, and its log was lost. The probable cause, reproduced with an empty module cache: the test builds the daemons inside its network namespace, and that build needs modules that `make build` does not download. It now builds outside first. |

The test had no failure that needed a comparison with plain QEMU.

## Decision

CI runs the short form. The earlier times were the machine's load: the agent's timeouts are real time, and an emulated host needs a whole core.
