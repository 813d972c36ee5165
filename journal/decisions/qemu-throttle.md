# A helper process throttles QEMU's vCPUs

**Problem.** Auto-converge runs the vCPUs for 10 ms and then stops them for `f / (1 - f)` times as long: 990 ms at 99%. Each step took two seconds.
Its timer also [froze a guest](../bugs/qemu/guest-freezes-in-stalled-precopy.md) whose stream was unread.

**Decision.** A helper stops each vCPU thread with ptrace for a fraction of every 15 ms. The agent renews its lease every 100 ms, and it exits 1 s after the last renewal.
In each period it rearms a kernel timer that kills it after 100 ms, which also works on a stopped process. The kernel resumes the threads of a tracer that exits.

## Options

A busy loop measured its own gaps for 5 s, once per cell, on 32 cores with a load average of 55.

| Mechanism | At 90%: running time, longest gap | At 99% | If the agent freezes or dies |
|---|---|---|---|
| **ptrace from a helper** | 10.8%, 16 ms | 2.1%, 30 ms; 1 gap over 20 ms | Free after at most 1 s |
| `SCHED_DEADLINE` with a period of 15 ms | 10.0%, 44 ms; 113 gaps over 20 ms | 1.0%, 344 ms | Throttled until the next agent |
| Auto-converge, by its formula | 10%, 90 ms | 1%, 990 ms | Throttled until the migration fails |
| ptrace from the agent, as in 047c572 | Not run | | A frozen agent leaves the vCPUs stopped |

The kernel enforces `SCHED_DEADLINE` at timer ticks, and a thread repays its overrun in one piece. It also needs `CAP_SYS_NICE`.
Not tried: a cgroup's quota, which has the same ticks and a minimum of 1 ms, and QEMU's `dirty-limit`, which needs KVM's dirty ring.

A Linux guest that rewrote 128 MiB was drained at 1 Gbit/s, with an echo request every 10 ms. One run each, at a load average of about 100:

| | Duration | Throttle | Gaps over 200 ms | Longest |
|---|---|---|---|---|
| Auto-converge | 56 s | 99% | 24 | 3,009 ms |
| The helper | 12 s | 64% | 0 | 192 ms, of which the pause had 97 |

## Costs

- The agent must be permitted to trace QEMU. It is for a confined one, whose user namespace it owns. Otherwise an attempt that needs a throttle fails and says so.
- A stopped thread can hold QEMU's global lock, which delays the main loop by up to one period.
- A thread is stopped only once it has had a CPU since its last resume. On a busy host the throttle is therefore weaker than requested, as above at 99%.
- The stall guard, its probes and the cancellation at the agent's exit are deleted.
