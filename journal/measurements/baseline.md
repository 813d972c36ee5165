# The baseline

The tag `baseline` (commit 2019212) is the first commit with the whole job working and its acceptance tests in place. Speed work is measured against it.

One run each on a 32-vCPU AMD EPYC virtual machine, store on tmpfs, all processes real. Builds and other runs shared the machine, at a load average of 60 to 350, so these figures show that the promises held, not what the code can do. [docs/performance.md](../../docs/performance.md) has the tag beside the current code on an idle machine.

| Scenario | Valid, violations | Pause p50, p99 (ms) | Median carried | Stale writes rejected |
|---|---|---|---|---|
| `paced.yaml` | yes, 0 | 6.0, 25.8 | 0 | 96 |
| `paced.yaml`, beside a storm run | yes, 0 | 10.1, 76.4 | 1 | 11,678 |
| `late-writes.yaml` | yes, 0 | 6.1, 24.8 | 391 | 63,127 |
| `slow-tail.yaml` | yes, 0 | 7.4, 29.5 | 1,024 | 86,704 |
| `slow-tail.yaml --handoff drain` | yes, 0 | 2,464, 2,980 | 0 | 3,255 |

The two `slow-tail.yaml` rows are from a build of a few commits before the tag, with the same handoff code.

The first whole run hung in pre-copy. `time.Until` of a zero time saturates at the most negative duration, and subtracting the barrier's lead from it wrapped around to 292 years.
