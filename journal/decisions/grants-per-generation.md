# One survey per disk and generation

**Problem.** A leader could not know whether its records were current, so every term distrusted them. It surveyed each disk again, stored a stop mark on the replicas for each stop, and kept a covered grant number in each pending start and stop. Each of those closed one case and left another: `second-restore-applies-old-stop`, `restore-forgets-recovery` and `restore-forgets-unmarked-release` stayed open. Predicates in five files issued grants as a side effect.

**Design.** Witnesses detect a rollback, and an operator's confirmation starts a generation. `record.MarkRestored` then drops every order that a later one may have replaced, and aborts waves and drains. Package `grants` surveys each disk once, decides in one pure function, and signs or deletes only with its `Permit`.

| Option | Result |
|---|---|
| A generation id in each disk's record | Not needed. The confirmation rewrites every record anyway, so it clears one flag. |
| Trust that flag at once | Wrong during an upgrade: without witnesses a rollback clears nothing. It is stored only once records of version 4 are enabled. |
| Delete the waits for absent store nodes after a new generation | Rejected. A mistaken confirmation then serves discarded data. Only the wait after a failover is gone. |
| Halt a restored wave | Rejected. `wave resume` could start a second patch on a host that the records had as draining. |

**What was wrong at first.**

- The stop mark had a second use: its answers verified restarted replicas of a disk whose host was lost. `segments/finalpositions.go` keeps that without the mark.
- Without the mark, a stop and a loss since the backup look the same. Showing such a VM as `lost` would let `vm start-lost` boot one that was stopped on purpose, so it is `unknown`.
- A process test of the closed records got "context canceled" instead of their cause. One call of the operator's client had dropped the connection and aborted another, whose error replaced the cause.

**Cost.** After a restore the operator starts or stops each VM that has ended since, and repeats each wave. Nothing but the operator's word covers a patch that is still running. The core's tests always mark restored records, so they rely on the leader's tests for the detection.
