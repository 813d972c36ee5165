# QEMU's rounds and its throttle

All runs used QEMU under TCG and real processes, on a shared machine with a load average of 30 to 90 unless stated.

## Rounds

A guest with 2,000 IOPS took about 50 rounds. After the second, each had 0.5 to 1 MiB and lasted 4 ms, most of it the bitmap sync. QEMU derives its
threshold from that rate, so a `downtime-limit` of 1 ms could never be met, and each doubling took 100 ms.

QEMU 11.1, 10 to 20 migrations a cell. The time is from the last sync before `STOP` until the source has sent everything.

| | Rounds: 256 MiB guest | ms | Rounds: PostgreSQL | ms |
|---|---|---|---|---|
| 1 ms, then doubled | over 25 | 6 to 9 | over 25 | 6 to 13 |
| 1 ms, then `stop` | 9 to 12 | 8 to 11 | 10 to 17 | 10 to 17 |
| 5 ms, then twice the last round | 1 or 2 | 8 to 15 | median 3, at most 24 | 9 to 24 |

The first two rows alternated in one run. The third ran later, when first rounds took half as long again, and it included 0.7 to 2 ms of page
verification that now overlaps QEMU's sync. `stop` costs 2 to 4 ms, for its further syncs in the pause, so the third row is shipped. With multifd the
limit is 2 ms, since the rate is several times higher.

A guest whose rounds stay above the limit still sends useless ones for up to 100 ms, until QEMU reads the raised limit.

## The throttle

Auto-converge acts every two seconds, and lets a vCPU run for 10 ms at a time. At 99% it therefore stops the guest for 990 ms.

| Option | Result |
|---|---|
| Auto-converge, capped at 90% | Keeps gaps under 100 ms, but some guests never converge. Not built. |
| `dirty-limit` | Needs KVM's dirty ring. |
| `stop` and `cont` | Each restarts the disks, with a new epoch. |
| `SIGSTOP` | Stops the migration threads too, and outlasts a crash of the agent. |
| A cgroup for the vCPU threads | Needs delegation, and outlasts a crash too. |
| `PTRACE_INTERRUPT` of each vCPU thread, every 4 ms | Chosen. It acts at once, and the kernel undoes it when the agent dies. |

The agent owns QEMU's user namespace, which should satisfy Yama up to `ptrace_scope` 2. The test machine has no Yama. Where tracing is forbidden,
auto-converge remains.

A 256 MiB guest that dirties 143 MiB at 1 GiB/s, with pre-copy limited to 128 MiB/s, six migrations a row:

| | Load average | Seconds | Highest throttle | Longest guest gap |
|---|---|---|---|---|
| First version | 250 | 3.5 to 4.2 | 0.56 | 625 ms |
| A thread is stopped only once it has run | 240 | 4.2 to 6.1 | 0.74 | 209 ms |
| The same | 17 | 6.5 to 8.4 | 0.91 | 48 ms |
| A stand-in of 152 MiB | 17 | about 3.8 | 0.95 | |

On a busy host a vCPU's turn passed in the run queue, so the first version starved it.

QEMU's guest takes twice as long as the stand-in under the same policy. It has 60 MiB more to send, and the policy's first steps use the clean share of
all memory, of which this guest never writes 44%. So it needs two more rounds to reach a sufficient throttle. Not fixed.
