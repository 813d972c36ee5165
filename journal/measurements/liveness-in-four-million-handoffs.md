# Liveness violations in four million simulated handoffs

Seeds 100,000,000 to 100,099,999 at 8b16106f had 13 violations. Seven were stalls, which a model traced. All seven replay at 53839055.
None is an error of the checker, and none was fixed or tried on real processes.

| Seeds | Faults that it needs | Class |
|---|---|---|
| 100032459, 100092846 | A wrong `host confirm-down`, `vm start`, a voter's restart, another voter's loss, and a restore | [Known](../bugs/store/forgotten-start-supersedes-running-owner.md) |
| 100056496 | The same without a restore | The same cause, with a wider trigger than was recorded |
| 100061790, 100063094 | A wrong `host confirm-down` during a migration, a voter's restart, and another voter's loss. The first has an earlier restore too | The same cause. No `vm start` is needed |
| 100001833 | A new voter restarts before it has answered the host, and another voter is lost | [New, and open](../bugs/store/owner-lacks-position-of-new-voter.md) |
| 100037955 | Two voters find a gap in a chain that the seed limits to 2 seals | [Known](../bugs/store/two-seal-gaps-leave-no-quorum.md) |

Temporary builds gave the evidence:

- In the first five seeds, the restarted voter has the owner's position and refuses its grant as superseded. All five pass if it ignores superseded grants, which is unsafe.
- In 100001833, the owner presents no position. It passes if a missing position verifies a replica, which is unsafe too.
- In 100037955, both voters discard an undecided extent within 17 ms, and then report that they do not vote. The recoveries before that were not traced.

The faults were read from the traces, and not minimized, except in the expected failures of the first two bugs.
